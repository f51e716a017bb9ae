// Memory that buffers of one kind share. Each buffer has a small floor that is always its own, and
// borrows the rest from the pool. So buffers that never drain can slow the others, but stop none.
//
// The first half of the pool is lent to any buffer. The second half is kept for those that are
// draining, and each of them gets a small part of what is left, so the pool never runs out (a
// dynamic threshold: Choudhury and Hahne, 1998).
//
// The server can see its share, so twins must borrow alike: count bytes, never the heap's blocks.
#pragma once

#include <algorithm>
#include <cstddef>

#include "guest/core/gauges.h"

namespace abreast::guest {

// The pool's size and its loans are those of the limit's gauge.
template <Limit kLimit>
struct BufferPool {
  static bool under_pressure() { return gauge(kLimit).used >= gauge(kLimit).limit / 2; }

  // How much of `wanted` one buffer may have on loan, if it expects to pass on `draining` soon.
  static size_t share(size_t wanted, size_t draining) {
    constexpr size_t kShares = 1024;
    if (!under_pressure()) return wanted;
    return std::min({wanted, draining, gauge(kLimit).room() / kShares});
  }

  // The same for a buffer that only wants to fill a long path. Its bytes change with each round
  // trip, and checkpoints must keep up with that, so all such buffers share a small part of the
  // pool. It should want no more than most_on_path().
  static size_t share_for_long_path(size_t wanted) {
    const size_t part = part_for_long_paths();
    return std::min(wanted, part - std::min(part, lent_bytes()));
  }
  static size_t part_for_long_paths() {
    constexpr size_t kParts = 16;
    return gauge(kLimit).limit / kParts;
  }
  static size_t lent_bytes() { return gauge(kLimit).used; }

  // Says that a buffer had less than it wanted because of the pool.
  static void count_refusal() { ++gauge(kLimit).refusals; }

  // One buffer's debt. Its owner sets it to 0 in the end.
  class Loan {
   public:
    void set(size_t bytes) {
      if (bytes == bytes_) return;
      gauge(kLimit).used += bytes - bytes_;
      bytes_ = bytes;
    }

   private:
    uint32_t bytes_ = 0;
  };
};

// What 140 MB/s put on a path with this round trip. Anything beyond the path's own bytes waits in
// the pair's queues, ahead of other clients' answers.
inline size_t most_on_path(int64_t round_trip_ns) {
  constexpr int64_t kNsPerByte = 7;
  return std::max<int64_t>(round_trip_ns, 0) / kNsPerByte;
}

// The part of `bytes` that a buffer with that floor has to borrow.
inline size_t beyond(size_t floor, size_t bytes) { return bytes - std::min(bytes, floor); }

}  // namespace abreast::guest
