// The kernel's timers that the runtime itself uses.
#pragma once

#include <csignal>

#include "guest/core/kernel.h"

namespace abreast::guest {

// Its signal goes to the process's one thread. One that waited for the process would swallow any
// of the same number that another process sent.
inline void create_own_timer(clockid_t clock, int signal, int& timer) {
  sigevent event{.sigev_signo = signal, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = static_cast<pid_t>(kernel(SYS_getpid));
  or_die(kernel(SYS_timer_create, clock, &event, &timer), "create a timer");
}

}  // namespace abreast::guest
