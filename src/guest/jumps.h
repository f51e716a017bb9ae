// Jumps that take the place of one instruction, however short, and change no byte of any other.
//
// A jump needs five bytes. In the place of a shorter instruction, the upper bytes of its distance
// are whatever follows, so it can reach only a few places. Each prefix gives it another few. This
// is known as instruction punning.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace abreast::guest {

using FarJump = std::array<uint8_t, 14>;

// It reaches anywhere, and changes no register.
constexpr FarJump far_jump_to(uintptr_t target) {
  FarJump jump = {0xff, 0x25};
  for (size_t index = 0; index < sizeof target; ++index) jump[6 + index] = target >> 8 * index;
  return jump;
}

class PunnedJump {
 public:
  // It depends on no more than this many of the bytes that follow the instruction.
  static constexpr size_t kDistanceBytes = 4;
  static constexpr size_t kMostPrefixes = 3;

  // `code` is what is at `site` now. The prefixes must be fewer than the instruction's `length`.
  PunnedJump(uintptr_t site, const uint8_t* code, size_t length, size_t prefixes)
      : prefixes_(prefixes),
        free_bytes_(std::min(length - prefixes - 1, kDistanceBytes)),
        end_(static_cast<int64_t>(site + prefixes + 1 + kDistanceBytes)) {
    uint32_t least = free_bytes_ == kDistanceBytes ? uint32_t{1} << 31 : 0;
    for (size_t index = free_bytes_; index < kDistanceBytes; ++index)
      least |= uint32_t{code[prefixes + 1 + index]} << 8 * index;
    first_ = end_ + static_cast<int32_t>(least);
  }

  // It can reach these, and all between. They need not be addresses that exist.
  int64_t first() const { return first_; }
  int64_t last() const { return first_ + (int64_t{1} << 8 * free_bytes_) - 1; }

  // Overwrites the start of the instruction.
  void write(uint8_t* instruction, uintptr_t target) const {
    constexpr uint8_t kIgnoredPrefix = 0x2e;
    constexpr uint8_t kJump = 0xe9;
    instruction = std::fill_n(instruction, prefixes_, kIgnoredPrefix);
    *instruction++ = kJump;
    for (size_t index = 0; index < free_bytes_; ++index)
      instruction[index] = (target - end_) >> 8 * index;
  }

 private:
  size_t prefixes_;
  size_t free_bytes_;
  int64_t end_;
  int64_t first_;
};

}  // namespace abreast::guest
