// Numbers in as few bytes as they need: seven bits in each, the lowest first (LEB128).
#pragma once

#include "base/bytes.h"

namespace abreast {

inline constexpr size_t kMostVarintBytes = 5;

// Returns its end.
inline uint8_t* store_varint(uint8_t* at, uint32_t value) {
  for (; value >= 0x80; value >>= 7) *at++ = static_cast<uint8_t>(value | 0x80);
  *at = static_cast<uint8_t>(value);
  return at + 1;
}

inline std::optional<uint32_t> take_varint(Reader& reader) {
  uint32_t value = 0;
  for (int shift = 0; shift < 32; shift += 7) {
    auto byte = reader.take<uint8_t>();
    if (!byte) break;
    value |= (*byte & 0x7fU) << shift;
    if (*byte < 0x80) return value;
  }
  return std::nullopt;
}

// Makes a difference that is near zero, on either side, into a small number.
inline uint32_t zigzag(uint32_t difference) { return difference << 1 ^ (0 - (difference >> 31)); }
inline uint32_t unzigzag(uint32_t number) { return number >> 1 ^ (0 - (number & 1)); }

}  // namespace abreast
