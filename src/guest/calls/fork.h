// A guest can't start another process. Some servers try again at once after a fork that fails, and
// back off only after a child that does. Redis is one, and makes a file for each try. So a try that
// follows another in that way is given a child that was killed before it ran, as Linux may do.
#pragma once

#include <sys/resource.h>
#include <sys/wait.h>

#include "guest/core/frame.h"

namespace abreast::guest {

// For a call that would copy the process. It is named as refused, whatever it returns.
long refuse_fork(const Frame& caller);

long sys_wait4(pid_t process, int* status, int options, rusage* usage);
long sys_waitid(idtype_t kind, pid_t process, siginfo_t* details, int options);

}  // namespace abreast::guest
