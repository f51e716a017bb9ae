#include "guest/files/timer_file.h"

#include <sys/timerfd.h>

#include <boost/intrusive/set.hpp>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/immortal.h"
#include "guest/files/descriptors.h"

namespace abreast::guest {
namespace {

namespace intrusive = boost::intrusive;

struct TimerFile final : File,
                         intrusive::set_base_hook<intrusive::link_mode<intrusive::auto_unlink>> {
  static constexpr Kind kKind = Kind::kTimer;

  explicit TimerFile(clockid_t timer_clock) : File(kKind), clock(timer_clock) {}

  long read(Buffers& buffers, int) override {
    if (buffers.remaining() < sizeof expirations) return -EINVAL;
    if (expirations == 0) return -EAGAIN;
    return buffers.fill_from(bytes_of(std::exchange(expirations, 0)));
  }
  uint32_t readiness() override { return expirations > 0 ? uint32_t{EPOLLIN} : 0; }
  bool operator<(const TimerFile& other) const { return due_ns < other.due_ns; }

  clockid_t clock;
  int64_t due_ns = 0;  // meaningful while linked
  int64_t interval_ns = 0;
  uint64_t expirations = 0;
};

Immortal<intrusive::multiset<TimerFile, intrusive::constant_time_size<false>>> armed;

}  // namespace

void fire_timer_files() {
  while (next_timer_file_ns() <= now_ns()) {
    TimerFile& timer = *armed->begin();
    timer.unlink();
    ++timer.expirations;
    if (timer.interval_ns > 0) {
      int64_t late_ns = now_ns() - timer.due_ns;
      timer.expirations += late_ns / timer.interval_ns;
      timer.due_ns = after(timer.interval_ns - late_ns % timer.interval_ns);
      armed->insert(timer);
    }
    timer.notify(EPOLLIN);
  }
}

int64_t next_timer_file_ns() { return armed->empty() ? kNever : armed->begin()->due_ns; }

long sys_timerfd_create(clockid_t clock, int flags) { return install(new TimerFile(clock), flags); }

long sys_timerfd_settime(int fd, int flags, const itimerspec* setting, itimerspec* previous) {
  auto* timer = find_file_of<TimerFile>(fd);
  if (timer == nullptr) return wrong_file(fd, EINVAL);
  if (!is_valid(setting->it_value) || !is_valid(setting->it_interval)) return -EINVAL;
  int64_t value_ns = to_nanoseconds(setting->it_value);
  int64_t interval_ns = to_nanoseconds(setting->it_interval);
  if (previous != nullptr) sys_timerfd_gettime(fd, previous);
  timer->unlink();
  timer->expirations = 0;
  timer->interval_ns = interval_ns;
  if (value_ns == 0) return 0;
  timer->due_ns =
      (flags & TFD_TIMER_ABSTIME) != 0 ? when_clock_shows(timer->clock, value_ns) : after(value_ns);
  armed->insert(*timer);
  fire_timer_files();
  return 0;
}

long sys_timerfd_gettime(int fd, itimerspec* setting) {
  auto* timer = find_file_of<TimerFile>(fd);
  if (timer == nullptr) return wrong_file(fd, EINVAL);
  *setting = {.it_interval = to_timespec(timer->interval_ns),
              .it_value = to_timespec(timer->is_linked() ? timer->due_ns - now_ns() : 0)};
  return 0;
}

}  // namespace abreast::guest
