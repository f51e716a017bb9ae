#pragma once

#include <cstdint>
#include <random>

namespace abreast {

// From the system's entropy. Protocol cores are handed their numbers instead.
inline uint64_t random_number() {
  std::random_device entropy;
  return std::uniform_int_distribution<uint64_t>()(entropy);
}

}  // namespace abreast
