#include "protocol/checkpoint/old_lines.h"

#include <emmintrin.h>

#include <utility>

#include "base/check.h"

namespace abreast::checkpoint {

// Between two checkpoints there are seldom more, and to look each page up would cost more than to
// save it again.
constexpr uint64_t kUsualLinesInPart = 8192;

void OldLines::save(PageNumber page, LineMask lines, const uint8_t* bytes) {
  Part& part = parts_[Share::worker_of(page, parts_.size())];
  if (part.line_count > kUsualLinesInPart) {
    LineMask& saved = part.saved[page];
    lines &= ~std::exchange(saved, saved | lines);
  }
  if (lines == 0) return;
  part.changes.push_back({page, lines});
  part.line_count += std::popcount(lines);
  if (!has_bytes_) return;
  LineMask zeros = 0;
  for_each_line(lines, [&](size_t at) {
    const auto* from = reinterpret_cast<const __m128i*>(bytes + at);
    const __m128i quarters[] = {_mm_loadu_si128(from), _mm_loadu_si128(from + 1),
                                _mm_loadu_si128(from + 2), _mm_loadu_si128(from + 3)};
    const __m128i any = quarters[0] | quarters[1] | quarters[2] | quarters[3];
    if ((any[0] | any[1]) == 0) {
      zeros |= LineMask{1} << (at / kLineBytes);
      return;
    }
    const uint64_t index = part.lines_in_chunks++;
    if (index == part.chunks.size() * kLinesInChunk)
      part.chunks.push_back(std::make_unique_for_overwrite<Line[]>(kLinesInChunk));
    // They are hardly ever read, so they pass the cache by.
    auto* to = reinterpret_cast<__m128i*>(&part.line(index));
    for (size_t quarter = 0; quarter < 4; ++quarter)
      _mm_stream_si128(to + quarter, quarters[quarter]);
  });
  part.zeros.push_back(zeros);
}

void OldLines::drop_bytes() {
  has_bytes_ = false;
  for (Part& part : parts_) part.chunks.clear();
}

void OldLines::clear() {
  has_bytes_ = true;
  for (Part& part : parts_) {
    if (part.line_count > kUsualLinesInPart) part = {};
    part.changes.clear();
    part.zeros.clear();
    part.line_count = part.lines_in_chunks = 0;
  }
}

uint64_t OldLines::line_count() const {
  uint64_t count = 0;
  for (const Part& part : parts_) count += part.line_count;
  return count;
}

void OldLines::list(std::vector<LinesOfPage>& changes) const {
  for (const Part& part : parts_)
    changes.insert(changes.end(), part.changes.begin(), part.changes.end());
}

// The earliest bytes of a line go back last.
void OldLines::put_back(MutableBytes shadow) const {
  ABREAST_CHECK(has_bytes_);
  for (const Part& part : parts_) {
    uint64_t end = part.lines_in_chunks;
    for (size_t each = part.changes.size(); each-- > 0;) {
      const auto [page, lines] = part.changes[each];
      uint8_t* const bytes = &shadow[page * kPageBytes];
      const LineMask zeros = part.zeros[each];
      for_each_line(zeros, [&](size_t at) { std::fill_n(bytes + at, kLineBytes, 0); });
      uint64_t next = end -= std::popcount(lines & ~zeros);
      for_each_line(lines & ~zeros,
                    [&](size_t at) { copy_bytes(part.line(next++).bytes, bytes + at); });
    }
  }
}

}  // namespace abreast::checkpoint
