// getpid(), which after a revival is what makes generators reseed: see change_process_ids().
//
// Processes also know each other and their files by that number, as PostgreSQL does its lock file.
// So in a server that has forked, a program's own code keeps its number, unless a generator is
// linked into it. journal/only-generators-see-a-new-process-id.md
#pragma once

#include "guest/core/frame.h"

namespace abreast::guest {

long sys_getpid(const Frame& caller);
// For execve.
void forget_programs_generator();

}  // namespace abreast::guest
