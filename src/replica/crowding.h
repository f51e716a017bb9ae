// Notices when tracking the guest's writes is why it can't keep up with its clients.
//
// A flood of packets is no reason to give up the backup, or anyone could strip the pair of it. A
// guest that falls behind while taking more faults than packets is another matter: tracking its
// writes is then much of its load.
#pragma once

#include <utility>

#include "base/time.h"

namespace abreast::replica {

class Crowding {
 public:
  // `waited` is how long the frame had lain unread.
  void admit(size_t bytes, Duration waited) {
    admitted_ += 1 + bytes / kBytesLikeAnotherFrame;
    waited_ = waited;
  }
  void caught_up() { waited_ = {}; }

  bool look_is_due(Time now) const { return now >= last_look_.at + kLookEvery; }
  // Takes the guest's count of faults so far, and says whether the backup must go.
  bool look(Time now, uint64_t faults) {
    Counts last = std::exchange(last_look_, {now, admitted_, waited_, faults});
    bool falling_behind = waited_ > kLongWait && waited_ > last.waited * 9 / 10;
    bool crowded = falling_behind && faults > last.faults + (admitted_ - last.admitted);
    crowded_looks_ = crowded ? crowded_looks_ + 1 : 0;
    return crowded_looks_ >= kMaxCrowdedLooks;
  }

 private:
  static constexpr Duration kLookEvery = 200ms;
  // A backlog makes clients pack requests together.
  static constexpr size_t kBytesLikeAnotherFrame = 256;
  static constexpr Duration kLongWait = 250ms;
  static constexpr int kMaxCrowdedLooks = 2;

  struct Counts {
    Time at{};
    uint64_t admitted = 0;
    Duration waited{};
    uint64_t faults = 0;
  };

  uint64_t admitted_ = 0;
  Duration waited_{};  // by the latest frame
  Counts last_look_;
  int crowded_looks_ = 0;
};

}  // namespace abreast::replica
