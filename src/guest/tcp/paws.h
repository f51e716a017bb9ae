// Protection against wrapped sequence numbers (RFC 7323, 5): a segment that the network has kept
// for as long as 4 GiB took to pass fits the window again, and only its timestamp shows that it is
// old.
#pragma once

#include <cstdint>
#include <cstdlib>

#include "guest/core/clock.h"
#include "guest/state_records.h"

namespace abreast::guest::tcp {

class Paws {
 public:
  bool is_old_duplicate(uint32_t timestamp) const {
    return is_fresh() && static_cast<int32_t>(newest_ - timestamp) > kReorderedByTicks;
  }
  // Whether the client's clock can have run on to that since it was last seen, a tick a
  // millisecond.
  bool is_clocks_present_reading(uint32_t timestamp) const {
    const int64_t silent_s = now_s() - (expires_s_ - kLongestLifetimeS);
    const int64_t ticks = static_cast<int32_t>(timestamp - newest_);
    return expires_s_ != 0 && ticks > 0 && std::abs(ticks - silent_s * 1000) <= kReorderedByTicks;
  }
  // Of a segment that has been accepted in order.
  void take(uint32_t timestamp) {
    if (timestamp == 0) return;  // some stacks start their clocks only after the handshake
    if (is_fresh() && static_cast<int32_t>(timestamp - newest_) < 0) return;
    newest_ = timestamp;
    expires_s_ = now_s() + kLongestLifetimeS;
  }

  void describe(state::Connection& form) const {
    form.newest_timestamp = newest_;
    form.timestamp_expires_s = expires_s_;
  }
  void restore(const state::Connection& form) {
    newest_ = form.newest_timestamp;
    expires_s_ = form.timestamp_expires_s;
  }

 private:
  // What a takeover replays may have been overtaken by more than a second, and no pair carries 4
  // GiB in two. A tick is a millisecond, or now and then less.
  static constexpr int32_t kReorderedByTicks = 2000;
  // No segment lives longer. After a long silence the client's clock may have come round.
  static constexpr uint32_t kLongestLifetimeS = 255;

  static uint32_t now_s() { return static_cast<uint32_t>(now_ns() / kSecond); }
  bool is_fresh() const { return expires_s_ - now_s() <= kLongestLifetimeS; }

  uint32_t newest_ = 0;
  uint32_t expires_s_ = 0;
};

}  // namespace abreast::guest::tcp
