#pragma once

#include <vector>

#include "guest/tcp/retransmission_queue.h"

namespace abreast::guest::tcp {

// What a client's SACK blocks say of a RetransmissionQueue (RFC 6675). Each segment before the
// frontier has either arrived or is a hole, so an ACK costs only as much as there are holes.
//
// It points into the queue. So it must hear of each ACK before the queue drops anything, and be
// cleared before a segment is split.
class Scoreboard {
 public:
  static constexpr int kMostSegments = 3000;  // in the queue

  // Returns how many bytes are newly known to have arrived.
  uint32_t take_ack(const RetransmissionQueue& queue, uint32_t acknowledgement, uint32_t sent_end,
                    Bytes sack_edges);

  // The first hole that is lost and has no repeat on its way, or null. The caller sends it.
  KeptSegment* take_lost(uint32_t sent_end, uint32_t mss);

  uint32_t frontier(uint32_t acknowledgement) const {
    return last_passed_ != nullptr ? last_passed_->end() : acknowledgement;
  }
  bool has_passed(const KeptSegment& segment) const {
    return last_passed_ != nullptr && !precedes(last_passed_->sequence, segment.sequence);
  }
  // Of the queue's bytes, those that the network no longer holds.
  uint32_t departed_bytes() const { return passed_bytes_ - repeated_bytes_; }
  bool has_repeat_in_flight() const { return repeated_bytes_ != 0; }
  void clear() { *this = {}; }

 private:
  struct Hole {
    KeptSegment* segment = nullptr;
    uint32_t repeat = 0;    // the number of the repeat that is on its way, or 0
    uint32_t sent_end = 0;  // when that left
  };
  static_assert(2 * sizeof(Hole) * (kMostSegments + 1) <= heap::kMaxBlockBytes);

  std::vector<Hole, heap::Allocator<Hole>> holes_;
  KeptSegment* last_passed_ = nullptr;  // the frontier is its end
  uint32_t passed_bytes_ = 0;
  uint32_t repeated_bytes_ = 0;
  uint32_t repeats_ = 0;
};

}  // namespace abreast::guest::tcp
