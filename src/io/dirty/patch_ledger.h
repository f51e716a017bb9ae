// What each of a core's patched stores costs, against the faults that it saves.
#pragma once

#include <span>
#include <vector>

#include "base/time.h"
#include "guest/store_patches.h"
#include "protocol/checkpoint/page.h"

namespace abreast::dirty {

class PatchLedger {
 public:
  // The notes that follow were made about now.
  void set_time(Time now);
  void count_note(uint16_t slot, checkpoint::PageNumber page);
  // The ring of notes has been full, so the next take_wasteful() holds no run against its patch.
  void forgive_runs() { forgives_runs_ = true; }
  // `runs` are the guest's counters. Gives the slots that have cost much more than they saved.
  std::vector<uint16_t> take_wasteful(std::span<const uint32_t> runs, Time now);

 private:
  struct Account {
    uint32_t runs_before = 0;
    Duration debt{};
  };

  std::vector<Account> accounts_{guest::kMaxPatches};
  Time opened_at_{};
  Duration cost_{};  // of all, since then
  bool forgives_runs_ = false;
  uint64_t spell_ = 0;
  // Hashes of slot, page and spell. One that is pushed out only makes a patch seem more useful.
  std::array<uint32_t, 1 << 12> seen_{};
};

}  // namespace abreast::dirty
