// The host processes in which the server's processes run, when guest.max_processes is over 1.
//
// Vessel k maps slot k (see slots.h), and otherwise the same as every other. Only the one that
// holds the baton runs, so the runtime still needs no locks, and twins take the same turns. Vessel
// 0 is the process that the host launched, and the guest parks there.
//
// A vessel keeps nothing that the image needs, and is made when it is first given the baton. So an
// image from a twin or a disk runs wherever a guest of one process does.
//
// What the runtime maps for itself after the start is in one vessel alone, so it must map nothing.
//
// The host finds their writes in the page tables of those that have run: io/dirty/vessel_scan.h.
#pragma once

#include "guest/core/frame.h"

namespace abreast::guest {

struct AddressSpace;

namespace vessels {

struct Hooks {
  void (*prepare)();  // a new one, which has no timers and traps no calls
  void (*before_sleep)();
  void (*after_waking)();
};

// Call once, on the first thread, before the server has run.
void start(const Hooks& given);

// That of the server's first thread. Every slot has it at the same address, for good.
uintptr_t first_local_storage();

// As abreast_switch_stack(), to a stack that must run in another address space.
void hand_over(SuspendedStack** from, SuspendedStack* const* to, AddressSpace& space,
               uintptr_t local_storage);
// Returns in that space's vessel. Unless that is this one, the caller must be on a stack of the
// runtime's.
void continue_in(AddressSpace& space, uintptr_t local_storage);

// Call after a park. Ends a guest whose image needs vessels that its host doesn't know of.
void check_image();

// While this lasts, the caller runs in that address space. No other thread may run meanwhile.
class Visit {
 public:
  explicit Visit(AddressSpace& space);
  Visit(const Visit&) = delete;
  Visit& operator=(const Visit&) = delete;
  ~Visit();

 private:
  AddressSpace& home_;
  uintptr_t local_storage_;
};

}  // namespace vessels
}  // namespace abreast::guest
