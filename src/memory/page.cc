#include "memory/page.h"

#include <emmintrin.h>

namespace abreast::memory {

LineMask differing_lines(const uint8_t* page, const uint8_t* other_page) {
  const auto* ours = reinterpret_cast<const __m128i*>(page);
  const auto* theirs = reinterpret_cast<const __m128i*>(other_page);
  auto same = [&](size_t i) {
    return _mm_cmpeq_epi8(_mm_loadu_si128(ours + i), _mm_loadu_si128(theirs + i));
  };
  LineMask lines = 0;
  for (size_t line = 0; line < kPageBytes / kLineBytes; ++line) {
    size_t i = line * 4;
    __m128i all =
        _mm_and_si128(_mm_and_si128(same(i), same(i + 1)), _mm_and_si128(same(i + 2), same(i + 3)));
    lines |= LineMask{_mm_movemask_epi8(all) != 0xffff} << line;
  }
  return lines;
}

}  // namespace abreast::memory
