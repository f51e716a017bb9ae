#include "guest/signals/delivery.h"

#include <bit>
#include <utility>

#include "guest/core/kernel.h"
#include "guest/core/window.h"
#include "guest/signals/signals.h"
#include "guest/threads/phase.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

// A handler that jumps away never returns, so it is given the benefit of the doubt in the end.
constexpr int64_t kLongestCrashNs = kSecond;
constexpr int kSyscallInstructionBytes = 2;
constexpr uint32_t kVectorControlBits = 0xffff;

struct Delivery {
  SignalAction action;
  siginfo_t details;
  Frame* frame;
  uint64_t blocked_afterwards;
};

_libc_fpstate current_floating_point() {
  alignas(16) _libc_fpstate state{};
  __builtin_ia32_fxsave64(&state);
  return state;
}

// As on Linux, a handler doesn't inherit the rounding or the exceptions of what it interrupts.
void start_floating_point_afresh() {
  constexpr uint32_t kUsualVectorControl = 0x1f80;
  asm volatile("fninit");
  __builtin_ia32_ldmxcsr(kUsualVectorControl);
}

// Not inlined, so that the large context is on the handler's stack.
__attribute__((noinline)) void call_handler(Delivery& delivery) {
  ucontext_t context{.uc_stack = running_thread->signals.alternate_stack};
  context.uc_mcontext.fpregs = &context.__fpregs_mem;
  context.uc_sigmask.__val[0] = delivery.blocked_afterwards;
  greg_t* registers = context.uc_mcontext.gregs;
  if (delivery.frame != nullptr) {
    std::ranges::copy(delivery.frame->registers, registers);
    context.__fpregs_mem = delivery.frame->floating_point();
  } else {
    context.__fpregs_mem = current_floating_point();
  }
  start_floating_point_afresh();
  leave_runtime();
  delivery.action.handler(delivery.details.si_signo, &delivery.details, &context);
  enter_runtime();
  context.__fpregs_mem.mxcsr &= kVectorControlBits;  // any other would fault
  if (delivery.frame != nullptr) {
    std::copy_n(registers, NGREG, delivery.frame->registers.begin());
    delivery.frame->set_floating_point(context.__fpregs_mem);
  } else {
    // The server has called a function, across which only these two last.
    __builtin_ia32_ldmxcsr(context.__fpregs_mem.mxcsr);
    asm volatile("fldcw %0" : : "m"(context.__fpregs_mem.cwd));
  }
  set_blocked_signals(context.uc_sigmask.__val[0]);
}

bool restarts_calls(int signal) {
  return is_ignored(signal) || (action_for(signal).flags & SA_RESTART) != 0;
}

void deliver(const siginfo_t& details, Frame* frame) {
  int signal = details.si_signo;
  if (is_ignored(signal)) return;
  if (action_for(signal).is_default()) end_by(signal);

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
    call_handler(delivery);
  } else {
    run_on_stack(stack, [&] { call_handler(delivery); });
  }
}

void handle_fault(Frame& frame) {
  // SIGKILL says that there is no stack for a handler.
  if (is_fatal(frame.signal)) end_by(frame.signal == SIGKILL ? SIGSEGV : frame.signal);
  siginfo_t details{.si_signo = frame.signal, .si_code = frame.code};
  details.si_addr = frame.address;
  const auto page = reinterpret_cast<uintptr_t>(frame.address) / kPageBytes * kPageBytes;
  if (frame.signal == SIGSEGV && frame.code == SEGV_ACCERR && window::is_free(page, kPageBytes))
    details.si_code = SEGV_MAPERR;
  suspect_crash_until(after(kLongestCrashNs));
  deliver(details, &frame);
  suspect_crash_until(0);
}

// Gives up the turn if that is wanted. Returns the signal to be handled next, or 0.
int next_signal() {
  if (machine().watchdog.wants_turn) preempt_running_thread();
  ThreadSignals& signals = running_thread->signals;
  if (signals.due() == 0) {
    signals.blocked = std::exchange(signals.blocked_after_call, {}).value_or(signals.blocked);
  }
  uint64_t due = signals.due();
  if ((due & bit_of_signal(SIGKILL)) != 0) end_by(SIGKILL);
  signals.need_attention = due != 0;
  return due == 0 ? 0 : std::countr_zero(due) + 1;
}

// As in Linux, a handler sees the call as finished, or as not yet made.
void finish_call(Frame& frame, long result, int signal) {
  if (result != -ERESTART) {
    frame.registers[REG_RAX] = result;
  } else if (signal == 0 || restarts_calls(signal)) {
    frame.registers[REG_RIP] -= kSyscallInstructionBytes;
  } else {
    frame.registers[REG_RAX] = -EINTR;
  }
}

}  // namespace

bool attend_before_leaving(Frame* frame) {
  bool restarts = true;
  while (int signal = next_signal()) {
    restarts &= restarts_calls(signal);
    if (auto details = take_signal(bit_of_signal(signal))) deliver(*details, frame);
  }
  return restarts;
}

Frame* leave_frame(Frame& frame, long result) {
  if (frame.cause == Frame::Cause::kFault || frame.cause == Frame::Cause::kSignal) {
    if (frame.cause == Frame::Cause::kFault) handle_fault(frame);
    attend_before_leaving(&frame);
  } else {
    int signal = needs_attention() ? next_signal() : 0;
    if (frame.cause == Frame::Cause::kCall) finish_call(frame, result, signal);
    if (signal != 0) {
      frame.cause = Frame::Cause::kSignal;
      return frame.push_below(stack_for_handler(signal, frame.registers[REG_RSP]));
    }
  }
  leave_runtime(&frame);
  return &frame;
}

uintptr_t stack_for_handler(int signal, uintptr_t stack_pointer) {
  const stack_t stack = interrupted_thread().signals.handlers_stack();
  bool moves = (action_for(signal).flags & SA_ONSTACK) != 0 && stack.ss_size > 0 &&
               !is_on_alternate_stack(stack_pointer);
  return moves ? reinterpret_cast<uintptr_t>(stack.ss_sp) + stack.ss_size : stack_pointer;
}

bool is_fatal(int fault) {
  return !action_for(fault).has_handler() ||
         (interrupted_thread().signals.blocked & bit_of_signal(fault)) != 0;
}

void end_by(int signal) {
  // Or signals for the process could end with a thread that its execve is ending.
  if (running_thread->is_doomed) set_blocked_signals(UINT64_MAX);
  end_process_by_signal(signal);
  end_server_by_signal(signal);
  die_of_signal(signal);
}

void die_of_signal(int signal) {
  SignalAction by_default;
  uint64_t mask = bit_of_signal(signal);
  kernel(SYS_rt_sigaction, signal, &by_default, nullptr, sizeof mask);
  kernel(SYS_rt_sigprocmask, SIG_UNBLOCK, &mask, nullptr, sizeof mask);
  kernel(SYS_kill, kernel(SYS_getpid), signal);
  die("A fatal signal was ignored.");
}

}  // namespace abreast::guest
