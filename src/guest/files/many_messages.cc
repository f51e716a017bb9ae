#include "guest/files/many_messages.h"

#include <climits>

#include "guest/core/clock.h"
#include "guest/files/descriptors.h"
#include "guest/files/transfer.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {
namespace {

// An error is reported only once, so a call that has moved some messages leaves it for the next.
bool has_error(int fd) {
  File* file = find_file(fd);
  return file == nullptr || (file->readiness() & EPOLLERR) != 0;
}

// Calls `move(message, how many came before it)` until that fails.
template <typename Move>
long move_each(int fd, mmsghdr* messages, unsigned count, Move move) {
  long done = 0;
  for (; done < std::min<long>(count, IOV_MAX) && (done == 0 || !has_error(fd)); ++done) {
    const long bytes = with_efault([&] { return move(messages[done].msg_hdr, done); });
    if (bytes < 0) return done > 0 ? done : bytes;
    messages[done].msg_len = bytes;
  }
  return done;
}

}  // namespace

long sys_sendmmsg(int fd, mmsghdr* messages, unsigned count, int flags) {
  return move_each(fd, messages, count,
                   [&](const msghdr& message, long) { return sys_sendmsg(fd, &message, flags); });
}

// As on Linux, the timeout is looked at only after each message.
long sys_recvmmsg(int fd, mmsghdr* messages, unsigned count, int flags, timespec* timeout) {
  if (timeout != nullptr && !is_valid(*timeout)) return -EINVAL;
  const int64_t deadline_ns = deadline_of(timeout);
  const long result = move_each(fd, messages, count, [&](msghdr& message, long done) -> long {
    if (done > 0 && now_ns() >= deadline_ns) return -EAGAIN;
    const bool has_enough = done > 0 && (flags & MSG_WAITFORONE) != 0;
    return sys_recvmsg(fd, &message, (flags & ~MSG_WAITFORONE) | (has_enough ? MSG_DONTWAIT : 0));
  });
  if (result > 0 && timeout != nullptr)
    *timeout = to_timespec(std::max<int64_t>(deadline_ns - now_ns(), 0));
  return result;
}

}  // namespace abreast::guest
