#pragma once

#include <vector>

#include "base/prefetch.h"
#include "protocol/wire/tcp.h"

namespace abreast::lockstep {

// Picks out, in a backlog of input, the segments that clients sent again only because of it.
//
// A request that waits over 200 ms is sent again. Serving the copies too would keep a pair that has
// once fallen so far behind from ever catching up. No two copies in a row are dropped, so if the
// filter is wrong, or the first one was of no use, that costs no more than a lost packet.
class RepeatFilter {
 public:
  bool is_repeat(const wire::Segment& segment) {
    if (segment.payload.empty()) return false;
    enter_noted();
    return enter(mark_of(segment));
  }

  // The same for a caller that needs no answer, and so need not wait for a cache miss.
  void note(const wire::Segment& segment) {
    if (segment.payload.empty()) return;
    if (noted_.size() == kMostNoted) enter_noted();
    noted_.push_back(mark_of(segment));
    prefetch_to_write(&entry_for(noted_.back()));
  }

 private:
  static constexpr int kIndexBits = 18;  // a second or two of requests
  static constexpr size_t kMostNoted = 32;

  static uint64_t mark_of(const wire::Segment& segment) {
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
    uint64_t extent = uint64_t{segment.sequence.value} << 32 | segment.payload.size() << 1 |
                      segment.has(wire::kFin);
    return (tuple.packed() * kOdd + extent) * kOdd | 1;
  }

  uint64_t& entry_for(uint64_t mark) {
    if (seen_.empty()) seen_.resize(size_t{1} << kIndexBits);
    return seen_[mark >> (64 - kIndexBits)];
  }

  bool enter(uint64_t mark) {
    uint64_t& entry = entry_for(mark);
    entry = entry == mark ? 0 : mark;
    return entry == 0;
  }

  void enter_noted() {
    for (uint64_t mark : noted_) enter(mark);
    noted_.clear();
  }

  std::vector<uint64_t> seen_;
  std::vector<uint64_t> noted_;
};

}  // namespace abreast::lockstep
