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
  for_each_line(lines, [&](size_t at) {
    const uint64_t index = part.line_count++;
    if (!has_bytes_) return;
    if (index == part.chunks.size() * kLinesInChunk)
      part.chunks.push_back(std::make_unique_for_overwrite<Line[]>(kLinesInChunk));
    // They are hardly ever read, so they pass the cache by.
    auto* to = reinterpret_cast<__m128i*>(&part.line(index));
    for (size_t quarter = 0; quarter < 4; ++quarter)
      _mm_stream_si128(to + quarter,
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes + at) + quarter));
  });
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
    part.line_count = 0;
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
    uint64_t end = part.line_count;
    for (auto change = part.changes.rbegin(); change != part.changes.rend(); ++change) {
      uint64_t next = end -= std::popcount(change->lines);
      for_each_line(change->lines, [&](size_t at) {
        copy_bytes(part.line(next++).bytes, &shadow[change->page * kPageBytes + at]);
      });
    }
  }
}

}  // namespace abreast::checkpoint
