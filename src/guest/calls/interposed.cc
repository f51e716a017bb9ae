#include "guest/calls/interposed.h"

#include "guest/calls/local.h"
#include "guest/calls/time.h"
#include "guest/core/address_space.h"
#include "guest/core/entropy.h"
#include "guest/core/kernel.h"
#include "guest/core/process.h"
#include "guest/core/processor.h"
#include "guest/files/descriptors.h"
#include "guest/files/epoll.h"
#include "guest/files/poll.h"
#include "guest/files/socket.h"
#include "guest/files/transfer.h"
#include "guest/signals/delivery.h"

namespace abreast::guest {
namespace {

dl_find_object own_object;

const Libc& libc() {
  const Libc* executed = this_address_space().executed.libc;
  return executed != nullptr ? *executed : kOwnLibc;
}

long with_errno(long result) {
  if (result >= 0) return result;
  *libc().find_errno() = static_cast<int>(-result);
  return -1;
}

long as_result(long with_errno) { return with_errno >= 0 ? with_errno : -*libc().find_errno(); }

// For calls at which a thread can be cancelled. libc's own allow it in the same way.
template <typename Call>
long serve_or_cancel(Call call) {
  int type = PTHREAD_CANCEL_ASYNCHRONOUS;
  if (this_process().threads->count > 1) libc().set_cancel_type(PTHREAD_CANCEL_ASYNCHRONOUS, &type);
  long result = serve(call);
  if (type != PTHREAD_CANCEL_ASYNCHRONOUS) libc().set_cancel_type(type, nullptr);
  return result;
}

// The same, for one that the calling core may be able to serve. That never waits.
template <typename LocalCall, typename Call>
long serve_here_or_cancel(LocalCall local_call, Call call) {
  if (machine().core != 0) libc().test_cancel();
  return local::serve_or(local_call, [&] { return serve_or_cancel(call); });
}

// For _FORTIFY_SOURCE.
size_t within(size_t count, size_t capacity) {
  if (count > capacity) libc().fail_check();
  return count;
}

long serve_fcntl(int fd, int command, long argument) {
  auto call = [&] { return sys_fcntl(fd, command, argument); };
  return command == F_SETLKW || command == F_OFD_SETLKW ? serve_or_cancel(call) : serve(call);
}

}  // namespace

void start_short_cuts() {
  find_wrappers();
  _dl_find_object(&own_object, &own_object);
}

long take_introduction(const Introduction* given) {
  const Introduction introduction = *given;
  for (Route& route : introduction.routes) {
    const auto own = std::ranges::find(own_routes(), std::string_view(route.name), &Route::name);
    if (own == own_routes().end()) return -EINVAL;
    route.own = own->own;
  }
  *introduction.of_runtime = own_object;
  this_address_space().executed.libc = introduction.libc;
  return enlarge_executed_loaders_save_area(reinterpret_cast<uintptr_t>(introduction.features));
}

#define ABREAST_DEFINE(name, parameters, result)            \
  long own_##name parameters { return with_errno(result); } \
  ABREAST_ROUTE(name, own_##name, reinterpret_cast<void (*)()>(own_##name))
#define ABREAST_INTERPOSE(name, parameters, result) \
  ABREAST_DEFINE(name, parameters, serve([&] { return result; }))
#define ABREAST_INTERPOSE_WAIT(name, parameters, result) \
  ABREAST_DEFINE(name, parameters, serve_or_cancel([&] { return result; }))
#define ABREAST_INTERPOSE_HOT(name, parameters, local_result, result) \
  ABREAST_DEFINE(name, parameters,                                    \
                 local::serve_or([&] { return local::local_result; }, \
                                 [&] { return serve([&] { return result; }); }))
#define ABREAST_INTERPOSE_HOT_WAIT(name, parameters, local_result, result) \
  ABREAST_DEFINE(                                                          \
      name, parameters,                                                    \
      serve_here_or_cancel([&] { return local::local_result; }, [&] { return result; }))

// clang-format off
ABREAST_INTERPOSE_HOT_WAIT(read, (int fd, void* buffer, size_t count),
                           receive(fd, buffer, count, 0), sys_read(fd, buffer, count))
ABREAST_DEFINE(__read_chk, (int fd, void* buffer, size_t count, size_t capacity),
               as_result(own_read(fd, buffer, within(count, capacity))))
ABREAST_INTERPOSE_HOT_WAIT(readv, (int fd, const iovec* vectors, int count),
                           receive_pieces(fd, vectors, count, 0), sys_readv(fd, vectors, count))
ABREAST_INTERPOSE_HOT_WAIT(recv, (int fd, void* buffer, size_t count, int flags),
                           receive(fd, buffer, count, flags),
                           sys_recvfrom(fd, buffer, count, flags, nullptr, nullptr))
ABREAST_DEFINE(__recv_chk, (int fd, void* buffer, size_t count, size_t capacity, int flags),
               as_result(own_recv(fd, buffer, within(count, capacity), flags)))
ABREAST_INTERPOSE_WAIT(recvmsg, (int fd, msghdr* message, int flags),
                       sys_recvmsg(fd, message, flags))

ABREAST_INTERPOSE_HOT_WAIT(write, (int fd, const void* buffer, size_t count),
                           send(fd, buffer, count, 0), sys_write(fd, buffer, count))
ABREAST_INTERPOSE_HOT_WAIT(writev, (int fd, const iovec* vectors, int count),
                           send_pieces(fd, vectors, count, 0), sys_writev(fd, vectors, count))
ABREAST_INTERPOSE_HOT_WAIT(send, (int fd, const void* buffer, size_t count, int flags),
                           send(fd, buffer, count, flags),
                           sys_sendto(fd, buffer, count, flags, nullptr, 0))
ABREAST_INTERPOSE_HOT_WAIT(sendmsg, (int fd, const msghdr* message, int flags),
                           send_message(fd, message, flags), sys_sendmsg(fd, message, flags))

ABREAST_INTERPOSE_WAIT(accept, (int fd, uint8_t* address, socklen_t* length),
                       sys_accept(fd, address, length))
ABREAST_INTERPOSE_WAIT(accept4, (int fd, uint8_t* address, socklen_t* length, int flags),
                       sys_accept4(fd, address, length, flags))
ABREAST_INTERPOSE(setsockopt, (int fd, int level, int name, const uint8_t* value, socklen_t length),
                  sys_setsockopt(fd, level, name, value, length))
ABREAST_INTERPOSE(close, (int fd), sys_close(fd))

ABREAST_INTERPOSE(epoll_ctl, (int epoll_fd, int operation, int fd, const epoll_event* event),
                  sys_epoll_ctl(epoll_fd, operation, fd, event))
ABREAST_INTERPOSE_WAIT(epoll_wait, (int fd, epoll_event* events, int capacity, int timeout_ms),
                       sys_epoll_wait(fd, events, capacity, timeout_ms))
ABREAST_INTERPOSE_WAIT(epoll_pwait, (int fd, epoll_event* events, int capacity, int timeout_ms,
                                     const uint64_t* signal_mask),
                       sys_epoll_pwait(fd, events, capacity, timeout_ms, signal_mask))
ABREAST_INTERPOSE_WAIT(poll, (pollfd* entries, nfds_t count, int timeout_ms),
                       sys_poll(entries, count, timeout_ms))

// sd_listen_fds() makes two of these for each connection, while clients wait for a deploy.
ABREAST_DEFINE(fcntl64, (int fd, int command, long argument), serve_fcntl(fd, command, argument))
ABREAST_INTERPOSE_HOT(getrandom, (uint8_t* buffer, size_t count, unsigned flags),
                      draw(buffer, count, flags), sys_getrandom(buffer, count, flags))
// libc would hand out the vDSO's own versions of these two.
ABREAST_INTERPOSE_HOT(gettimeofday, (timeval* reading, struct timezone* zone),
                      read_time_of_day(reading, zone), sys_gettimeofday(reading, zone))
ABREAST_INTERPOSE_HOT(time, (time_t* reading), read_seconds(reading), sys_time(reading))
// clang-format on

}  // namespace abreast::guest
