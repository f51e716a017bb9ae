// A line as it crosses the link: a mask of the 4-byte words that differ from what the receiver has,
// and then those words. A request changes many lines, and few words in each.
#pragma once

#include "memory/page.h"

namespace abreast::memory {

using WordMask = uint16_t;
inline constexpr size_t kWordBytes = 4;
inline constexpr size_t kMaxPackedLineBytes = sizeof(WordMask) + kLineBytes;

// Writes what makes `line` out of `old`, using up to kMaxPackedLineBytes. Returns its end.
uint8_t* pack_line(const uint8_t* line, const uint8_t* old, uint8_t* packed);

// How many bytes `count` packed lines take at the start of `packed`. Nothing if it is too short.
std::optional<size_t> measure_packed_lines(Bytes packed, int count);

// Turns the old `line` into the new. Returns the end of what it read, which must be measured.
const uint8_t* unpack_line(const uint8_t* packed, uint8_t* line);

}  // namespace abreast::memory
