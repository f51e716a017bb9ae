#include "protocol/checkpoint/page.h"

#include <immintrin.h>

#include "base/prefetch.h"

namespace abreast::checkpoint {
namespace {

__attribute__((target("avx2"))) LineMask differing_lines_avx2(const uint8_t* page,
                                                              const uint8_t* other_page) {
  const auto* ours = reinterpret_cast<const __m256i*>(page);
  const auto* theirs = reinterpret_cast<const __m256i*>(other_page);
  LineMask lines = 0;
  for (size_t line = 0; line < kLinesInPage; ++line, ours += 2, theirs += 2) {
    __m256i different = (_mm256_loadu_si256(ours) ^ _mm256_loadu_si256(theirs)) |
                        (_mm256_loadu_si256(ours + 1) ^ _mm256_loadu_si256(theirs + 1));
    lines |= LineMask{_mm256_testz_si256(different, different) == 0} << line;
  }
  return lines;
}

void prefetch_lines(const uint8_t* page, LineMask lines) {
  // The processor follows a whole page by itself, once it has been started.
  for_each_line(lines == kAllLines ? 0b111 : lines,
                [&](size_t offset) { prefetch_to_read(page + offset); });
}

}  // namespace

LineMask differing_lines(const uint8_t* page, const uint8_t* other_page) {
  if (__builtin_cpu_supports("avx2")) return differing_lines_avx2(page, other_page);
  LineMask lines = 0;
  for (size_t line = 0; line < kLinesInPage; ++line) {
    size_t offset = line * kLineBytes;
    lines |= LineMask{std::memcmp(page + offset, other_page + offset, kLineBytes) != 0} << line;
  }
  return lines;
}

LineMask differing_lines(const uint8_t* page, const uint8_t* other_page, LineMask among) {
  if (among == kAllLines) return differing_lines(page, other_page);
  LineMask lines = 0;
  for_each_line(among, [&](size_t offset) {
    auto equal = [&](int quarter) {
      return _mm_cmpeq_epi8(
          _mm_loadu_si128(reinterpret_cast<const __m128i*>(page + offset) + quarter),
          _mm_loadu_si128(reinterpret_cast<const __m128i*>(other_page + offset) + quarter));
    };
    const bool differs = _mm_movemask_epi8(equal(0) & equal(1) & equal(2) & equal(3)) != 0xffff;
    lines |= LineMask{differs} << offset / kLineBytes;
  });
  return lines;
}

void Image::prefetch(PageNumber page, LineMask lines) const {
  prefetch_lines(live_page(page), lines);
  prefetch_shadow(page, lines);
}

void Image::prefetch_written(const Writes& writes, size_t index) const {
  prefetch_lines(written_page(writes, index), writes.lines_at(index));
  prefetch_shadow(writes.pages[index], writes.lines_at(index));
}

void Image::prefetch_shadow(PageNumber page, LineMask lines) const {
  prefetch_lines(shadow_page(page), lines);
}

bool is_zeros(const uint8_t* page) {
  static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  return std::memcmp(page, kZeros.data(), kPageBytes) == 0;
}

}  // namespace abreast::checkpoint
