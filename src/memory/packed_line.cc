#include "memory/packed_line.h"

#include <emmintrin.h>

namespace abreast::memory {
namespace {

constexpr WordMask kWholeLine = 0xffff;

WordMask differing_words(const uint8_t* line, const uint8_t* old) {
  auto equal = [&](int quarter) {
    return _mm_cmpeq_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(line) + quarter),
                           _mm_loadu_si128(reinterpret_cast<const __m128i*>(old) + quarter));
  };
  return ~_mm_movemask_epi8(
      _mm_packs_epi16(_mm_packs_epi32(equal(0), equal(1)), _mm_packs_epi32(equal(2), equal(3))));
}

WordMask load_mask(const uint8_t* packed) {
  WordMask words = 0;
  std::memcpy(&words, packed, sizeof words);
  return words;
}

// Calls `copy(offset in the line, bytes)` for the words, in order.
template <typename Copy>
void for_each_word(unsigned words, Copy copy) {
  if (words == kWholeLine) return copy(0, kLineBytes);
  for (; words != 0; words &= words - 1) copy(std::countr_zero(words) * kWordBytes, kWordBytes);
}

}  // namespace

uint8_t* pack_line(const uint8_t* line, const uint8_t* old, uint8_t* packed) {
  WordMask words = differing_words(line, old);
  std::memcpy(packed, &words, sizeof words);
  packed += sizeof words;
  for_each_word(words, [&](size_t offset, size_t bytes) {
    std::memcpy(packed, line + offset, bytes);
    packed += bytes;
  });
  return packed;
}

std::optional<size_t> measure_packed_lines(Bytes packed, int count) {
  size_t end = 0;
  for (; count > 0 && end + sizeof(WordMask) <= packed.size(); --count) {
    WordMask words = load_mask(&packed[end]);
    end += sizeof words + (words == kWholeLine ? kLineBytes : std::popcount(words) * kWordBytes);
  }
  return count == 0 && end <= packed.size() ? std::optional(end) : std::nullopt;
}

const uint8_t* unpack_line(const uint8_t* packed, uint8_t* line) {
  WordMask words = load_mask(packed);
  packed += sizeof words;
  for_each_word(words, [&](size_t offset, size_t bytes) {
    std::memcpy(line + offset, packed, bytes);
    packed += bytes;
  });
  return packed;
}

}  // namespace abreast::memory
