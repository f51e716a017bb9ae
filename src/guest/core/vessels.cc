#include "guest/core/vessels.h"

#include <asm/prctl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>

#include <cstddef>

#include "guest/core/address_space.h"
#include "guest/core/cores.h"
#include "guest/core/gauges.h"
#include "guest/core/slots.h"
#include "guest/core/tracking.h"

namespace abreast::guest::vessels {
namespace {

Hooks hooks;
uintptr_t first_storage = 0;
SuspendedStack* moving_stack = nullptr;

std::atomic<uint64_t>& own_turns() { return control().vessels.turns[machine().slot]; }

void enrol() {
  control().vessels.userfault_fds[machine().slot] = open_userfault_fd();
  control().vessels.pids[machine().slot] = static_cast<int32_t>(kernel(SYS_getpid));
}

void become_vessel(size_t slot) {
  or_die(kernel(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL), "tie a vessel's life to the first's");
  if (kernel(SYS_getppid) != machine().core_pids[0]) kernel(SYS_exit_group, 1);
  machine().slot = slot;
  enrol();
  slots::map(slot);
  machine().protected_ranges.count = 0;
  hooks.prepare();
}

// All are children of vessel 0, which ends with any of them: see signals/traps.cc.
bool fork_vessel() {
  const long flags = CLONE_FILES | SIGCHLD | (machine().slot != 0 ? CLONE_PARENT : 0);
  return or_die(kernel(SYS_clone, flags), "start a process for one of the server's") == 0;
}

// Linux would wake it on an idle processor, which takes long to start and has nothing in its
// caches, though this one is about to be free. It may move again once it runs: see take_baton().
void give_baton(size_t slot) {
  Machine::Baton& baton = machine().baton;
  unsigned processor = 0;
  cpu_set_t only_this{};
  baton.has_processors = kernel(SYS_getcpu, &processor, nullptr) == 0 &&
                         kernel(SYS_sched_getaffinity, 0, sizeof only_this, &baton.processors) > 0;
  if (baton.has_processors) {
    CPU_SET(processor, &only_this);
    kernel(SYS_sched_setaffinity, control().vessels.pids[slot].load(), sizeof only_this,
           &only_this);
  }
  baton.is_given[slot] = 1;
  kernel(SYS_futex, &baton.is_given[slot], FUTEX_WAKE, 1);
}

void take_baton() {
  Machine::Baton& baton = machine().baton;
  std::atomic<uint32_t>& own = baton.is_given[machine().slot];
  while (own.exchange(0) == 0) kernel(SYS_futex, &own, FUTEX_WAIT, 0, nullptr);
  if (baton.has_processors)
    kernel(SYS_sched_setaffinity, 0, sizeof baton.processors, &baton.processors);
}

// Runs on each vessel's own stack. From giving the baton to getting it, it leaves the image alone.
[[noreturn]] void pass_baton() {
  Machine::Baton& baton = machine().baton;
  while (true) {
    const size_t next = baton.slot;
    machine().is_asleep = true;
    ++own_turns();
    if (std::exchange(baton.has_vessel[next], true)) {
      give_baton(next);
      take_baton();
    } else if (fork_vessel()) {
      become_vessel(next);
    } else {
      take_baton();
    }
    ++own_turns();
    machine().is_asleep = false;
    cores::load_local_storage(baton.local_storage);
    apply_protections();
    hooks.after_waking();
    abreast_switch_stack(&machine().passing_stack, *baton.stack);
  }
}

void share_machine() {
  auto* const first = machine().stack.data();
  const size_t bytes = reinterpret_cast<uint8_t*>(&machine() + 1) - first;
  const long copy =
      or_die(kernel(SYS_mmap, 0, bytes, kReadWrite, MAP_SHARED | MAP_ANONYMOUS, -1, 0),
             "map the runtime's own memory");
  std::memcpy(reinterpret_cast<void*>(copy), first, bytes);
  or_die(kernel(SYS_mremap, copy, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, first),
         "share the runtime's own memory");
}

}  // namespace

void start(const Hooks& given) {
  kernel(SYS_arch_prctl, ARCH_GET_FS, &first_storage);
  if (!slots::are_several()) return;
  hooks = given;
  share_machine();
  machine().core_pids[0] = static_cast<int>(kernel(SYS_getpid));
  machine().baton.has_vessel[0] = true;
  enrol();
  ++own_turns();
  // As if pass_baton() had just been called.
  uint8_t* const top = machine().vessels_stack.data() + machine().vessels_stack.size();
  machine().passing_stack = reinterpret_cast<SuspendedStack*>(top - sizeof(void*)) - 1;
  *machine().passing_stack = {.vector_control = __builtin_ia32_stmxcsr(), .resume_at = pass_baton};
  asm("fnstcw %0" : "=m"(machine().passing_stack->x87_control));
}

uintptr_t first_local_storage() { return first_storage; }

void hand_over(SuspendedStack** from, SuspendedStack* const* to, AddressSpace& space,
               uintptr_t local_storage) {
  hooks.before_sleep();
  running_space = &space;
  gauge(Limit::kProtectedRanges).used = space.protections.count - space.unmapped_ranges;
  Machine::Baton& baton = machine().baton;
  baton.slot = space.slot;
  baton.stack = to;
  baton.local_storage = local_storage;
  abreast_switch_stack(from, machine().passing_stack);
}

void continue_in(AddressSpace& space, uintptr_t local_storage) {
  if (&space == running_space) return cores::load_local_storage(local_storage);
  hand_over(&moving_stack, &moving_stack, space, local_storage);
}

void check_image() {
  if (slots::count != std::max<size_t>(control().max_processes, 1))
    die("The server was started with another guest.max_processes than this machine has.");
}

Visit::Visit(AddressSpace& space)
    : home_(this_address_space()), local_storage_(machine().local_storage) {
  if (&space != &home_) continue_in(space, first_storage);
}

Visit::~Visit() {
  if (&home_ != running_space) continue_in(home_, local_storage_);
}

}  // namespace abreast::guest::vessels
