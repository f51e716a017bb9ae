// Waiting for files to be ready: epoll, poll and select.
//
// No signal ever arrives from outside, so the variants that take a signal mask ignore it.
#pragma once

#include <poll.h>
#include <sys/select.h>

#include "guest/core/clock.h"
#include "guest/core/scheduler.h"
#include "guest/files/file.h"

namespace abreast::guest {

// Takes `file` out of every epoll, or out of just one.
void remove_watches(File& file, const Epoll* only = nullptr);
// `to` is in no epoll yet.
void move_watches(File& from, File& to);

// Calls `count_ready` once a batch until it gives anything but 0, or the deadline comes.
template <typename CountReady>
long poll_until(int64_t deadline_ns, CountReady count_ready) {
  flush_output();
  spend(Effort::kPoll);
  if (now_ns() >= deadline_ns) {
    if (long ready = count_ready()) return ready;
    spend(Effort::kFruitless);
  }
  while (true) {
    if (long ready = count_ready()) return ready;
    if (now_ns() >= deadline_ns) return 0;
    block_until(deadline_ns);
  }
}

inline int64_t deadline_of(int timeout_ms) {
  return timeout_ms < 0 ? kNever : after(timeout_ms * kMillisecond);
}
inline int64_t deadline_of(const timespec* timeout) {
  return timeout == nullptr ? kNever : after(to_nanoseconds(*timeout));
}

long sys_epoll_create(int size);
long sys_epoll_create1(int flags);
long sys_epoll_ctl(int epoll_fd, int operation, int fd, const epoll_event* event);
long sys_epoll_wait(int epoll_fd, epoll_event* events, int capacity, int timeout_ms);
long sys_epoll_pwait2(int epoll_fd, epoll_event* events, int capacity, const timespec* timeout);

long sys_poll(pollfd* entries, nfds_t count, int timeout_ms);
long sys_ppoll(pollfd* entries, nfds_t count, const timespec* timeout);
long sys_select(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timeval* timeout);
long sys_pselect6(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors,
                  const timespec* timeout);

}  // namespace abreast::guest
