#include "protocol/flow/twins_rest.h"

#include <algorithm>
#include <utility>

#include "protocol/flow/tuning.h"

namespace abreast::replica {

void TwinsRest::forgive(Time now) {
  const double seconds = (now - std::exchange(forgiven_at_, now)) / 1.0s;
  excess_miscompares_ = std::clamp(excess_miscompares_ - seconds * settings_.miscompares_per_second,
                                   0.0, 2 * settings_.excess_miscompares);
}

void TwinsRest::on_miscompares(uint64_t count, Time now) {
  forgive(now);
  excess_miscompares_ += static_cast<double>(count);
}

// Against an average, since a backlog that drains is no measure of the load.
bool TwinsRest::load_has_fallen(Sample latest) {
  if (latest.at < sample_.at + tuning::kLoadIsSampledInRestEvery) return false;
  const Sample last = std::exchange(sample_, latest);
  const double rate =
      static_cast<double>(latest.packets - last.packets) / ((latest.at - last.at) / 1.0s);
  const bool has_fallen = rate < usual_packets_per_second_ * tuning::kRestEndsAtShareOfLoad;
  usual_packets_per_second_ += (rate - usual_packets_per_second_) / tuning::kSamplesInUsualLoad;
  return has_fallen && put_off_at_ < last.at;
}

void TwinsRest::put_off_waking(Time now) {
  if (!ends_at_) return;
  put_off_at_ = now;
  ends_at_ = std::max(*ends_at_, std::min(now + tuning::kLoadIsSampledInRestEvery,
                                          began_at_ + settings_.longest_rest));
}

bool TwinsRest::decide(Time now, uint64_t packets, bool is_allowed) {
  if (ends_at_) {
    if (is_allowed && now < *ends_at_ && !load_has_fallen({now, packets})) return true;
    ends_at_.reset();
    woken_at_ = now;
    excess_miscompares_ = 0;
    return false;
  }
  forgive(now);
  if (!is_allowed || excess_miscompares_ < settings_.excess_miscompares) return false;
  const bool goes_on = now < woken_at_ + settings_.first_rest;
  length_ = goes_on ? std::min(length_ * tuning::kRestGrowsBy, settings_.longest_rest)
                    : settings_.first_rest;
  began_at_ = now;
  ends_at_ = now + length_;
  sample_ = {now, packets};
  usual_packets_per_second_ = 0;
  return true;
}

}  // namespace abreast::replica
