#include "guest/core/clock.h"

#include <algorithm>
#include <cstdlib>

namespace abreast::guest {
namespace {

// Some servers take a monotonic time near zero for "unset".
constexpr int64_t kUptimeAtStart = 1000 * kSecond;
constexpr clockid_t kRetiredClock = 10;  // was CLOCK_SGI_CYCLE

struct GuestClock {
  int64_t current_ns = 0;
  int64_t started_ns = 0;
  // The time of day is the stamp plus this, but never less than its floor.
  int64_t day_offset_ns = 0;
  int64_t day_floor_ns = 0;
  int64_t tai_offset_ns = 0;
};
GuestClock guests_clock;

int64_t saturating_sum(int64_t first, int64_t second) {
  int64_t sum = 0;
  return second == kNever || __builtin_add_overflow(first, second, &sum) ? kNever : sum;
}

// The time at which `clock` showed zero.
int64_t origin_of(clockid_t clock) {
  if (is_time_of_day(clock))
    return -guests_clock.day_offset_ns - (clock == CLOCK_TAI ? guests_clock.tai_offset_ns : 0);
  // A negative number names the processor time of some thread or process.
  bool of_processor =
      clock < 0 || clock == CLOCK_PROCESS_CPUTIME_ID || clock == CLOCK_THREAD_CPUTIME_ID;
  return of_processor ? guests_clock.started_ns : guests_clock.started_ns - kUptimeAtStart;
}

}  // namespace

int64_t now_ns() { return guests_clock.current_ns; }

void set_now(int64_t stamp_ns) {
  if (guests_clock.started_ns == 0) guests_clock.started_ns = stamp_ns;
  // Only what the server may have seen binds the time of day.
  if (guests_clock.current_ns != 0) guests_clock.day_floor_ns = time_of_day_ns();
  guests_clock.current_ns = std::max(guests_clock.current_ns, stamp_ns);
}

int64_t time_of_day_ns() {
  return std::max(guests_clock.current_ns + guests_clock.day_offset_ns, guests_clock.day_floor_ns);
}

bool set_time_of_day(const wire::TimeOfDay& time) {
  bool steps = std::abs(time.unix_ns - time_of_day_ns()) >= wire::TimeOfDay::kLeastStepNs;
  if (steps) guests_clock.day_floor_ns = 0;
  guests_clock.day_offset_ns = time.unix_ns - guests_clock.current_ns;
  guests_clock.tai_offset_ns = time.tai_offset_s * kSecond;
  return steps;
}

state::Clock describe_clock() {
  return {guests_clock.current_ns, guests_clock.started_ns, time_of_day_ns(),
          guests_clock.tai_offset_ns};
}

void restore_clock(const state::Clock& form) {
  guests_clock.current_ns = form.now_ns;
  guests_clock.started_ns = form.started_ns;
  guests_clock.day_offset_ns = form.time_of_day_ns - form.now_ns;
  guests_clock.tai_offset_ns = form.tai_offset_ns;
}

bool is_clock(clockid_t clock) { return clock <= CLOCK_TAI && clock != kRetiredClock; }

int64_t reading_of(clockid_t clock) {
  if (!is_time_of_day(clock)) return guests_clock.current_ns - origin_of(clock);
  return time_of_day_ns() + (clock == CLOCK_TAI ? guests_clock.tai_offset_ns : 0);
}

int64_t after(int64_t duration_ns) { return saturating_sum(guests_clock.current_ns, duration_ns); }

int64_t when_clock_shows(clockid_t clock, int64_t reading_ns) {
  int64_t time_ns = saturating_sum(origin_of(clock), reading_ns);
  return reading_ns <= reading_of(clock) ? std::min(time_ns, guests_clock.current_ns) : time_ns;
}

Deadline Deadline::after(int64_t duration_ns) {
  return {CLOCK_MONOTONIC, saturating_sum(reading_of(CLOCK_MONOTONIC), duration_ns)};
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
