#include "memory/page.h"

#include <immintrin.h>
#include <xxhash.h>

namespace abreast::memory {
namespace {

constexpr size_t kLinesInPage = kPageBytes / kLineBytes;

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

}  // namespace

void hash_avx2(const uint8_t* bytes, size_t count, uint64_t seed, uint64_t* halves);

PageHash hash_page(const uint8_t* page, uint64_t seed) {
  if (!__builtin_cpu_supports("avx2")) {
    XXH128_hash_t hash = XXH3_128bits_withSeed(page, kPageBytes, seed);
    return {hash.low64, hash.high64};
  }
  PageHash hash;
  hash_avx2(page, kPageBytes, seed, hash.data());
  return hash;
}

LineMask differing_lines(const uint8_t* page, const uint8_t* other_page) {
  if (__builtin_cpu_supports("avx2")) return differing_lines_avx2(page, other_page);
  LineMask lines = 0;
  for (size_t line = 0; line < kLinesInPage; ++line) {
    size_t offset = line * kLineBytes;
    lines |= LineMask{std::memcmp(page + offset, other_page + offset, kLineBytes) != 0} << line;
  }
  return lines;
}

}  // namespace abreast::memory
