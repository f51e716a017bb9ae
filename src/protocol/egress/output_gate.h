// Holds what a comparator has released until the disks can bring back the state that made it.
//
// To the rest of the protocol that is a delay in the network, and what clear() drops has been lost
// there. journal/output-waits-behind-the-comparator.md says why it is done so.
#pragma once

#include <deque>

#include "protocol/lockstep/report.h"

namespace abreast::replica {

class OutputGate {
 public:
  // What comes from now on may have been made by the primary's guest as late as in that batch.
  void cover(uint64_t batch) { covered_ = std::max(covered_, batch); }
  uint64_t covered() const { return covered_; }
  // What was made by the end of that batch may leave. At first everything may.
  void open_through(uint64_t batch) { open_through_ = batch; }
  bool is_open() const { return covered_ <= open_through_ && held_.empty(); }

  void hold(const wire::MacAddress& next_hop, const wire::Segment& segment, bool is_repeat) {
    held_.push_back({covered_, next_hop, segment,
                     Buffer(segment.payload.begin(), segment.payload.end()), is_repeat});
    held_bytes_ += sizeof(Held) + segment.payload.size();
  }
  bool has_due() const { return !held_.empty() && held_.front().batch <= open_through_; }
  // Calls `send(next_hop, segment, is_repeat)` with the first, which must be due.
  template <typename Send>
  void send_one(Send send) {
    Held& first = held_.front();
    first.segment.payload = first.payload;
    send(first.next_hop, first.segment, first.is_repeat);
    held_bytes_ -= sizeof(Held) + first.payload.size();
    held_.pop_front();
  }
  void clear() {
    held_.clear();
    held_bytes_ = 0;
  }

  bool empty() const { return held_.empty(); }
  size_t held_bytes() const { return held_bytes_; }

 private:
  struct Held {
    uint64_t batch;
    wire::MacAddress next_hop;
    wire::Segment segment;  // but for its payload
    Buffer payload;
    bool is_repeat;
  };

  uint64_t covered_ = 0;
  uint64_t open_through_ = UINT64_MAX;
  std::deque<Held> held_;  // bounded by tuning::kMaxHeldBytes, at which input stops
  size_t held_bytes_ = 0;
};

}  // namespace abreast::replica
