// What one machine's guest did as a backup while it kept up, beside its twin on the primary. That
// tells load from failure once it is behind: a sound guest then gets more done than it did, and
// takes as long over it beside its twin as ever.
#pragma once

#include <algorithm>

#include "protocol/flow/average.h"

namespace abreast::replica {

// Of the time, in which each twin has input waiting. They get the same input, so the primary's
// share measures the work that both get done, and the ratio compares their speeds.
struct BusyShares {
  double primarys = 0;
  double backups = 0;
};

class BackupSpeed {
 public:
  void keeps_up(Duration elapsed, BusyShares shares) {
    usual_load_.add(elapsed, shares.primarys);
    // An idle guest shows only how soon it wakes, and a saturated one may have begun to crawl.
    if (shares.primarys < tuning::kLeastComparableLoad || shares.backups > tuning::kSaturated)
      return;
    primarys_.add(elapsed, shares.primarys);
    backups_.add(elapsed, shares.backups);
    compared_for_ += elapsed;
    if (compared_for_ < tuning::kTwinsComparedOver) return;
    const double shown = std::max(backups_.value() / primarys_.value(), 1.0);
    const double remembered = slowness_ * (1 + 1.0 * elapsed / tuning::kCapacityIsRememberedFor);
    slowness_ =
        compared_for_ < tuning::kUsualLoadAveragingTime ? shown : std::min(shown, remembered);
  }

  // How many times as long as its twin it takes, as long as it is sound.
  double slowness() const { return slowness_; }
  bool has_slowed(BusyShares shares) const {
    return shares.backups >= tuning::kBackupHasSlowedAt * slowness_ * shares.primarys;
  }
  // Whether that is more work than it kept up with, or nearly all that it could ever do.
  bool is_surge(double load) const {
    return load * slowness_ > std::clamp(tuning::kSurgeOverUsual * usual_load_.value() * slowness_,
                                         tuning::kMostlyBusy, tuning::kLittleToSpare);
  }

 private:
  Mean usual_load_{tuning::kUsualLoadAveragingTime};
  Mean primarys_{tuning::kUsualLoadAveragingTime};
  Mean backups_{tuning::kUsualLoadAveragingTime};
  Duration compared_for_{};
  // A machine that has never kept up is sound unless it crawls, as a primary is.
  double slowness_ = tuning::kCrawlsAt / tuning::kBackupHasSlowedAt;
};

}  // namespace abreast::replica
