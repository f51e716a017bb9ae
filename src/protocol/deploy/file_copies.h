// Which other seats have the server's program and libraries. No commit has their code, so without
// them the other two machines would hold a state that they can't run.
//
// Invariant (P8): a keeper's commit clears output only while a second seat has the guest's files.
// A pair's twins have the same. A primary that has got others since it last had a backup, by a
// deploy, a restart or a recovery, gives them to its keeper.
#pragma once

#include <deque>

#include "protocol/environment/deploy_port.h"
#include "protocol/seats/seats.h"

namespace abreast::replica {

// It lasts through changes of role.
class FileCopies {
 public:
  // Both must outlive it.
  FileCopies(DeployPort& port, const Clocks& clocks) : port_(port), clocks_(clocks) {}

  // Call it in each round in which this machine, `self`, has a record.
  void note_pair(const Record& record, const Member& self);
  bool are_on_second_seat(const Record& record) const;

  // Call it in each round in which that seat should have the present guest's files.
  void supply(const OtherSeat& seat);
  // Why the last try has failed, as a sentence, or nothing.
  const std::string& trouble() const { return trouble_; }

  // For a deploy: gives the seat the present guest's files, and `next`. Whatever was known of it is
  // not relied on, since a machine keeps only its newest few sets.
  void give(const OtherSeat& seat, const std::string& next);
  Work progress();

 private:
  struct Copy {
    std::string files;
    uint64_t seat_id = 0;
  };

  bool is_known(const std::string& files, uint64_t seat_id) const;
  void note(const std::string& files, uint64_t seat_id);
  void begin(const OtherSeat& seat, std::vector<std::string> sets);

  DeployPort& port_;
  const Clocks& clocks_;
  std::deque<Copy> known_;  // the latest first
  std::vector<std::string> on_their_way_;
  uint64_t takers_id_ = 0;
  std::string trouble_;
  Time failed_at_ = Time::min();
};

}  // namespace abreast::replica
