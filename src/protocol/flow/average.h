// The recent rate of a count that only rises: an exponentially weighted moving average.
#pragma once

#include <cmath>
#include <utility>

#include "protocol/flow/tuning.h"

namespace abreast::replica {

class AverageRate {
 public:
  explicit AverageRate(Duration over = tuning::kAveragingTime) : over_(over) {}

  // A count that has fallen has started again, as a new guest's or backup's does.
  void update(Time now, double count) {
    if (now <= updated_at_) return;
    const double seconds =
        std::chrono::duration<double>(now - std::exchange(updated_at_, now)).count();
    const double added = std::max(count - std::exchange(count_, count), 0.0);
    const double weight = -std::expm1(-seconds / over_.count());
    rate_ += weight * (added / seconds - rate_);
  }

  void restart_from(double count, double per_second) {
    count_ = count;
    rate_ = per_second;
  }

  double per_second() const { return rate_; }

 private:
  std::chrono::duration<double> over_;
  Time updated_at_{};
  double count_ = 0;
  double rate_ = 0;
};

// The mean of a value over the times at which it is given, as far back as `over`.
class Mean {
 public:
  explicit Mean(Duration over) : over_(over) {}

  void add(Duration elapsed, double value) {
    if (elapsed <= Duration{}) return;
    covered_ = std::min(covered_, over_) + elapsed;
    value_ += (value - value_) * (1.0 * elapsed / covered_);
  }

  double value() const { return value_; }

 private:
  Duration over_;
  Duration covered_{};
  double value_ = 0;
};

}  // namespace abreast::replica
