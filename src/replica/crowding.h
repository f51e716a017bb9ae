// Notices when tracking the guest's writes is why it can't keep up with its clients.
//
// A flood of packets is no reason to give up the backup, or anyone could strip the pair of it. A
// guest that falls behind while taking more faults than packets is another matter: tracking its
// writes is then much of its load.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace abreast::replica {

class Crowding {
 public:
  // How long the latest packet had lain unread.
  void note_wait(Duration waited) { waited_ = waited; }
  // Repeats that were dropped don't count: a backlog causes so many that it would pass for a flood.
  void admit(size_t bytes) { admitted_ += 1 + bytes / kBytesLikeAnotherPacket; }

  bool look_is_due(Time now) const { return now >= last_look_.at + kLookEvery; }
  // Takes the counts so far of the guest's faults and the clients' dials, and says whether the
  // backup must go.
  bool look(Time now, uint64_t faults, uint64_t dials);

 private:
  static constexpr Duration kLookEvery = 50ms;
  // A backlog makes clients pack requests together.
  static constexpr size_t kBytesLikeAnotherPacket = 256;

  struct Counts {
    Time at{};
    uint64_t admitted = 0;
    Duration waited{};
    uint64_t faults = 0;
    uint64_t dials = 0;
  };

  uint64_t admitted_ = 0;
  Duration waited_{};
  Counts last_look_;
  int crowded_looks_ = 0;
  Time patient_until_{};
};

}  // namespace abreast::replica
