// Tells whether this machine's copier, the thread that sends or receives the image, has all that it
// can do. Its pages can't tell that: they are counted only after a step, and a page costs a hundred
// times more at its first touch than later.
#pragma once

#include <algorithm>

#include "protocol/checkpoint/effort.h"
#include "protocol/flow/average.h"

namespace abreast::replica {

class CopierWatch {
 public:
  // The last three are ImagePort's.
  void update(Time now, bool has_work, Duration ran, const checkpoint::Effort& effort) {
    const Duration elapsed = now - std::exchange(now_, now);
    if (has_work) busy_for_ += elapsed;
    busy_.update(now, 1.0 * busy_for_ / 1s);
    ran_.update(now, 1.0 * ran / 1s);
    awaits_disk_ = effort.awaits_disk;
    const bool has_rested = std::exchange(rests_, effort.rests) != effort.rests || !has_work;
    if (has_rested && !awaits_disk_) rested_at_ = now;
  }

  // It has work, but hardly gets a processor.
  bool is_starved() const {
    return busy_.per_second() >
           std::max(tuning::kMostlyBusy, tuning::kCopierStarvedAtOneIn * ran_.per_second());
  }
  // It has long waited for nothing, unless for its disk, which has a deadline of its own.
  bool is_loaded() const {
    return now_ > rested_at_ + tuning::kCopierIsLoadedAfter && (awaits_disk_ || !is_starved());
  }

 private:
  Time now_{};
  Duration busy_for_{};
  AverageRate busy_;
  AverageRate ran_;
  bool awaits_disk_ = false;
  uint64_t rests_ = 0;
  Time rested_at_{};
};

}  // namespace abreast::replica
