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
inline timespec to_timespec(const timeval& value) { return {value.tv_sec, value.tv_usec * 1000}; }
timeval to_timeval(int64_t nanoseconds);

inline int64_t deadline_of(int timeout_ms) {
  return timeout_ms < 0 ? kNever : after(timeout_ms * kMillisecond);
}
inline int64_t deadline_of(const timespec* timeout) {
  return timeout == nullptr ? kNever : after(to_nanoseconds(*timeout));
}

}  // namespace abreast::guest
