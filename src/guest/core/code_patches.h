// The changes that one core has made to its own copy of the server's code: see patching.h.
//
// A patched store becomes a jump (guest/jumps.h) to a landing, and that is a far jump to the
// trampoline. No other instruction changes, so it doesn't matter what jumps where.
#pragma once

#include "guest/jumps.h"
#include "guest/store_patches.h"

namespace abreast::guest {

// All zeros is one without patches.
class CodePatches {
 public:
  struct Place {
    const Trampoline* trampoline;
    uint8_t offset;
  };

  // The store stays as it is if it is not in fixed code, or if no landing can be made for it.
  void add(size_t slot, const Trampoline& trampoline);
  void remove(size_t slot);
  // Of an instruction in a trampoline or a landing. Otherwise the trampoline is null.
  Place find(uintptr_t instruction) const;

 private:
  void lay_jumps_from(size_t slot);
  void lay_jump(size_t slot);
  // These give 0 if there is none.
  uintptr_t make_room_for_landing(const PunnedJump& jump);
  uintptr_t free_landing_in(uintptr_t page, const PunnedJump& jump) const;

  size_t slots_used_;
  std::array<uintptr_t, kMaxPatches> landings_;  // 0 where the store is as it was
  std::array<bool, kMaxPatches> is_wanted_;
  std::array<Trampoline, kMaxPatches> trampolines_;
  size_t page_count_;
  std::array<uintptr_t, kMaxPatches> pages_;  // that hold landings
};

}  // namespace abreast::guest
