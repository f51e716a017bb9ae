// Reading the clocks, and sleeping.
#pragma once

#include "guest/core/clock.h"

namespace abreast::guest {

// libc reads clocks through pointers into the vDSO, with no system call to trap. This turns every
// such pointer in [begin, end) towards our own clocks.
void redirect_vdso_pointers(uintptr_t begin, uintptr_t end);

long sys_clock_gettime(clockid_t clock, timespec* reading);
long sys_clock_getres(clockid_t clock, timespec* resolution);
long sys_gettimeofday(timeval* reading, struct timezone* zone);
long sys_time(time_t* reading);
long sys_nanosleep(const timespec* duration, timespec* left);
long sys_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left);

}  // namespace abreast::guest
