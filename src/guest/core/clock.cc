#include "guest/core/clock.h"

#include <algorithm>

namespace abreast::guest {
namespace {

// Some servers take a monotonic time near zero for "unset".
constexpr int64_t kUptimeAtStart = 1000 * kSecond;

int64_t current_ns = 0;
int64_t started_ns = 0;

int64_t saturating_sum(int64_t first, int64_t second) {
  int64_t sum = 0;
  return __builtin_add_overflow(first, second, &sum) ? kNever : sum;
}

// The time at which `clock` showed zero.
int64_t origin_of(clockid_t clock) {
  switch (clock) {
    case CLOCK_REALTIME:
    case CLOCK_REALTIME_COARSE:
    case CLOCK_REALTIME_ALARM:
    case CLOCK_TAI:
      return 0;
    case CLOCK_PROCESS_CPUTIME_ID:
    case CLOCK_THREAD_CPUTIME_ID:
      return started_ns;
    default:
      return started_ns - kUptimeAtStart;
  }
}

}  // namespace

int64_t now_ns() { return current_ns; }

void set_now(int64_t stamp_ns) {
  if (started_ns == 0) started_ns = stamp_ns;
  current_ns = std::max(current_ns, stamp_ns);
}

int64_t after(int64_t duration_ns) { return saturating_sum(current_ns, duration_ns); }

int64_t when_clock_shows(clockid_t clock, int64_t reading_ns) {
  return saturating_sum(origin_of(clock), reading_ns);
}

bool is_valid(const timespec& value) {
  return value.tv_sec >= 0 && value.tv_nsec >= 0 && value.tv_nsec < kSecond;
}

int64_t to_nanoseconds(const timespec& value) {
  return value.tv_sec >= kNever / kSecond ? kNever : value.tv_sec * kSecond + value.tv_nsec;
}

int64_t to_nanoseconds(const timeval& value) { return to_nanoseconds(to_timespec(value)); }

timespec to_timespec(int64_t nanoseconds) { return {nanoseconds / kSecond, nanoseconds % kSecond}; }

timeval to_timeval(int64_t nanoseconds) {
  return {nanoseconds / kSecond, nanoseconds % kSecond / 1000};
}

}  // namespace abreast::guest
