#include "guest/core/timer.h"

#include <algorithm>
#include <array>
#include <boost/intrusive/set.hpp>
#include <cerrno>

#include "guest/core/immortal.h"

namespace abreast::guest {
namespace {

using Queue = boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>>;

Immortal<std::array<Queue, 3>> armed;  // by base

}  // namespace

void Timer::arm(Base base, int64_t due_ns, int64_t interval_ns) {
  cancel();
  base_ = base;
  due_ns_ = due_ns;
  interval_ns_ = interval_ns;
  if (due_ns != kNever) (*armed)[base].insert(*this);
}

void Timer::set(int64_t due_ns, int64_t interval_ns) { arm(kStamps, due_ns, interval_ns); }

void Timer::set_for_reading(clockid_t clock, int64_t reading_ns, int64_t interval_ns) {
  if (!is_time_of_day(clock)) return set(when_clock_shows(clock, reading_ns), interval_ns);
  arm(clock == CLOCK_TAI ? kTai : kTimeOfDay, reading_ns, interval_ns);
}

long Timer::set(clockid_t clock, bool absolute, itimerspec setting, itimerspec* previous) {
  if (!is_valid(setting.it_value) || !is_valid(setting.it_interval)) return -EINVAL;
  if (previous != nullptr) *previous = this->setting();
  int64_t value_ns = to_nanoseconds(setting.it_value);
  int64_t interval_ns = to_nanoseconds(setting.it_interval);
  if (absolute && value_ns != 0) {
    set_for_reading(clock, value_ns, interval_ns);
  } else {
    set(value_ns == 0 ? kNever : after(value_ns), interval_ns);
  }
  fire_timers();
  return 0;
}

itimerspec Timer::setting() const {
  return {.it_interval = to_timespec(interval_ns_),
          .it_value = to_timespec(is_linked() ? due_ns_ - base_now_ns() : 0)};
}

int64_t Timer::base_now_ns() const {
  return base_ == kStamps ? now_ns() : reading_of(base_ == kTai ? CLOCK_TAI : CLOCK_REALTIME);
}

int64_t Timer::due_stamp_ns() const {
  if (base_ == kStamps) return due_ns_;
  return when_clock_shows(base_ == kTai ? CLOCK_TAI : CLOCK_REALTIME, due_ns_);
}

Timer* Timer::earliest() {
  Timer* first = nullptr;
  for (Queue& queue : *armed) {
    if (queue.empty()) continue;
    Timer& head = *queue.begin();
    if (first == nullptr || head.due_stamp_ns() < first->due_stamp_ns()) first = &head;
  }
  return first;
}

void fire_timers() {
  while (next_timer_ns() <= now_ns()) {
    Timer& timer = *Timer::earliest();
    int64_t interval_ns = timer.interval_ns_;
    int64_t base_now_ns = timer.base_now_ns();
    int64_t late_ns = base_now_ns - timer.due_ns_;
    int64_t wait_ns = interval_ns == 0 ? kNever : interval_ns - late_ns % interval_ns;
    timer.arm(timer.base_, base_now_ns + std::min(wait_ns, kNever - base_now_ns), interval_ns);
    timer.fire(interval_ns == 0 ? 1 : 1 + late_ns / interval_ns);
  }
}

bool server_has_timer() {
  return std::ranges::any_of(*armed, [](const Queue& queue) {
    return std::ranges::any_of(queue, [](const Timer& timer) { return !timer.keeps_house(); });
  });
}

int64_t next_timer_ns() {
  const Timer* first = Timer::earliest();
  return first == nullptr ? kNever : first->due_stamp_ns();
}

}  // namespace abreast::guest
