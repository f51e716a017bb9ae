// Waiting for files to be ready: epoll, poll and select.
#pragma once

#include <poll.h>
#include <sys/select.h>

#include "guest/files/waiting.h"

namespace abreast::guest {

// Takes `file` out of every epoll, or out of just one.
void remove_watches(File& file, const Epoll* only = nullptr);
// `to` is in no epoll yet.
void move_watches(File& from, File& to);

long sys_epoll_create(int size);
long sys_epoll_create1(int flags);
long sys_epoll_ctl(int epoll_fd, int operation, int fd, const epoll_event* event);
long sys_epoll_wait(int epoll_fd, epoll_event* events, int capacity, int timeout_ms);
long sys_epoll_pwait(int epoll_fd, epoll_event* events, int capacity, int timeout_ms,
                     const uint64_t* signal_mask);
long sys_epoll_pwait2(int epoll_fd, epoll_event* events, int capacity, const timespec* timeout,
                      const uint64_t* signal_mask);

long sys_poll(pollfd* entries, nfds_t count, int timeout_ms);
long sys_ppoll(pollfd* entries, nfds_t count, const timespec* timeout, const uint64_t* signal_mask);
long sys_select(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors, timeval* timeout);
long sys_pselect6(int count, uint64_t* reads, uint64_t* writes, uint64_t* errors,
                  const timespec* timeout, const uint64_t* const* signal_mask);

}  // namespace abreast::guest
