// How long the backup has kept the primary's oldest response waiting. The primary can't see
// responses leave, so each counts as held until the backup has compared its batch.
#pragma once

#include <deque>

#include "protocol/environment/clocks.h"

namespace abreast::replica {

class HoldTimer {
 public:
  void on_response(uint64_t batch, const Clocks& clocks) {
    if (waiting_.empty() || waiting_.back().batch != batch)
      waiting_.push_back({batch, clocks.awake});
  }

  void on_released_through(uint64_t batch) {
    while (!waiting_.empty() && waiting_.front().batch <= batch) waiting_.pop_front();
  }

  // By the awake clock, since the backup is not to blame for this replica's pauses.
  Duration longest_wait(Time awake) const {
    return waiting_.empty() ? Duration{} : awake - waiting_.front().made_awake;
  }

 private:
  struct Waiting {
    uint64_t batch;
    Time made_awake;  // by the awake clock
  };

  std::deque<Waiting> waiting_;  // bounded by the deadline on held output
};

}  // namespace abreast::replica
