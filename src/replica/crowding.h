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
  // Takes the counts so far of the guest's faults and the clients' dials, and says whether the
  // backup must go.
  bool look(Time now, uint64_t faults, uint64_t dials) {
    Counts last = std::exchange(last_look_, {now, admitted_, waited_, faults, dials});
    if (dials > last.dials + kBurstOfDials) patient_until_ = now + kPatientFor;
    // A burst of dials passes by itself.
    bool patient = now < patient_until_;
    bool falling_behind =
        waited_ > (patient ? kLongWaitInBurst : kLongWait) && waited_ > last.waited * 9 / 10;
    bool crowded = falling_behind && faults > last.faults + (admitted_ - last.admitted);
    crowded_looks_ = crowded ? crowded_looks_ + 1 : 0;
    return crowded_looks_ >= (patient ? kMaxCrowdedLooksInBurst : kMaxCrowdedLooks);
  }

 private:
  static constexpr Duration kLookEvery = 50ms;
  // A backlog makes clients pack requests together.
  static constexpr size_t kBytesLikeAnotherFrame = 256;
  // Clients that wait 200 ms send again and lengthen their timers, and a failover then stalls them
  // for seconds. So the backup must go before that.
  static constexpr Duration kLongWait = 100ms;
  static constexpr int kMaxCrowdedLooks = 2;
  static constexpr uint64_t kBurstOfDials = 250;  // between two looks
  static constexpr Duration kPatientFor = 1s;
  static constexpr Duration kLongWaitInBurst = 250ms;
  static constexpr int kMaxCrowdedLooksInBurst = 8;

  struct Counts {
    Time at{};
    uint64_t admitted = 0;
    Duration waited{};
    uint64_t faults = 0;
    uint64_t dials = 0;
  };

  uint64_t admitted_ = 0;
  Duration waited_{};  // by the latest frame
  Counts last_look_;
  int crowded_looks_ = 0;
  Time patient_until_{};
};

}  // namespace abreast::replica
