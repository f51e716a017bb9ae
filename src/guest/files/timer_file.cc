#include "guest/files/timer_file.h"

#include <sys/timerfd.h>

#include <utility>

#include "guest/core/timer.h"
#include "guest/files/descriptors.h"

namespace abreast::guest {
namespace {

struct TimerFile final : File, Timer {
  static constexpr Kind kKind = Kind::kTimer;

  explicit TimerFile(clockid_t timer_clock) : File(kKind), clock(timer_clock) {}

  long read(Buffers& buffers, int) override {
    if (buffers.remaining() < sizeof expirations) return -EINVAL;
    if (expirations == 0) return -EAGAIN;
    return buffers.fill_from(bytes_of(std::exchange(expirations, 0)));
  }
  uint32_t readiness() override { return expirations > 0 ? uint32_t{EPOLLIN} : 0; }
  void fire(uint64_t more) override {
    expirations += more;
    notify(EPOLLIN);
  }

  clockid_t clock;
  uint64_t expirations = 0;
};

}  // namespace

long sys_timerfd_create(clockid_t clock, int flags) { return install(new TimerFile(clock), flags); }

long sys_timerfd_settime(int fd, int flags, const itimerspec* setting, itimerspec* previous) {
  auto* timer = find_file_of<TimerFile>(fd);
  if (timer == nullptr) return wrong_file(fd, EINVAL);
  uint64_t unread = std::exchange(timer->expirations, 0);
  long result = timer->set(timer->clock, (flags & TFD_TIMER_ABSTIME) != 0, *setting, previous);
  if (result < 0) timer->expirations = unread;
  return result;
}

long sys_timerfd_gettime(int fd, itimerspec* setting) {
  auto* timer = find_file_of<TimerFile>(fd);
  if (timer == nullptr) return wrong_file(fd, EINVAL);
  *setting = timer->setting();
  return 0;
}

}  // namespace abreast::guest
