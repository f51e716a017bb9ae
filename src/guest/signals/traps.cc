#include "guest/signals/traps.h"

#include <sys/prctl.h>

#include "guest/core/kernel.h"
#include "guest/core/processor.h"
#include "guest/signals/delivery.h"
#include "guest/signals/signals.h"
#include "guest/threads/turns.h"
#include "guest/threads/watchdog.h"

extern "C" {
extern const char abreast_untrapped_begin[];
extern const char abreast_untrapped_end[];
void abreast_return_from_signal();
}

namespace abreast::guest {
namespace {

constexpr unsigned long kHasRestorer = 0x04000000;  // SA_RESTORER
constexpr int kFromUserDispatch = 2;                // SYS_USER_DISPATCH

greg_t* registers_of(void* context) { return static_cast<ucontext_t*>(context)->uc_mcontext.gregs; }

void divert(void* context, Frame frame) {
  greg_t* registers = registers_of(context);
  std::copy_n(registers, NGREG, frame.registers.begin());
  uintptr_t stack = registers[REG_RSP];
  if (frame.cause == Frame::Cause::kFault) {
    stack = stack_for_handler(frame.signal, stack);
  } else if (!running_thread->is_on_call_stack(stack)) {  // as it is when one of our checks fails
    stack = running_thread->call_stack_top();
  }
  registers[REG_RSP] = registers[REG_RBP] = reinterpret_cast<greg_t>(frame.push_below(stack));
  registers[REG_RIP] = reinterpret_cast<greg_t>(abreast_enter_with_frame);
  set_in_runtime(true);
}

void on_trapped_call(int, siginfo_t* details, void* context) {
  if (details->si_code == kFromUserDispatch) divert(context, {.cause = Frame::Cause::kCall});
}

void on_tick(int, siginfo_t* details, void* context) {
  Machine::Watchdog& state = machine().watchdog;
  if (details->si_code != SI_TIMER) return;
  state.ticks = state.ticks + 1;
  if (state.ticks < patience_ticks()) return;
  state.wants_turn = true;
  // A frame's last few instructions are still on the call stack. The next tick will do.
  bool inside =
      machine().in_runtime || running_thread->is_on_call_stack(registers_of(context)[REG_RSP]);
  if (!inside) divert(context, {});
}

void on_fault(int signal, siginfo_t* details, void* context) {
  if (details->si_code == SI_KERNEL &&
      emulate_cpuid(static_cast<ucontext_t*>(context)->uc_mcontext)) {
    return;
  }
  bool from_outside = details->si_code <= 0;
  if (from_outside || machine().in_runtime || !action_for(signal).has_handler() ||
      (running_thread->signals.blocked & bit_of_signal(signal)) != 0) {
    die_of_signal(signal);
  }
  divert(context, {.cause = Frame::Cause::kFault,
                   .signal = signal,
                   .code = details->si_code,
                   .address = details->si_addr});
}

void catch_signal(int signal, void (*handler)(int, siginfo_t*, void*)) {
  // A fault in one of these handlers means that the stack has no room for a frame, and is fatal.
  SignalAction action{.handler = handler,
                      .flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | kHasRestorer,
                      .restorer = abreast_return_from_signal,
                      .mask = bit_of_signal(watchdog::kSignal) | bit_of_signal(SIGSEGV)};
  or_die(kernel(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask), "catch a signal");
}

}  // namespace

void set_traps() {
  stack_t stack{.ss_sp = machine().signal_stack.data(), .ss_size = machine().signal_stack.size()};
  or_die(kernel(SYS_sigaltstack, &stack, nullptr), "set a signal stack");
  catch_signal(SIGSYS, on_trapped_call);
  catch_signal(watchdog::kSignal, on_tick);
  for (int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP}) catch_signal(signal, on_fault);
  // Whatever reads the guest's output may go away, and what the server says then is only lost.
  catch_signal(SIGPIPE, [](int, siginfo_t*, void*) {});
  mask_processor();
  or_die(kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON,
                abreast_untrapped_begin, abreast_untrapped_end - abreast_untrapped_begin, nullptr),
         "trap system calls (Linux 5.11 or later is needed)");
}

}  // namespace abreast::guest
