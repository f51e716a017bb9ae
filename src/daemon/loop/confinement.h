// Keeps a flaw in the code that parses strangers' frames from leading to root.
// journal/bugs/743-the-parser-of-frames-could-become-root.md
#pragma once

#include "io/launch/user.h"

namespace abreast::daemon {

// Gives up CAP_SYS_ADMIN and CAP_PERFMON, lets CAP_SYS_PTRACE reach only what this process starts
// from now on, and lets CAP_SETUID and CAP_SETGID lead only to `guest`. It does nothing for root,
// or for a process that an exec could give more. Call it while there is only one thread.
void confine_replica(launch::User guest);
// Likewise gives up all but CAP_DAC_READ_SEARCH, by which it reads root's copy of the link's key.
void confine_keeper();

}  // namespace abreast::daemon
