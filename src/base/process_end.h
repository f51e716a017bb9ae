#pragma once

#include <cstring>
#include <string>

namespace abreast {

// Completes "The process ...". `number` is its exit status, or else the signal.
inline std::string describe_end(bool has_exited, int number) {
  if (has_exited) return "exited with status " + std::to_string(number);
  return "was killed by signal " + std::to_string(number) + " (" + strsignal(number) + ")";
}

}  // namespace abreast
