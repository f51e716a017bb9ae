// The guest's time: the stamp of the batch in hand, which is the same in both twins.
#pragma once

#include <sys/time.h>

#include <cstdint>
#include <ctime>

namespace abreast::guest {

// Times are in nanoseconds since 1970, like the stamps, unless they are named otherwise.
inline constexpr int64_t kNever = INT64_MAX;
inline constexpr int64_t kMillisecond = 1'000'000;
inline constexpr int64_t kSecond = 1'000'000'000;

int64_t now_ns();
void set_now(int64_t stamp_ns);

// The time `duration_ns` from now, or kNever if that is out of range.
int64_t after(int64_t duration_ns);
// The time at which `clock` shows `reading_ns`.
int64_t when_clock_shows(clockid_t clock, int64_t reading_ns);

bool is_valid(const timespec& value);
int64_t to_nanoseconds(const timespec& value);  // saturates
int64_t to_nanoseconds(const timeval& value);
timespec to_timespec(int64_t nanoseconds);
timeval to_timeval(int64_t nanoseconds);

inline int64_t deadline_of(int timeout_ms) {
  return timeout_ms < 0 ? kNever : after(timeout_ms * kMillisecond);
}
inline int64_t deadline_of(const timespec* timeout) {
  return timeout == nullptr ? kNever : after(to_nanoseconds(*timeout));
}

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
