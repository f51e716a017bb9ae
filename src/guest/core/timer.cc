#include "guest/core/timer.h"

#include <boost/intrusive/set.hpp>
#include <cerrno>

#include "guest/core/immortal.h"

namespace abreast::guest {
namespace {

Immortal<boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>>> armed;

}  // namespace

void Timer::set(int64_t due_ns, int64_t interval_ns) {
  cancel();
  due_ns_ = due_ns;
  interval_ns_ = interval_ns;
  if (due_ns != kNever) armed->insert(*this);
}

long Timer::set(clockid_t clock, bool absolute, itimerspec setting, itimerspec* previous) {
  if (!is_valid(setting.it_value) || !is_valid(setting.it_interval)) return -EINVAL;
  if (previous != nullptr) *previous = this->setting();
  int64_t value_ns = to_nanoseconds(setting.it_value);
  int64_t due_ns = absolute ? when_clock_shows(clock, value_ns) : after(value_ns);
  set(value_ns == 0 ? kNever : due_ns, to_nanoseconds(setting.it_interval));
  fire_timers();
  return 0;
}

itimerspec Timer::setting() const {
  return {.it_interval = to_timespec(interval_ns_),
          .it_value = to_timespec(is_linked() ? due_ns_ - now_ns() : 0)};
}

void fire_timers() {
  while (next_timer_ns() <= now_ns()) {
    Timer& timer = *armed->begin();
    int64_t late_ns = now_ns() - timer.due_ns_;
    int64_t interval_ns = timer.interval_ns_;
    timer.set(interval_ns == 0 ? kNever : after(interval_ns - late_ns % interval_ns), interval_ns);
    timer.fire(interval_ns == 0 ? 1 : 1 + late_ns / interval_ns);
  }
}

int64_t next_timer_ns() { return armed->empty() ? kNever : armed->begin()->due_ns_; }

}  // namespace abreast::guest
