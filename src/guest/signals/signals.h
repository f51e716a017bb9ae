// The server's signals. Its handlers, masks and queues are only recorded, in the image, and the
// real kernel knows nothing of them. A handler runs as its thread leaves the runtime: see
// delivery.h.
//
// The server never sees a signal from outside: see traps.cc.
#pragma once

#include "guest/threads/thread.h"

namespace abreast::guest {

// The kernel's struct sigaction, which differs from libc's.
struct SignalAction {
  void (*handler)(int, siginfo_t*, void*) = nullptr;
  unsigned long flags = 0;
  void (*restorer)() = nullptr;
  uint64_t mask = 0;

  bool is_default() const { return handler == nullptr; }
  bool has_handler() const { return reinterpret_cast<uintptr_t>(handler) > 1; }  // 1 is SIG_IGN
};

void start_signals();
// For a fork. A free entry of the table may have the part already.
void copy_signal_actions_to(SignalActions*& copy);

SignalAction& action_for(int signal);
bool is_ignored(int signal);

// To one thread of any process, or with null to any of this process's that will take it. Returns
// what SignalQueue::add() does.
const siginfo_t* send_signal(const siginfo_t& details, Thread* thread);
// The same for another process, which may have ended.
const siginfo_t* send_signal(const siginfo_t& details, Process& process);
// As kill() names them: one process, a group, or all others. Gives -ESRCH if there is none.
[[nodiscard]] long send_signal_by_id(const siginfo_t& details, pid_t id);
// To the running thread.
void raise_signal(int signal);

// Among those for the thread and those for the whole process.
std::optional<siginfo_t> take_signal(uint64_t wanted);
// Called when a signal has been queued for this_process() that nobody will handle.
inline void (*on_blocked_signal)() = nullptr;

void set_blocked_signals(uint64_t mask);
// Until the call in hand returns. Null changes nothing.
void block_signals_for_call(const uint64_t* mask);
bool is_on_alternate_stack(uintptr_t stack_pointer);

long sys_rt_sigaction(int signal, const SignalAction* action, SignalAction* previous);
long sys_rt_sigprocmask(int how, const uint64_t* mask, uint64_t* previous);
long sys_rt_sigpending(uint64_t* signals);
long sys_rt_sigsuspend(const uint64_t* mask);
long sys_rt_sigtimedwait(const uint64_t* wanted, siginfo_t* details, const timespec* timeout);
long sys_sigaltstack(uintptr_t stack_pointer, const stack_t* stack, stack_t* previous);
long sys_pause();
long sys_kill(pid_t process, int signal);
long sys_tkill(pid_t thread, int signal);
long sys_tgkill(pid_t process, pid_t thread, int signal);
long sys_rt_sigqueueinfo(pid_t process, int signal, const siginfo_t* details);
long sys_rt_tgsigqueueinfo(pid_t process, pid_t thread, int signal, const siginfo_t* details);

}  // namespace abreast::guest
