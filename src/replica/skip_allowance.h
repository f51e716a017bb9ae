// How much input a backup may leave out, because a checkpoint that it holds has the results.
//
// A backup's guest stands still while each checkpoint is installed, and one that is nearly
// saturated never makes that up. But one that is too slow must still show as lag and be dropped, or
// clients would wait for it for good. So it is let off only what being a backup may cost it.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace abreast::replica {

class SkipAllowance {
 public:
  // Says whether input that took `span` to arrive may be skipped, and if so counts it.
  bool take(Duration span, Time now) {
    Time spent_until = std::max(spent_until_, now - kSavedFor) + span * kTimePerSkipped;
    if (spent_until > now) return false;
    spent_until_ = spent_until;
    return true;
  }

 private:
  static constexpr int kTimePerSkipped = 4;
  static constexpr Duration kSavedFor = 400ms;

  Time spent_until_ = Time::min();
};

}  // namespace abreast::replica
