// The two clocks that the guest sees.
//
// The stamp is monotonic. It runs with the primary's monotonic clock, and is handed from replica to
// replica, so it neither goes back nor loses time at a failover. The time of day is whatever the
// primary's machine says. It reaches both guests in a batch, and only when it has been set.
#pragma once

#include <optional>

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/wire/guest_records.h"

namespace abreast::replica {

class ServiceClock {
 public:
  // For a service that starts empty.
  void start(Platform& environment, Time now);

  // On the primary.
  int64_t stamp(Time now) const { return now.time_since_epoch().count() + offset_ns_; }
  // When the clock will show `stamp_ns`, or `latest` if that is sooner.
  Time when(int64_t stamp_ns, Time latest) const;
  // What the batch of `now` must tell the guests, if anything. Logs a step.
  std::optional<wire::TimeOfDay> time_to_set(Platform& environment, Time now);
  // The guests' time of day less the stamp.
  int64_t day_offset_ns() const { return day_offset_ns_.value_or(0); }

  // On the backup: the primary's clock showed `stamp_ns` at some time before `now`.
  void follow(int64_t stamp_ns, Time now);
  // With what a heartbeat says. Logs it when this machine's time of day parts from the primary's,
  // or comes back.
  void compare_time_of_day(Platform& environment, const Clocks& clocks, int64_t stamp_ns,
                           int64_t primarys_day_offset_ns);

 private:
  struct Heard {
    int64_t stamp_ns;
    Time at;
  };

  // How far ahead of the primary's this machine's time of day has seemed, since `began_at`.
  struct Skews {
    Time began_at;
    Duration least;
    Duration most;
  };

  int64_t own_day_offset_ns(const WallClock& wall) const;

  int64_t offset_ns_ = 0;  // the stamp less this machine's monotonic clock
  std::optional<Heard> heard_;
  std::optional<int64_t> day_offset_ns_;
  std::optional<WallClock> told_;  // what this replica has given the guests, as their primary
  Time next_look_{};
  std::optional<Skews> skews_;
  Duration logged_skew_{};
};

}  // namespace abreast::replica
