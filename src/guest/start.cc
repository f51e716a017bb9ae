// Turns a process that the loader has just linked into a guest.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/prctl.h>
#include <ucontext.h>

#include "guest/calls/signals.h"
#include "guest/core/image.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/processor.h"
#include "guest/core/scheduler.h"
#include "guest/core/window.h"
#include "guest/filesystem/paths.h"

extern "C" {
extern const char abreast_untrapped_begin[];
extern const char abreast_untrapped_end[];
void abreast_return_from_signal();
void abreast_trapped_call();
}

namespace abreast::guest {
namespace {

constexpr unsigned long kHasRestorer = 0x04000000;  // SA_RESTORER
constexpr int kFromUserDispatch = 2;                // SYS_USER_DISPATCH

// The call is served only after this has returned. A signal frame belongs to this machine's kernel,
// so none may be live when the guest parks.
void on_trapped_call(int, siginfo_t* signal, void* context) {
  if (signal->si_code != kFromUserDispatch) return;
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  registers[REG_RCX] = registers[REG_RIP];
  registers[REG_RIP] = reinterpret_cast<greg_t>(abreast_trapped_call);
}

void on_fault(int number, siginfo_t* signal, void* context) {
  if (signal->si_code == SI_KERNEL && emulate_cpuid(static_cast<ucontext_t*>(context)->uc_mcontext))
    return;
  SignalAction by_default;
  kernel(SYS_rt_sigaction, number, &by_default, nullptr, sizeof by_default.mask);
  kernel(SYS_kill, kernel(SYS_getpid), number);
}

void trap_system_calls() {
  stack_t stack{.ss_sp = machine().signal_stack.data(), .ss_size = machine().signal_stack.size()};
  or_die(kernel(SYS_sigaltstack, &stack, nullptr), "set a signal stack");
  SignalAction action{.handler = on_trapped_call,
                      .flags = SA_SIGINFO | SA_ONSTACK | kHasRestorer,
                      .restorer = abreast_return_from_signal};
  or_die(kernel(SYS_rt_sigaction, SIGSYS, &action, nullptr, sizeof action.mask), "catch SIGSYS");
  action.handler = on_fault;
  or_die(kernel(SYS_rt_sigaction, SIGSEGV, &action, nullptr, sizeof action.mask), "catch SIGSEGV");
  mask_processor();
  or_die(kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON,
                abreast_untrapped_begin, abreast_untrapped_end - abreast_untrapped_begin, nullptr),
         "trap system calls (Linux 5.11 or later is needed)");
}

}  // namespace

// The library is linked with -z initfirst, so this runs before any other initializer, even libc's.
// The host knows the runtime by this name.
ABREAST_EXPORT __attribute__((constructor)) void abreast_guest_start() {
  map_machine();
  move_into_image();
  take_fingerprint();
  window::start();
  start_filesystem();
  long userfault_fd = kernel(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY);
  control().userfault_fd = std::max(userfault_fd, -1L);
  or_die(kernel(SYS_prctl, PR_SET_DUMPABLE, 0), "forbid core dumps");
  // The host learns of writes from faults, so no fault may map more than its own page.
  or_die(kernel(SYS_prctl, PR_SET_THP_DISABLE, 1), "turn huge pages off");
  trap_system_calls();
  start_scheduler();
}

}  // namespace abreast::guest
