// True time, and all that is due to happen in it. One thing happens at a time, and takes no time.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "base/time.h"

namespace abreast::sim {

inline constexpr Time kNever = Time::max();

class Scheduler {
 public:
  using Action = std::function<void()>;

  // Wakes one actor, who must set it again each time.
  struct Alarm {
    Action action;
    Time due = kNever;

    void ring_by(Time time) { due = std::min(due, time); }
  };

  Time now() const { return now_; }
  Alarm& add_alarm(Action action) { return alarms_.emplace_back(Alarm{std::move(action)}); }
  void at(Time time, Action action) { once_.emplace(time, std::move(action)); }
  void after(Duration delay, Action action) { at(now_ + delay, std::move(action)); }

  // There must be an alarm that is set.
  void step() {
    Alarm& alarm = *std::ranges::min_element(alarms_, {}, &Alarm::due);
    if (!once_.empty() && once_.begin()->first <= alarm.due) {
      auto entry = once_.extract(once_.begin());
      now_ = std::max(now_, entry.key());
      return entry.mapped()();
    }
    now_ = std::max(now_, alarm.due);
    alarm.due = kNever;
    alarm.action();
  }

 private:
  Time now_{};
  std::deque<Alarm> alarms_;
  std::multimap<Time, Action> once_;
};

}  // namespace abreast::sim
