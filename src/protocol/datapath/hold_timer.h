// Times the primary's responses while the backup releases them. The primary can't see them leave,
// so each counts as held until the backup has compared its batch.
#pragma once

#include <deque>

#include "base/histogram.h"
#include "protocol/environment/clocks.h"

namespace abreast::replica {

class HoldTimer {
 public:
  void on_response(uint64_t batch, const Clocks& clocks) {
    if (waiting_.empty() || waiting_.back().batch != batch)
      waiting_.push_back({batch, clocks.now, clocks.awake});
    ++waiting_.back().responses;
  }

  void on_released_through(uint64_t batch, Time now) {
    for (; !waiting_.empty() && waiting_.front().batch <= batch; waiting_.pop_front()) {
      held_.add(now - waiting_.front().made_at, waiting_.front().responses);
    }
  }

  // By the awake clock, since the backup is not to blame for this replica's pauses.
  Duration longest_wait(Time awake) const {
    return waiting_.empty() ? Duration{} : awake - waiting_.front().made_awake;
  }
  const Histogram& held() const { return held_; }

 private:
  struct Waiting {
    uint64_t batch;
    Time made_at;
    Time made_awake;  // by the awake clock
    uint32_t responses = 0;
  };

  std::deque<Waiting> waiting_;  // bounded by the deadline on held output
  Histogram held_;
};

}  // namespace abreast::replica
