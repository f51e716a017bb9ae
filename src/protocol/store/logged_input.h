// What a replica and its InputRing say to each other.
#pragma once

#include <string>

#include "base/bytes.h"
#include "protocol/store/position.h"

namespace abreast::store {

// Batches that were logged without a gap. Any checkpoint of their epoch can be replayed through
// them, if it includes the batch before `first_batch`.
struct Run {
  uint64_t restoration = 0;
  uint64_t epoch = 0;
  uint64_t first_batch = 0;

  Position at(uint64_t batch) const { return {restoration, epoch, batch}; }
  bool follows(const Position& checkpoint) const {
    return at(checkpoint.batch) == checkpoint && first_batch <= checkpoint.batch + 1;
  }
  bool operator==(const Run&) const = default;
};

struct Stretch {
  Run run;
  uint64_t first_batch = 0;
  uint64_t last_batch = 0;
};

// The entries of a run, from the frame that has the batch after some checkpoint.
struct LoggedInput {
  Buffer entries;
  uint64_t last_batch = 0;  // that it has, even beyond any damage
  std::string damage;       // a sentence, if more than these may have been synced
};

struct RingStatus {
  Stretch synced;  // the last frame's
  uint64_t written_bytes = 0;
  bool has_unsynced = false;  // something that it was given is still on its way
};

}  // namespace abreast::store
