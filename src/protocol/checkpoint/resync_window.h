// How much of a resync may be on its way at once.
//
// Left to itself, TCP fills the slowest queue on its path until that drops packets, and clients'
// answers may share that queue. So the window is only what the link has lately carried in its least
// round trip and a little more. That keeps any link busy, and shrinks when others need it.
// A sender that leaves to save a checkpoint can't refill the window, so that must last as long too.
//
// While clients wait in a queue, the copy is throttled. But that queue may stand until the copy has
// ended, since a lone primary needs more packets than either machine of a pair. So the copy's share
// then grows again, for as long as clients have no backlog.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "protocol/checkpoint/throttle.h"

namespace abreast::checkpoint {

// Between machines this close, the only queue is the sender's own, which its kernel keeps short. A
// window would just keep the two ends from working ahead of each other. And a byte takes less time
// to send than to save, so nothing is deferred or compressed.
inline constexpr Duration kRoundTripOfNeighbours = 100us;

class ResyncWindow {
 public:
  struct Allowance {
    Duration queueing;  // how long the copy may keep others waiting in a queue
    size_t least_bytes;
  };
  static constexpr Allowance kOfResync{2ms, 64 << 10};  // see journal/a-copy-that-gives-way.md

  // `sent_bytes` is a count of all that has been sent, here and in size_bytes().
  ResyncWindow(Duration least_round_trip, Time now, uint64_t sent_bytes,
               Allowance allowance = kOfResync);

  // Never zero, so the copy goes on however busy the link is.
  size_t size_bytes(Time now, uint64_t sent_bytes);
  // How long to leave between windows, while clients wait in a queue that the copy doesn't feel.
  Duration rest() const { return throttle_ == Throttle::kNone ? Duration{} : rest_ / share_; }
  void follow(Time now, Throttle throttle);
  // The sender has been at other work for so long.
  void note_absence(Duration absence) { longest_absence_ = std::max(longest_absence_, absence); }
  // The copy is not gaining on the guest's writes. Each call lets it queue twice as much, and
  // halves its rest.
  void insist();

 private:
  Duration span_;               // the window holds this much of the link's time
  Duration longest_absence_{};  // since the last measure
  Duration rest_;
  size_t least_bytes_;
  size_t size_bytes_;
  Time measured_at_;
  uint64_t sent_then_bytes_;
  Throttle throttle_ = Throttle::kNone;
  Time steady_since_{};  // neither the throttle nor the share has changed
  int share_ = 1;        // multiplies the least window, and divides the rest
};

}  // namespace abreast::checkpoint
