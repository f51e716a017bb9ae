// What the shadow had in the lines that have changed since some moment. They are its way back to
// that.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "protocol/checkpoint/worker_pool.h"

namespace abreast::checkpoint {

struct LinesOfPage {
  PageNumber page = 0;
  LineMask lines = 0;
};
using LineSet = boost::unordered_flat_map<PageNumber, LineMask>;

// It takes little more room than the lines that it names, however often they are written. Lines of
// zeros take none, or a server that grows would be held three times.
class OldLines {
 public:
  // Just before `lines` of the page, which is at `bytes`, are written. The workers of a pool may
  // call it at once, each for the pages of its Share.
  void save(PageNumber page, LineMask lines, const uint8_t* bytes);
  // Until clear(), it only names the lines.
  void drop_bytes();
  bool has_bytes() const { return has_bytes_; }
  // It keeps the room that usually suffices.
  void clear();

  uint64_t line_count() const;
  // Appends them. Some may be named twice.
  void list(std::vector<LinesOfPage>& changes) const;
  void put_back(MutableBytes shadow) const;

 private:
  struct alignas(kLineBytes) Line {
    std::array<uint8_t, kLineBytes> bytes;
  };
  // They stay where they are as more come, and nothing clears them first.
  static constexpr size_t kLinesInChunk = 1024;
  struct alignas(kLineBytes) Part {
    Line& line(uint64_t index) const {
      return chunks[index / kLinesInChunk][index % kLinesInChunk];
    }

    std::vector<LinesOfPage> changes;
    std::vector<LineMask> zeros;  // of each change, while there are bytes
    std::vector<std::unique_ptr<Line[]>> chunks;
    uint64_t line_count = 0;
    uint64_t lines_in_chunks = 0;
    LineSet saved;  // since it grew large
  };

  std::array<Part, WorkerPool::kMaxWorkers> parts_;
  bool has_bytes_ = true;
};

}  // namespace abreast::checkpoint
