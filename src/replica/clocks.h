#pragma once

#include <algorithm>

#include "base/time.h"

namespace abreast::replica {

// The time, twice over.
struct Clocks {
  // A vote runs out by this clock, whatever happened to us meanwhile.
  Time now{};
  // Others are suspected by this one, which stands nearly still while this process isn't running.
  // A replica that wakes from a freeze must not blame its peer for the silence.
  Time awake{};

  void advance_to(Time time, Duration longest_step) {
    awake += std::min<Duration>(time - now, longest_step);
    now = time;
  }
};

// The clock that the guest sees. It is set from the wall clock once, when the service starts, and
// is then handed from replica to replica. So it never goes back or stands still at a failover,
// however wrong the new primary's wall clock is.
class ServiceClock {
 public:
  void follow(int64_t stamp_ns, Time now) {
    stamp_ns = std::clamp<int64_t>(stamp_ns, 0, kLatestStampNs);
    offset_ns_ = stamp_ns - now.time_since_epoch().count();
    not_before(stamp_ns);
  }
  void not_before(int64_t stamp_ns) { latest_ns_ = std::max(latest_ns_, stamp_ns); }

  int64_t stamp(Time now) {
    not_before(now.time_since_epoch().count() + offset_ns_);
    return latest_ns_;
  }

  // When the clock will show `stamp_ns`, or `latest` if that is sooner.
  Time when(int64_t stamp_ns, Time latest) const {
    int64_t limit_ns = latest.time_since_epoch().count() + offset_ns_;
    return Time(
        Duration(std::clamp<int64_t>(stamp_ns, 0, std::max<int64_t>(limit_ns, 0)) - offset_ns_));
  }

 private:
  // In the year 2223. Whatever a peer says, decades are left before a sum here overflows.
  static constexpr int64_t kLatestStampNs = 8'000'000'000'000'000'000;

  int64_t offset_ns_ = 0;
  int64_t latest_ns_ = 0;
};

}  // namespace abreast::replica
