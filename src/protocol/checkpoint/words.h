// The 4-byte words of a line. A request changes few of those in most lines that it writes.
#pragma once

#include <emmintrin.h>

#include "protocol/checkpoint/page.h"

namespace abreast::checkpoint {

inline constexpr size_t kWordBytes = 4;
using WordMask = uint16_t;  // a bit for each word of a line
inline constexpr WordMask kAllWords = 0xffff;
using WordMasks = std::vector<WordMask>;

inline WordMask differing_words(const uint8_t* line, const uint8_t* old) {
  auto equal = [&](int quarter) {
    return _mm_cmpeq_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(line) + quarter),
                           _mm_loadu_si128(reinterpret_cast<const __m128i*>(old) + quarter));
  };
  return kAllWords ^ _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(equal(0), equal(1)),
                                                       _mm_packs_epi32(equal(2), equal(3))));
}

// Gives the words that it has changed, whatever is written to `from` meanwhile.
inline WordMask copy_line(uint8_t* to, const uint8_t* from) {
  std::array<uint8_t, kLineBytes> old;
  std::memcpy(old.data(), to, kLineBytes);
  std::memcpy(to, from, kLineBytes);
  return differing_words(to, old.data());
}

}  // namespace abreast::checkpoint
