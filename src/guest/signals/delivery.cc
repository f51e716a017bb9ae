#include "guest/signals/delivery.h"

#include <utility>

#include "guest/core/kernel.h"
#include "guest/signals/signals.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

// A handler that jumps away never returns, so it is given the benefit of the doubt in the end.
constexpr int64_t kLongestCrashNs = kSecond;

int64_t crashing_until_ns = 0;

struct Delivery {
  SignalAction action;
  siginfo_t details;
  Frame* frame;
  uint64_t blocked_afterwards;
};

// Not inlined, so that the large context is on the handler's stack.
__attribute__((noinline)) void call_handler(void* argument) {
  auto& delivery = *static_cast<Delivery*>(argument);
  ucontext_t context{.uc_stack = running_thread->signals.alternate_stack};
  context.uc_mcontext.fpregs = &context.__fpregs_mem;
  context.uc_sigmask.__val[0] = delivery.blocked_afterwards;
  greg_t* registers = context.uc_mcontext.gregs;
  if (delivery.frame != nullptr) std::ranges::copy(delivery.frame->registers, registers);
  set_in_runtime(false);
  delivery.action.handler(delivery.details.si_signo, &delivery.details, &context);
  set_in_runtime(true);
  if (delivery.frame != nullptr) std::copy_n(registers, NGREG, delivery.frame->registers.begin());
  set_blocked_signals(context.uc_sigmask.__val[0]);
}

// Returns whether an interrupted call may be made again.
bool deliver(const siginfo_t& details, Frame* frame) {
  int signal = details.si_signo;
  if (is_ignored(signal)) return true;
  if (action_for(signal).is_default()) die_of_signal(signal);

  ThreadSignals& signals = running_thread->signals;
  Delivery delivery{action_for(signal), details, frame,
                    std::exchange(signals.blocked_after_call, {}).value_or(signals.blocked)};
  auto has = [&](unsigned long flag) { return (delivery.action.flags & flag) != 0; };
  auto here = reinterpret_cast<uintptr_t>(&delivery);
  uintptr_t stack = stack_for_handler(signal, here);
  if (has(SA_RESETHAND)) action_for(signal) = {};
  set_blocked_signals(signals.blocked | delivery.action.mask |
                      (has(SA_NODEFER) ? 0 : bit_of_signal(signal)));
  if (stack == here) {
    call_handler(&delivery);
  } else {
    abreast_run_on_stack(&delivery, call_handler, reinterpret_cast<void*>(stack));
  }
  return has(SA_RESTART);
}

}  // namespace

bool attend_before_leaving(Frame* frame) {
  bool restarts = true;
  while (true) {
    ThreadSignals& signals = running_thread->signals;
    if (machine().watchdog.wants_turn) preempt_running_thread();
    if (auto details = take_signal(~signals.blocked)) {
      restarts &= deliver(*details, frame);
    } else if (auto mask = std::exchange(signals.blocked_after_call, {})) {
      signals.blocked = *mask;
    } else {
      signals.need_attention = false;
      return restarts;
    }
  }
}

uintptr_t stack_for_handler(int signal, uintptr_t stack_pointer) {
  const stack_t& stack = running_thread->signals.alternate_stack;
  bool moves = (action_for(signal).flags & SA_ONSTACK) != 0 && stack.ss_size > 0 &&
               !is_on_alternate_stack(stack_pointer);
  return moves ? reinterpret_cast<uintptr_t>(stack.ss_sp) + stack.ss_size : stack_pointer;
}

void handle_fault(Frame& frame) {
  siginfo_t details{.si_signo = frame.signal, .si_code = frame.code};
  details.si_addr = frame.address;
  crashing_until_ns = after(kLongestCrashNs);
  deliver(details, &frame);
  crashing_until_ns = 0;
}

bool is_handling_fault() { return now_ns() < crashing_until_ns; }

void die_of_signal(int signal) {
  SignalAction by_default;
  uint64_t mask = bit_of_signal(signal);
  kernel(SYS_rt_sigaction, signal, &by_default, nullptr, sizeof mask);
  kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
  kernel(SYS_kill, kernel(SYS_getpid), signal);
  die("A fatal signal was ignored.");
}

}  // namespace abreast::guest
