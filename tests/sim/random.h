#pragma once

#include <cstdint>
#include <initializer_list>

#include "base/time.h"

namespace abreast::sim {

// A one-to-one scrambling of 64 bits.
inline uint64_t scramble(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

// The standard distributions differ from library to library, and a seed must mean one run anywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(scramble(seed)) {}

  uint64_t next() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  uint32_t below(uint64_t limit) { return static_cast<uint32_t>(next() % limit); }
  bool percent(uint32_t chance) { return chance != 0 && below(100) < chance; }

  Duration up_to(Duration most) { return Duration(next() % (most.count() + 1)); }
  Duration between(Duration least, Duration most) { return least + up_to(most - least); }

  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

 private:
  uint64_t state_;
};

}  // namespace abreast::sim
