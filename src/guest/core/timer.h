// Whatever must happen at some time of the agreed clock. TCP has a wheel of its own.
#pragma once

#include <boost/intrusive/set_hook.hpp>

#include "guest/core/clock.h"

namespace abreast::guest {

// Timers that are due at the same time fire in the order in which they were set.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  void set(int64_t due_ns, int64_t interval_ns = 0);  // kNever cancels it
  // For when `clock` shows `reading_ns`, even if the clock steps before then.
  void set_for_reading(clockid_t clock, int64_t reading_ns, int64_t interval_ns = 0);
  void cancel() { unlink(); }

  // As timer_settime() and timer_gettime() do.
  [[nodiscard]] long set(clockid_t clock, bool absolute, itimerspec setting, itimerspec* previous);
  itimerspec setting() const;

  bool operator<(const Timer& other) const { return due_ns_ < other.due_ns_; }

 protected:
  ~Timer() = default;
  // `expirations` is more than 1 if whole intervals have passed unseen.
  virtual void fire(uint64_t expirations) = 0;

  // Of the runtime's own, which wake no thread.
  virtual bool keeps_house() const { return false; }

 private:
  friend bool server_has_timer();
  friend void fire_timers();
  friend int64_t next_timer_ns();

  // As in Linux, each base has a queue of its own, so that a step moves no timer.
  enum Base : uint8_t { kStamps, kTimeOfDay, kTai };

  static Timer* earliest();
  void arm(Base base, int64_t due_ns, int64_t interval_ns);
  int64_t base_now_ns() const;
  int64_t due_stamp_ns() const;

  int64_t due_ns_ = 0;  // by the base; meaningful while linked
  int64_t interval_ns_ = 0;
  Base base_ = kStamps;
};

void fire_timers();
int64_t next_timer_ns();
// Whether any is set that could wake a thread.
bool server_has_timer();

}  // namespace abreast::guest
