// What one stage of the pair gets done, beside what it used to. That tells load from failure: a
// stage that is behind because demand has risen does as much as ever, and one whose capacity has
// fallen does less.
#pragma once

#include <algorithm>

#include "protocol/flow/average.h"

namespace abreast::replica {

class Throughput {
 public:
  explicit Throughput(Duration usual_over, double least_per_second = 1)
      : usual_(usual_over), least_(least_per_second) {}

  // `done` only rises, unless it starts again. Gives the time that the work since the last call
  // would have taken at the least rate of a sound stage.
  Duration update(Time now, Duration elapsed, uint64_t done, bool keeps_up) {
    if (elapsed <= Duration{}) return {};
    const uint64_t added = done - std::min(std::exchange(done_, done), done);
    rate_.update(now, static_cast<double>(done));
    if (keeps_up) usual_.add(elapsed, static_cast<double>(added) * (1.0 * 1s / elapsed));
    const double kept = std::max(1 - 1.0 * elapsed / tuning::kCapacityIsRememberedFor, 0.0);
    best_ = std::max(best_ * kept, rate_.per_second());
    const double least = std::max(
        {tuning::kSoundShareOfUsual * usual_.value(), tuning::kSoundShareOfBest * best_, least_});
    return duration_cast<Duration>(1s * (static_cast<double>(added) / least));
  }

  double per_second() const { return rate_.per_second(); }
  bool has_grown() const {
    return per_second() >
           std::max(tuning::kSurgeOverUsual * usual_.value(), tuning::kSoundShareOfBest * best_);
  }

 private:
  uint64_t done_ = 0;
  AverageRate rate_;
  Mean usual_;
  double least_;
  double best_ = 0;
};

}  // namespace abreast::replica
