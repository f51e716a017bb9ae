// The calls that start a process or wait for one. If guest.max_processes allows that, processes/
// does the work.
//
// Otherwise they are refused. Some servers try again at once after a fork that fails, and back off
// only after a child that does. Redis is one, and makes a file for each try. So a try that follows
// another in that way is given a child that was killed before it ran, as Linux may do.
#pragma once

#include <sys/resource.h>
#include <sys/wait.h>

#include "guest/calls/processes/fork.h"

namespace abreast::guest {

// For any clone() but a thread's. A refusal names `call`, whatever is returned.
long serve_fork(const char* call, const Frame& caller, const CloneRequest& request);

long sys_wait4(pid_t process, int* status, int options, rusage* usage);
long sys_waitid(idtype_t kind, pid_t process, siginfo_t* details, int options);

}  // namespace abreast::guest
