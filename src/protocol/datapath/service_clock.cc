#include "protocol/datapath/service_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace abreast::replica {
namespace {

// In the year 2096. Whatever a peer says, no sum of two such times overflows.
constexpr int64_t kLatestNs = 4'000'000'000'000'000'000;
// A primary's clock may run slower than its backup's by up to one part in this many.
constexpr int kMostDrift = 16;
// One stamp accounts for the drift of at most this long. After a silence it may itself be very
// late, and the last that comes.
constexpr int64_t kLongestDriftNs = Duration(250ms).count();
// Reading the wall clock costs little, but there are tens of thousands of batches a second.
constexpr Duration kLookEvery = 1ms;
constexpr Duration kSkewShowsOver = 1s;
constexpr Duration kLeastStep{wire::TimeOfDay::kLeastStepNs};

double to_seconds(Duration duration) { return to_milliseconds(std::chrono::abs(duration)) / 1000; }

}  // namespace

void ServiceClock::start(Platform& environment, Time now) {
  follow(environment.wall_clock_ns(), now);
}

Time ServiceClock::when(int64_t stamp_ns, Time latest) const {
  return Time(
      Duration(std::clamp<int64_t>(stamp_ns, 0, std::max<int64_t>(stamp(latest), 0)) - offset_ns_));
}

// A message may have lain unread for any time, so a stamp only shows that the clock is no earlier.
// The estimate therefore rises at once, and falls no faster than two clocks can drift apart.
void ServiceClock::follow(int64_t stamp_ns, Time now) {
  stamp_ns = std::clamp<int64_t>(stamp_ns, 0, kLatestNs);
  int64_t least_ns = stamp_ns - now.time_since_epoch().count();
  // A replica that has just been the primary knows the time exactly.
  if (std::exchange(told_, std::nullopt)) heard_ = {stamp(now), now};
  if (!heard_) {
    offset_ns_ = least_ns;
    heard_ = {stamp_ns, now};
  }
  if (stamp_ns < heard_->stamp_ns) return;
  int64_t passed_ns =
      std::min({stamp_ns - heard_->stamp_ns, (now - heard_->at).count(), kLongestDriftNs});
  offset_ns_ = std::max(least_ns, offset_ns_ - passed_ns / kMostDrift);
  heard_ = {stamp_ns, now};
}

int64_t ServiceClock::own_day_offset_ns(const WallClock& wall) const {
  return wall.lead.count() - offset_ns_;
}

std::optional<wire::TimeOfDay> ServiceClock::time_to_set(Platform& environment, Time now) {
  if (told_ && now < next_look_) return std::nullopt;
  next_look_ = now + kLookEvery;
  WallClock wall = environment.read_wall_clock();
  if (std::exchange(told_, wall) == wall) return std::nullopt;

  int64_t offset_ns = own_day_offset_ns(wall);
  Duration step(offset_ns - std::exchange(day_offset_ns_, offset_ns).value_or(offset_ns));
  if (std::chrono::abs(step) >= kLeastStep) {
    environment.log(fmt::format(
        "The server's time of day steps {} by {:.1f} s, to follow this machine's clock.",
        step > 0s ? "forward" : "back", to_seconds(step)));
  }
  return wire::TimeOfDay{.unix_ns = stamp(now) + offset_ns, .tai_offset_s = wall.tai_offset_s};
}

// A heartbeat that has lain unread looks like a skew, so only what all of a second's show is one.
void ServiceClock::compare_time_of_day(Platform& environment, const Clocks& clocks,
                                       int64_t stamp_ns, int64_t primarys_day_offset_ns) {
  day_offset_ns_ = std::clamp(primarys_day_offset_ns, -kLatestNs, kLatestNs);
  const Duration primarys(std::clamp<int64_t>(
      std::clamp<int64_t>(stamp_ns, 0, kLatestNs) + *day_offset_ns_, 0, kLatestNs));
  const Duration seen =
      clocks.now.time_since_epoch() + environment.read_wall_clock().lead - primarys;
  if (!skews_) skews_ = {clocks.awake, seen, seen};
  skews_->least = std::min(skews_->least, seen);
  skews_->most = std::max(skews_->most, seen);
  if (clocks.awake < skews_->began_at + kSkewShowsOver) return;
  const Duration skew = std::clamp(logged_skew_, skews_->least, skews_->most);
  skews_.reset();
  // By halves, or a clock that NTP is slewing would fill the log.
  Duration change = std::chrono::abs(skew - logged_skew_);
  if (change < std::max(kLeastStep, std::chrono::abs(logged_skew_) / 2)) return;
  logged_skew_ = skew;
  bool apart = std::chrono::abs(skew) >= kLeastStep;
  environment.log(
      !apart ? "This machine's clock agrees with the primary's again."
             : fmt::format("This machine's clock is {:.1f} s {} the primary's, and the server's "
                           "time of day would step by that at a failover. Check NTP on both.",
                           to_seconds(skew), skew > 0s ? "ahead of" : "behind"));
}

}  // namespace abreast::replica
