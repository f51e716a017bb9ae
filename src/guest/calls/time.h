// Reading the clocks, and sleeping.
#pragma once

#include "guest/core/clock.h"

namespace abreast::guest {

// libc and others read clocks in the vDSO, with no system call to trap. If [begin, end) is the
// vDSO, this makes its functions jump to ours. Otherwise it turns every pointer there that leads to
// one of them, which is quicker.
void redirect_vdso(uintptr_t begin, uintptr_t end);

long sys_clock_gettime(clockid_t clock, timespec* reading);
long sys_clock_getres(clockid_t clock, timespec* resolution);
long sys_gettimeofday(timeval* reading, struct timezone* zone);
long sys_time(time_t* reading);
long sys_nanosleep(const timespec* duration, timespec* left);
long sys_clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* left);

}  // namespace abreast::guest
