// The server's signal handlers and mask are only recorded, in the image. A handler runs when the
// server raises the signal itself. A signal from outside has its default effect on the process.
#pragma once

#include <csignal>
#include <cstdint>

namespace abreast::guest {

// The kernel's struct sigaction, which differs from libc's.
struct SignalAction {
  void (*handler)(int, siginfo_t*, void*) = nullptr;
  unsigned long flags = 0;
  void (*restorer)() = nullptr;
  uint64_t mask = 0;
};

// May run the server's handler, and with it any call, before it returns.
long raise_signal(int signal);

long sys_rt_sigaction(int signal, const SignalAction* action, SignalAction* previous);
long sys_rt_sigprocmask(int how, const uint64_t* mask, uint64_t* previous);
long sys_rt_sigpending(uint64_t* signals);
long sys_sigaltstack(const stack_t* stack, stack_t* previous);
long sys_kill(pid_t process, int signal);
long sys_tgkill(pid_t process, pid_t thread, int signal);

}  // namespace abreast::guest
