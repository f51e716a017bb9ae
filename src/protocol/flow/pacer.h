// How fast frames may leave for clients: one congestion control for all connections, by delay.
//
// After a stall thousands of answers are ready at once, and each draws an ACK. In the network's
// queue they would delay requests, heartbeats and each other, until clients repeated themselves and
// the queue overflowed. So they wait in the comparator instead. There a connection's answers merge
// into one segment, which draws one ACK, so the longer they wait the less of the network they need.
#pragma once

#include <algorithm>
#include <optional>

#include "protocol/flow/average.h"

namespace abreast::replica {

class Pacer {
 public:
  explicit Pacer(double most_over_load = tuning::kPaceOverLoad) : most_over_load_(most_over_load) {}

  // How long packets queue in the network, there and back, as the primary last measured it.
  void set_queueing(Duration queueing) { queueing_ = queueing; }

  // Takes the count of segments that the primary's guest has made, but for repeats. Gives a new
  // pace now and then.
  std::optional<double> frames_per_second(Time now, uint64_t segments) {
    if (now < next_look_) return std::nullopt;
    next_look_ = now + tuning::kAveragingTime / 10;
    made_.update(now, static_cast<double>(segments));
    const double load = made_.per_second();
    if (queueing_ >= tuning::kCongestedAt) congested_at_ = now;
    const double most = now < congested_at_ + tuning::kPaceIsCautiousFor
                            ? std::max(load, tuning::kLeastCautiousFramesPerSecond)
                            : unhindered_frames_per_second();
    if (queueing_ <= Duration{}) return most;
    // This is a window: what the guest makes in `kCongestedAt` leaves in each round trip.
    const double share = std::max(std::chrono::duration<double>(tuning::kCongestedAt) / queueing_,
                                  tuning::kLeastPaceOverLoad);
    return std::min(
        most, share * std::max(load, tuning::kLeastPaceOverLoad * tuning::kLeastFramesPerSecond));
  }

  // The pace for the present load, on a network with no queue.
  double unhindered_frames_per_second() const {
    return std::max(most_over_load_ * made_.per_second(), tuning::kLeastFramesPerSecond);
  }

 private:
  double most_over_load_;
  AverageRate made_{tuning::kPaceAveragingTime};
  Duration queueing_{};
  Time congested_at_ = Time::min();
  Time next_look_{};
};

}  // namespace abreast::replica
