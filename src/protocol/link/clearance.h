// What the two replicas tell each other of the commits that are held: see Durability. Commits of
// one epoch are named by their batches.
#pragma once

#include <algorithm>

#include "protocol/store/position.h"

namespace abreast::replica {

// As each machine judges its own.
enum class DiskHealth : uint64_t {
  kCatchingUp,  // it has yet to sync a checkpoint of this guest's
  kPrompt,
  kLate,  // with a checkpoint just now
  kSlow,  // again and again
  kFailing,
  kNone,  // the machine has no storage
};

// From the backup, whenever it changes.
struct Saved {
  store::Position position;
  DiskHealth state = DiskHealth::kCatchingUp;
  uint64_t log_needs = UINT64_MAX;  // see InputLog::needs_checkpoint_of()

  bool operator==(const Saved&) const = default;
};

// From the primary, whenever it changes: through which batch its output may leave.
struct Clearance {
  uint64_t with_backup = 0;  // as far as the backup holds it too
  uint64_t without_backup = 0;
  uint64_t with_backups_log = 0;  // as far as the backup's disk could replay it too
  uint64_t primarys = 0;          // what the primary holds whole
  DiskHealth primarys_disk = DiskHealth::kPrompt;
  uint64_t awaits_backups_disk = 0;
  uint64_t with_twin = 0;  // as far as the backup's guest has it too: see SyncPoints

  uint64_t through(uint64_t backups) const {
    return std::max(without_backup, std::min(with_backup, backups));
  }
  bool operator==(const Clearance&) const = default;
};

}  // namespace abreast::replica
