#include "guest/signals/traps.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <cstring>

#include "guest/core/allowance.h"
#include "guest/core/kernel.h"
#include "guest/core/patching.h"
#include "guest/core/processor.h"
#include "guest/signals/delivery.h"
#include "guest/signals/signals.h"
#include "guest/threads/phase.h"
#include "guest/threads/turns.h"
#include "guest/threads/watchdog.h"

extern "C" {
// Hidden, or a handler would look these up in the global offset table, which is in the image.
[[gnu::visibility("hidden")]] extern const char abreast_untrapped_begin[];
[[gnu::visibility("hidden")]] extern const char abreast_untrapped_end[];
void abreast_return_from_signal();
}

namespace abreast::guest {
namespace {

constexpr unsigned long kHasRestorer = 0x04000000;  // SA_RESTORER
constexpr int kFromUserDispatch = 2;                // SYS_USER_DISPATCH

FaultResolvers resolve;

greg_t* registers_of(void* context) { return static_cast<ucontext_t*>(context)->uc_mcontext.gregs; }

void divert(void* context, Frame frame) {
  greg_t* registers = registers_of(context);
  std::copy_n(registers, NGREG, frame.registers.begin());
  uintptr_t stack = registers[REG_RSP];
  // A fatal fault, which comes here if the guest outlasts its server, may have left no room on that
  // stack.
  if (frame.cause == Frame::Cause::kFault && !is_fatal(frame.signal)) {
    stack = stack_for_handler(frame.signal, stack);
  } else if (!interrupted_thread().is_on_call_stack(
                 stack)) {  // as it is when one of our checks fails
    stack = interrupted_thread().call_stack_top();
  }
  registers[REG_RSP] = registers[REG_RBP] = reinterpret_cast<greg_t>(frame.push_below(stack));
  registers[REG_RIP] = reinterpret_cast<greg_t>(abreast_enter_with_frame);
  set_in_runtime(true);
}

// A stray signal is one that another process has sent. It reaches a single twin, at a moment that
// twins can't agree on, so the server never sees it. Nor may it end the guest, since whatever sent
// it, such as a log's rotation, may be doing the same on the other machine.
//
// The guest may be parked, with its image half replaced, so this touches neither that nor libc.
void drop_stray_signal(int signal, siginfo_t* details, void*) {
  pid_t sender = details->si_code <= 0 ? details->si_pid : 0;
  // The kernel raises SIGPIPE in the guest's own name, when nothing reads its output any more.
  if (sender == kernel(SYS_getpid)) return;
  control().stray_signals.senders[signal - 1] = sender;
  control().stray_signals.dropped |= bit_of_signal(signal);
}

// The processor leaves a call's return address in RCX. A call that has been served returns without
// it, so only one that has yet to be served looks like this.
bool is_at_unserved_call(const greg_t* registers) {
  constexpr std::array<uint8_t, 2> kSyscall = {0x0f, 0x05};
  const auto* next = reinterpret_cast<const char*>(registers[REG_RIP]);
  bool own = next >= abreast_untrapped_begin && next <= abreast_untrapped_end;
  return !own && registers[REG_RCX] == registers[REG_RIP] &&
         std::memcmp(next - kSyscall.size(), kSyscall.data(), kSyscall.size()) == 0;
}

// The kernel keeps one SIGSYS for a thread, so a stray one may have taken the place of a call's.
void on_trapped_call(int signal, siginfo_t* details, void* context) {
  if (details->si_code != kFromUserDispatch) {
    drop_stray_signal(signal, details, context);
    if (!is_at_unserved_call(registers_of(context))) return;
  }
  registers_of(context)[REG_RCX] = 0;
  machine().has_called_libc |= machine().in_runtime;
  divert(context, {.cause = Frame::Cause::kCall});
}

void enter_runtime_if_possible(void* context) {
  // A frame's last few instructions are still on the call stack. The next signal will do.
  bool inside =
      machine().in_runtime || interrupted_thread().is_on_call_stack(registers_of(context)[REG_RSP]);
  bool stepping = (registers_of(context)[REG_EFL] & kTrapFlag) != 0;
  if (!inside && !stepping) divert(context, {});
}

void on_tick(int signal, siginfo_t* details, void* context) {
  if (details->si_code == SI_USER && cores::is_interrupt(details->si_pid)) {
    machine().was_interrupted = true;
    return enter_runtime_if_possible(context);
  }
  Machine::Watchdog& state = machine().watchdog;
  if (details->si_code != SI_TIMER) return drop_stray_signal(signal, details, context);
  // A parked guest uses processor time too, and patience_ticks() would touch its image.
  if (machine().parked || machine().is_asleep) return;
  state.ticks = state.ticks + 1;
  // No logged batch was preempted, so only a replay that has gone astray needs to be.
  constexpr uint32_t kSlowestReplay = 100;  // times the logged run's time
  if (state.ticks / (chance::is_replay() ? kSlowestReplay : 1) < patience_ticks()) return;
  state.wants_turn = true;
  enter_runtime_if_possible(context);
}

void on_allowance_timer(int signal, siginfo_t* details, void* context) {
  details->si_code == SI_TIMER ? allowance::look() : drop_stray_signal(signal, details, context);
}

bool a_core_is_stopped() {
  siginfo_t stopped{};
  kernel(SYS_waitid, P_ALL, 0, &stopped, WSTOPPED | WNOHANG | WNOWAIT, nullptr);
  return stopped.si_pid != 0;
}

// The guest stops with any of its cores or vessels, as a process does with any of its threads.
// Otherwise it would seem well until a thread was lent to that core for good. It also ends with
// any, and in the same way. A stray signal may have taken the place of the kernel's.
void on_child(int signal, siginfo_t* details, void* context) {
  while ((control().has_stopped_core = a_core_is_stopped())) pause_briefly();
  siginfo_t ended{};
  kernel(SYS_waitid, P_ALL, 0, &ended, WEXITED | WNOHANG, nullptr);
  if (ended.si_pid != 0 && ended.si_code == CLD_EXITED) kernel(SYS_exit_group, ended.si_status);
  if (ended.si_pid != 0) die_of_signal(ended.si_status);
  if (details->si_code <= 0) drop_stray_signal(signal, details, context);
}

bool leaves_handler_no_stack(int signal, const siginfo_t& details, const greg_t* registers) {
  constexpr uintptr_t kReachBelow = 128;  // the red zone
  const auto stack = static_cast<uintptr_t>(registers[REG_RSP]);
  const uintptr_t height = reinterpret_cast<uintptr_t>(details.si_addr) - (stack - kReachBelow);
  return signal == SIGSEGV && height < kPageBytes && stack_for_handler(signal, stack) == stack;
}

void on_fault(int signal, siginfo_t* details, void* context) {
  // Only the kernel can give a positive code.
  if (details->si_code <= 0) return drop_stray_signal(signal, details, context);
  if (chance::give_back_kernels_times(reinterpret_cast<uintptr_t>(details->si_addr))) return;
  if (abandon_local_call(registers_of(context))) return;
  if (machine().core == 0 &&
      resolve.any(*details, static_cast<ucontext_t*>(context)->uc_mcontext)) {
    return;
  }
  if (details->si_code == SI_KERNEL &&
      (emulate_cpuid(static_cast<ucontext_t*>(context)->uc_mcontext) ||
       chance::emulate(static_cast<ucontext_t*>(context)->uc_mcontext))) {
    return;
  }
  greg_t* registers = registers_of(context);
  if (signal == SIGSEGV && details->si_code == SEGV_ACCERR &&
      (registers[REG_ERR] & kWasWrite) != 0 && resolve.has_use_for_stores()) {
    if (machine().core == 0 && resolve.store(reinterpret_cast<uintptr_t>(details->si_addr))) return;
    if (machine().core != 0 && !machine().in_runtime) {
      return divert(context, {.cause = Frame::Cause::kStore,
                              .signal = signal,
                              .code = details->si_code,
                              .address = details->si_addr});
    }
  }
  const bool of_data = (signal == SIGSEGV || signal == SIGBUS) &&
                       reinterpret_cast<greg_t>(details->si_addr) != registers[REG_RIP];
  if (machine().in_runtime && machine().core == 0 && of_data && abandon_call(registers)) return;
  if (machine().in_runtime || (is_fatal(signal) && !outlasts_process())) die_of_signal(signal);
  // Linux too kills a process whose handler has no stack.
  if (outlasts_process() && leaves_handler_no_stack(signal, *details, registers)) signal = SIGKILL;
  divert(context, {.cause = Frame::Cause::kFault,
                   .signal = signal,
                   .code = details->si_code,
                   .address = details->si_addr});
}

using Handler = void(int, siginfo_t*, void*);

template <Handler handler>
void outside_patches(int signal, siginfo_t* details, void* context) {
  if (patching::hide_from(*details, registers_of(context))) handler(signal, details, context);
}

template <Handler handler>
void catch_signal(int signal) {
  // A fault in one of these handlers means that the stack has no room for a frame, and is fatal.
  // No handler interrupts another, so a burst of stray signals can't overflow the signal stack.
  SignalAction action{.handler = outside_patches<handler>,
                      .flags = SA_SIGINFO | SA_ONSTACK | SA_RESTART | kHasRestorer,
                      .restorer = abreast_return_from_signal,
                      .mask = UINT64_MAX};
  or_die(kernel(SYS_rt_sigaction, signal, &action, nullptr, sizeof action.mask), "catch a signal");
}

}  // namespace

Frame* serve_store(Frame& frame) {
  if (resolve.store(reinterpret_cast<uintptr_t>(frame.address))) {
    frame.cause = Frame::Cause::kNone;
    return leave_frame(frame, 0);
  }
  if (is_fatal(frame.signal) && !outlasts_process()) die_of_signal(frame.signal);
  frame.cause = Frame::Cause::kFault;
  return frame.push_below(stack_for_handler(frame.signal, frame.registers[REG_RSP]));
}

void set_traps(const FaultResolvers& resolvers) {
  resolve = resolvers;
  stack_t stack{.ss_sp = machine().signal_stack.data(), .ss_size = machine().signal_stack.size()};
  or_die(kernel(SYS_sigaltstack, &stack, nullptr), "set a signal stack");
  for (int signal = 1; signal <= kLastSignal; ++signal) {
    bool for_the_kernel = signal == SIGKILL || signal == SIGSTOP || signal == SIGCONT;
    if (!for_the_kernel) catch_signal<drop_stray_signal>(signal);
  }
  catch_signal<on_trapped_call>(SIGSYS);
  catch_signal<on_tick>(watchdog::kSignal);
  catch_signal<on_allowance_timer>(allowance::kSignal);
  catch_signal<on_child>(SIGCHLD);
  for (int signal : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP}) catch_signal<on_fault>(signal);
  uint64_t none = 0;  // the guest was launched with all of them blocked
  or_die(kernel(SYS_rt_sigprocmask, SIG_SETMASK, &none, nullptr, sizeof none), "unblock signals");
  mask_processor();
}

void trap_system_calls() {
  or_die(kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON,
                abreast_untrapped_begin, abreast_untrapped_end - abreast_untrapped_begin, nullptr),
         "trap system calls (Linux 5.11 or later is needed)");
}

}  // namespace abreast::guest
