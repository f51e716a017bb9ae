#include "guest/calls/signals.h"

#include <ucontext.h>

#include <bit>
#include <utility>

#include "guest/calls/process.h"
#include "guest/core/kernel.h"

namespace abreast::guest {
namespace {

constexpr int kLastSignal = 64;

constexpr uint64_t bit_of(int signal) { return uint64_t{1} << (signal - 1); }
constexpr uint64_t kUncatchable = bit_of(SIGKILL) | bit_of(SIGSTOP);

std::array<SignalAction, kLastSignal + 1> actions;
uint64_t blocked = 0;
uint64_t pending = 0;
stack_t alternate_stack = {.ss_flags = SS_DISABLE};

void deliver(int signal) {
  SignalAction action = actions[signal];
  auto disposition = reinterpret_cast<uintptr_t>(action.handler);
  if (disposition == reinterpret_cast<uintptr_t>(SIG_IGN)) return;
  if (disposition == reinterpret_cast<uintptr_t>(SIG_DFL)) {
    kernel(SYS_kill, kernel(SYS_getpid), signal);
    return;
  }
  if ((action.flags & SA_RESETHAND) != 0) actions[signal] = {};
  uint64_t also_blocked = action.mask | ((action.flags & SA_NODEFER) != 0 ? 0 : bit_of(signal));
  uint64_t blocked_before = std::exchange(blocked, blocked | also_blocked);
  siginfo_t details{};
  details.si_signo = signal;
  details.si_pid = kProcessId;
  ucontext_t context{};
  action.handler(signal, &details, &context);
  blocked = blocked_before;
}

void deliver_pending() {
  while (uint64_t deliverable = pending & (~blocked | kUncatchable)) {
    int signal = std::countr_zero(deliverable) + 1;
    pending &= ~bit_of(signal);
    deliver(signal);
  }
}

}  // namespace

long raise_signal(int signal) {
  if (signal < 0 || signal > kLastSignal) return -EINVAL;
  if (signal != 0) pending |= bit_of(signal);
  deliver_pending();
  return 0;
}

long sys_rt_sigaction(int signal, const SignalAction* action, SignalAction* previous) {
  if (signal < 1 || signal > kLastSignal) return -EINVAL;
  if (action != nullptr && (bit_of(signal) & kUncatchable) != 0) return -EINVAL;
  SignalAction before = actions[signal];
  if (action != nullptr) actions[signal] = *action;
  if (previous != nullptr) *previous = before;
  return 0;
}

long sys_rt_sigprocmask(int how, const uint64_t* mask, uint64_t* previous) {
  uint64_t before = blocked;
  if (mask != nullptr) {
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) return -EINVAL;
    blocked = how == SIG_BLOCK ? blocked | *mask : how == SIG_UNBLOCK ? blocked & ~*mask : *mask;
  }
  if (previous != nullptr) *previous = before;
  deliver_pending();
  return 0;
}

long sys_rt_sigpending(uint64_t* signals) {
  *signals = pending;
  return 0;
}

long sys_sigaltstack(const stack_t* stack, stack_t* previous) {
  stack_t before = alternate_stack;
  if (stack != nullptr) alternate_stack = *stack;
  if (previous != nullptr) *previous = before;
  return 0;
}

long sys_kill(pid_t process, int signal) {
  if (process == kProcessId || process == 0) return raise_signal(signal);
  return refuse("kill", "a guest can signal only itself", EPERM);
}

long sys_tgkill(pid_t process, pid_t, int signal) { return sys_kill(process, signal); }

}  // namespace abreast::guest
