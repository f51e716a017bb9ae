#include "guest/signals/signals.h"

#include "guest/core/identity.h"
#include "guest/core/process.h"
#include "guest/core/protection.h"
#include "guest/core/refusals.h"
#include "guest/core/slots.h"
#include "guest/core/window.h"
#include "guest/threads/inner_waits.h"
#include "guest/threads/interest.h"

namespace abreast::guest {

struct SignalActions {
  std::array<SignalAction, kLastSignal + 1> by_number;
};

namespace {

constexpr uint64_t kUncatchable = bit_of_signal(SIGKILL) | bit_of_signal(SIGSTOP);
// A timer's signal can't stop the guest either: see send_checked().
constexpr uint64_t kIgnoredByDefault = bit_of_signal(SIGCHLD) | bit_of_signal(SIGURG) |
                                       bit_of_signal(SIGWINCH) | bit_of_signal(SIGCONT) |
                                       bit_of_signal(SIGSTOP) | bit_of_signal(SIGTSTP) |
                                       bit_of_signal(SIGTTIN) | bit_of_signal(SIGTTOU);
constexpr size_t kMinAlternateStackBytes = 2048;

siginfo_t from_server(int signal, int code) {
  siginfo_t details{.si_signo = signal, .si_code = code};
  details.si_pid = this_process().id;
  details.si_uid = own_user();
  return details;
}

bool is_signal(int signal) { return signal >= 0 && signal <= kLastSignal; }

// To one of the process's threads, or with null to any.
long send_checked(Process& process, Thread* thread, const siginfo_t& details) {
  const int signal = details.si_signo;
  if (!is_signal(signal)) return -EINVAL;
  if (signal == 0 || process.state != Process::State::kAlive) return 0;
  const ActingAs receiver(process);
  bool stops = signal == SIGSTOP || signal == SIGTSTP || signal == SIGTTIN || signal == SIGTTOU;
  if (stops && action_for(signal).is_default()) {
    return refuse("kill", "a guest that stopped itself could never be continued", EPERM);
  }
  return send_signal(details, thread) != nullptr ? 0 : -EAGAIN;
}

// With one process, any other ID must be meant for a process of the machine's.
long refuse_stranger(pid_t id) {
  if (slots::are_several() && id != kManagersId) return -ESRCH;
  return refuse("kill", "a guest can signal only itself", EPERM);
}

long send_to_thread(std::optional<pid_t> process_id, pid_t thread_id, const siginfo_t& details) {
  const Process* process = process_id ? find_process(*process_id) : nullptr;
  if (process_id && process == nullptr) return refuse_stranger(*process_id);
  if (!is_signal(details.si_signo)) return -EINVAL;
  Thread* thread = find_thread(thread_id);
  if (thread == nullptr || (process != nullptr && thread->process != process)) return -ESRCH;
  return send_checked(*thread->process, thread, details);
}

siginfo_t with_number(siginfo_t details, int signal) {
  details.si_signo = signal;
  return details;
}

}  // namespace

void start_signals() { this_process().signal_actions = window::make_for_runtime<SignalActions>(); }

void copy_signal_actions_to(SignalActions*& copy) {
  if (copy == nullptr) copy = window::make_for_runtime<SignalActions>();
  *copy = *this_process().signal_actions;
}

SignalAction& action_for(int signal) { return this_process().signal_actions->by_number[signal]; }

bool is_ignored(int signal) {
  return action_for(signal).is_default() ? (bit_of_signal(signal) & kIgnoredByDefault) != 0
                                         : !action_for(signal).has_handler();
}

const siginfo_t* send_signal(const siginfo_t& details, Thread* thread) {
  const ActingAs receiver(thread != nullptr ? *thread->process : this_process());
  auto accepts = [&](const Thread& candidate) {
    return !candidate.is_doomed &&
           (candidate.signals.blocked & bit_of_signal(details.si_signo)) == 0;
  };
  const bool for_process = thread == nullptr;
  if (for_process) thread = this_process().threads->all.find(accepts);
  bool accepted = thread != nullptr && accepts(*thread);
  if (accepted && is_ignored(details.si_signo)) return &details;
  SignalQueue& queue =
      thread != nullptr ? thread->signals.pending : *this_process().pending_signals;
  const siginfo_t* queued = queue.add(details, for_process);
  if (queued == nullptr) return nullptr;
  if (accepted) {
    thread->signals.need_attention = true;
    wake_thread(*thread, Woken::kBySignal);
  } else {
    wake_interested(this_process().pending_signals, UINT32_MAX);
    if (on_blocked_signal != nullptr) on_blocked_signal();
  }
  return queued;
}

const siginfo_t* send_signal(const siginfo_t& details, Process& process) {
  if (process.state != Process::State::kAlive) return &details;
  const ActingAs receiver(process);
  return send_signal(details, nullptr);
}

long send_signal_by_id(const siginfo_t& details, pid_t id) {
  if (id > 0) {
    Process* process = find_process(id);
    return process != nullptr ? send_checked(*process, nullptr, details) : -ESRCH;
  }
  const Process& sender = this_process();
  const long group = id == 0 ? sender.group : -long{id};
  // The first process may take itself for a leader, as a service manager would have made it.
  const Process* leader = find_process(group);
  const bool is_first = leader != nullptr && leader->slot == 0;
  long result = -ESRCH;
  for_each_process([&](Process& each) {
    const bool is_meant =
        id == -1 ? &each != &sender : each.group == (is_first ? leader->group : group);
    if (!is_meant) return;
    const long own = send_checked(each, nullptr, details);
    if (result != 0) result = own;
  });
  return result;
}

void raise_signal(int signal) { send_signal(from_server(signal, SI_USER), running_thread); }

std::optional<siginfo_t> take_signal(uint64_t wanted) {
  auto details = running_thread->signals.pending.take(wanted);
  return details ? details : this_process().pending_signals->take(wanted);
}

void set_blocked_signals(uint64_t mask) {
  ThreadSignals& signals = running_thread->signals;
  signals.blocked = mask & ~kUncatchable;
  signals.need_attention = true;
  // What it was chosen for, but has yet to handle, goes to another thread, as on Linux.
  while (auto details = signals.pending.take_for_process(signals.blocked)) {
    send_signal(*details, nullptr);
  }
}

void block_signals_for_call(const uint64_t* mask) {
  if (mask == nullptr) return;
  running_thread->signals.blocked_after_call = running_thread->signals.blocked;
  set_blocked_signals(*mask);
}

bool is_on_alternate_stack(uintptr_t stack_pointer) {
  const stack_t stack = interrupted_thread().signals.handlers_stack();
  return stack_pointer - reinterpret_cast<uintptr_t>(stack.ss_sp) < stack.ss_size;
}

long sys_rt_sigaction(int signal, const SignalAction* action, SignalAction* previous) {
  if (signal < 1 || signal > kLastSignal) return -EINVAL;
  if (action != nullptr && (bit_of_signal(signal) & kUncatchable) != 0) return -EINVAL;
  SignalAction before = action_for(signal);
  if (action != nullptr) action_for(signal) = *action;
  if (previous != nullptr) *previous = before;
  if (action == nullptr || !is_ignored(signal)) return 0;
  this_process().pending_signals->discard(bit_of_signal(signal));
  this_process().threads->all.visit_while([&](Thread& thread) {
    thread.signals.pending.discard(bit_of_signal(signal));
    return true;
  });
  return 0;
}

long sys_rt_sigprocmask(int how, const uint64_t* mask, uint64_t* previous) {
  uint64_t before = running_thread->signals.blocked;
  if (mask != nullptr) {
    if (how != SIG_BLOCK && how != SIG_UNBLOCK && how != SIG_SETMASK) {
      return is_readable(mask) ? -EINVAL : -EFAULT;  // which is how Abseil tests a pointer
    }
    set_blocked_signals(how == SIG_BLOCK     ? before | *mask
                        : how == SIG_UNBLOCK ? before & ~*mask
                                             : *mask);
  }
  if (previous != nullptr) *previous = before;
  return 0;
}

long sys_rt_sigpending(uint64_t* signals) {
  spend(Effort::kGlance);
  *signals = running_thread->signals.waiting() & running_thread->signals.blocked;
  return 0;
}

long sys_rt_sigsuspend(const uint64_t* mask) {
  block_signals_for_call(mask);
  return sys_pause();
}

long sys_rt_sigtimedwait(const uint64_t* wanted, siginfo_t* details, const timespec* timeout) {
  if (timeout != nullptr && !is_valid(*timeout)) return -EINVAL;
  int64_t deadline_ns = deadline_of(timeout);
  if (now_ns() >= deadline_ns) spend(Effort::kFruitless);
  for (Woken woken = Woken::kByEvent;;) {
    if (auto taken = take_signal(*wanted & ~kUncatchable)) {
      if (details != nullptr) *details = *taken;
      return taken->si_signo;
    }
    if (woken == Woken::kBySignal) return -EINTR;
    if (now_ns() >= deadline_ns) return -EAGAIN;
    Interest interest;
    interest.start(this_process().pending_signals, UINT32_MAX);
    const inner_waits::OutsideWait outside;
    woken = suspend_until(deadline_ns);
  }
}

long sys_sigaltstack(uintptr_t stack_pointer, const stack_t* stack, stack_t* previous) {
  stack_t& current = running_thread->signals.alternate_stack;
  stack_t before = current;
  if (is_on_alternate_stack(stack_pointer)) before.ss_flags = SS_ONSTACK;
  if (stack != nullptr) {
    bool disables = (stack->ss_flags & SS_DISABLE) != 0;
    if (before.ss_flags == SS_ONSTACK) return -EPERM;
    if ((stack->ss_flags & ~(SS_DISABLE | SS_ONSTACK)) != 0) {
      return refuse("sigaltstack", "SS_AUTODISARM is not supported", EINVAL);
    }
    if (!disables && stack->ss_size < kMinAlternateStackBytes) return -ENOMEM;
    current = disables ? stack_t{.ss_flags = SS_DISABLE} : stack_t{stack->ss_sp, 0, stack->ss_size};
  }
  if (previous != nullptr) *previous = before;
  return 0;
}

long sys_pause() {
  const inner_waits::OutsideWait outside;
  suspend_until(kNever);
  return -EINTR;
}

long sys_kill(pid_t process, int signal) {
  const long result = send_signal_by_id(from_server(signal, SI_USER), process);
  return result == -ESRCH ? refuse_stranger(process) : result;
}

long sys_tkill(pid_t thread, int signal) {
  return send_to_thread(std::nullopt, thread, from_server(signal, SI_TKILL));
}

long sys_tgkill(pid_t process, pid_t thread, int signal) {
  return send_to_thread(process, thread, from_server(signal, SI_TKILL));
}

long sys_rt_sigqueueinfo(pid_t process, int signal, const siginfo_t* details) {
  Process* receiver = find_process(process);
  if (receiver == nullptr) return refuse_stranger(process);
  return send_checked(*receiver, nullptr, with_number(*details, signal));
}

long sys_rt_tgsigqueueinfo(pid_t process, pid_t thread, int signal, const siginfo_t* details) {
  return send_to_thread(process, thread, with_number(*details, signal));
}

}  // namespace abreast::guest
