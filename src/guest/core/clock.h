// The guest's clocks, which are the same in both twins. All run with the stamp of the batch in
// hand.
#pragma once

#include <sys/time.h>

#include <algorithm>
#include <cstdint>
#include <ctime>

#include "guest/state_records.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest {

// Times are stamps, which never go back, unless they are named otherwise. What one of Linux's
// clocks shows is a "reading".
inline constexpr int64_t kNever = INT64_MAX;
inline constexpr int64_t kMillisecond = 1'000'000;
inline constexpr int64_t kSecond = 1'000'000'000;

int64_t now_ns();
void set_now(int64_t stamp_ns);

// Since 1970. It follows the primary's machine, and so may step either way.
int64_t time_of_day_ns();
// Returns whether that was a step. After a smaller change backwards, the time of day stands still
// until it has caught up, so that a switchover between well-kept machines never turns it back.
bool set_time_of_day(const wire::TimeOfDay& time);

bool is_clock(clockid_t clock);
// The clocks that a step moves.
inline bool is_time_of_day(clockid_t clock) {
  return clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE ||
         clock == CLOCK_REALTIME_ALARM || clock == CLOCK_TAI;
}
int64_t reading_of(clockid_t clock);

// The time `duration_ns` from now, or kNever if that is out of range.
int64_t after(int64_t duration_ns);
// The time at which `clock` shows `reading_ns`, unless it is set before then.
int64_t when_clock_shows(clockid_t clock, int64_t reading_ns);

// The end of a wait that the server may have given by any clock.
struct Deadline {
  static Deadline after(int64_t duration_ns);
  int64_t left_ns() const { return std::max<int64_t>(reading_ns - reading_of(clock), 0); }

  clockid_t clock = CLOCK_MONOTONIC;
  int64_t reading_ns = kNever;
};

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

state::Clock describe_clock();
void restore_clock(const state::Clock& form);

}  // namespace abreast::guest
