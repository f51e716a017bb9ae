// Short cuts for the libc functions that a busy server calls most. Trapping a call costs over a
// microsecond; these cost nanoseconds.
#include "guest/core/entropy.h"
#include "guest/core/kernel.h"
#include "guest/files/descriptors.h"
#include "guest/files/epoll.h"
#include "guest/files/transfer.h"
#include "guest/filesystem/unix_sockets.h"
#include "guest/tcp/socket.h"

extern "C" [[noreturn]] void __chk_fail();

namespace abreast::guest {
namespace {

long with_errno(long result) {
  if (result >= 0) return result;
  errno = static_cast<int>(-result);
  return -1;
}

// For _FORTIFY_SOURCE.
size_t checked(size_t count, size_t capacity) {
  if (count > capacity) __chk_fail();
  return count;
}

}  // namespace

// The label gives the function libc's name without clashing with libc's declaration of it.
#define ABREAST_INTERPOSE(name, parameters, result)            \
  ABREAST_EXPORT long interposed_##name parameters asm(#name); \
  long interposed_##name parameters { return with_errno(result); }
#define ABREAST_OF_SOCKET(function) (local::is_socket(fd) ? local::function : tcp::function)

// clang-format off
ABREAST_INTERPOSE(read, (int fd, void* buffer, size_t count), sys_read(fd, buffer, count))
ABREAST_INTERPOSE(__read_chk, (int fd, void* buffer, size_t count, size_t capacity),
                  sys_read(fd, buffer, checked(count, capacity)))
ABREAST_INTERPOSE(readv, (int fd, const iovec* vectors, int count), sys_readv(fd, vectors, count))
ABREAST_INTERPOSE(recv, (int fd, void* buffer, size_t count, int flags),
                  sys_recvfrom(fd, buffer, count, flags, nullptr, nullptr))
ABREAST_INTERPOSE(__recv_chk, (int fd, void* buffer, size_t count, size_t capacity, int flags),
                  sys_recvfrom(fd, buffer, checked(count, capacity), flags, nullptr, nullptr))
ABREAST_INTERPOSE(recvmsg, (int fd, msghdr* message, int flags), sys_recvmsg(fd, message, flags))

ABREAST_INTERPOSE(write, (int fd, const void* buffer, size_t count), sys_write(fd, buffer, count))
ABREAST_INTERPOSE(writev, (int fd, const iovec* vectors, int count), sys_writev(fd, vectors, count))
ABREAST_INTERPOSE(send, (int fd, const void* buffer, size_t count, int flags),
                  sys_sendto(fd, buffer, count, flags))
ABREAST_INTERPOSE(sendmsg, (int fd, const msghdr* message, int flags),
                  sys_sendmsg(fd, message, flags))

ABREAST_INTERPOSE(accept, (int fd, sockaddr* address, socklen_t* length),
                  ABREAST_OF_SOCKET(sys_accept)(fd, address, length))
ABREAST_INTERPOSE(accept4, (int fd, sockaddr* address, socklen_t* length, int flags),
                  ABREAST_OF_SOCKET(sys_accept4)(fd, address, length, flags))
ABREAST_INTERPOSE(setsockopt, (int fd, int level, int name, const void* value, socklen_t length),
                  ABREAST_OF_SOCKET(sys_setsockopt)(fd, level, name, value, length))
ABREAST_INTERPOSE(close, (int fd), sys_close(fd))

ABREAST_INTERPOSE(epoll_ctl, (int epoll_fd, int operation, int fd, const epoll_event* event),
                  sys_epoll_ctl(epoll_fd, operation, fd, event))
ABREAST_INTERPOSE(epoll_wait, (int fd, epoll_event* events, int capacity, int timeout_ms),
                  sys_epoll_wait(fd, events, capacity, timeout_ms))
ABREAST_INTERPOSE(epoll_pwait, (int fd, epoll_event* events, int capacity, int timeout_ms),
                  sys_epoll_wait(fd, events, capacity, timeout_ms))
ABREAST_INTERPOSE(poll, (pollfd* entries, nfds_t count, int timeout_ms),
                  sys_poll(entries, count, timeout_ms))

ABREAST_INTERPOSE(getrandom, (uint8_t* buffer, size_t count), sys_getrandom(buffer, count))
// libc would hand out the vDSO's own versions of these two.
ABREAST_INTERPOSE(gettimeofday, (timeval* reading, struct timezone* zone),
                  sys_gettimeofday(reading, zone))
ABREAST_INTERPOSE(time, (time_t* reading), sys_time(reading))
// clang-format on

}  // namespace abreast::guest
