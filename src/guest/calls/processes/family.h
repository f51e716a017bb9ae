// What ties processes together: a child's end and its parent's wait, groups and sessions.
#pragma once

#include <sys/resource.h>
#include <sys/wait.h>

namespace abreast::guest {

// See take_process_apart in threads/thread.h.
void end_this_process();

// As wait4() and waitid(), for real children. Processor time is not counted.
[[nodiscard]] long wait_for_status(pid_t which, int* status, int options, rusage* usage);
[[nodiscard]] long wait_for_details(idtype_t kind, pid_t which, siginfo_t* details, int options);

long sys_getppid();
// The first process is in its manager's group and session, until it asks for its own.
long sys_getpgrp();
long sys_getpgid(pid_t process);
long sys_setpgid(pid_t process, pid_t group);
long sys_getsid(pid_t process);
long sys_setsid();

}  // namespace abreast::guest
