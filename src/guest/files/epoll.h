// epoll.
#pragma once

#include "guest/files/file.h"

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

}  // namespace abreast::guest
