// What a machine tells its operator of its disk. docs/storage.md says what each state means.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace abreast::replica {

enum class DiskState : uint8_t {
  kNone,        // storage is off
  kCounts,      // the record lists this disk, so it has all that clients were told
  kCatchingUp,  // it works, but is not listed, as on a spare or a joiner
  kSlow,
  kFailing,  // or full
};

inline constexpr std::array<const char*, 5> kDiskStateNames = {"none", "counts", "catching_up",
                                                               "slow", "failing"};

struct StorageStatus {
  DiskState state = DiskState::kNone;
  std::string note;                           // a sentence on what is wrong with the disk, or empty
  std::vector<std::string> disks_that_count;  // the replicas whose disks keep up
  uint64_t saved_batch = 0;                   // of the last checkpoint that this disk has synced
  uint64_t written_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t compactions = 0;
  bool is_compacting = false;

  bool is_on() const { return state != DiskState::kNone; }
};

}  // namespace abreast::replica
