// Makes a record anew, from those that the machines have kept, when the arbiter has lost it and the
// state is only on disks.
//
// Only a machine that a record names can write the next, and each machine keeps the last that it
// has seen. So a record is provably the last if all the machines that it names have kept that very
// one. A machine with an earlier one may have gone on and then lost its disk. No answer waits until
// a record has been kept, but each waits for a checkpoint. So a disk that came to count by a record
// which nobody has kept shows that by its checkpoint.
// journal/bug-210-no-disk-could-serve-once-etcd-had-lost-the-record.md
#pragma once

#include "protocol/membership/testimony.h"

namespace abreast::replica {

class RecordFromDisks {
 public:
  // `found` is the arbiter's record, and `remembered` any others that it tells of. `spares` are the
  // words of all machines that answer, none of which has a state in memory.
  RecordFromDisks(std::optional<Record> found, const std::vector<Record>& remembered,
                  std::vector<Testimony> spares);

  // The latest record lists disks, and none of those can serve as things are.
  bool is_needed() const;
  // A clause on why the disks may lack something that clients were told. Nothing if they provably
  // don't. This and the next two are only for when it is_needed().
  std::optional<std::string> doubt() const;

  // From which the latest listed disk brings the service back, with its connections.
  Record restored() const;
  // From which the latest disk of those that answered revives it. It lists none if none could.
  Record revived() const;
  // The machine with that disk, or null if none says how far its own has come.
  const Testimony* furthest() const;

 private:
  std::optional<std::string> silent_claimant() const;
  bool may_revive(const Testimony& spare) const;
  bool has_kept_latest(const std::string& machine) const;

  const std::optional<Record> found_;
  const std::vector<Testimony> spares_;
  std::optional<Record> latest_;
};

}  // namespace abreast::replica
