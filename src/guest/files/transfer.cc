#include "guest/files/transfer.h"

#include <unistd.h>

#include <climits>

#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/signals/signals.h"

namespace abreast::guest {
namespace {

long receive(int fd, const iovec* vectors, size_t vector_count, int flags) {
  File* file = find_file(fd);
  if (file == nullptr || !file->may_read()) return -EBADF;
  if (vector_count > IOV_MAX || (flags & MSG_OOB) != 0) return -EINVAL;
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  Buffers buffers(vectors, vector_count);
  bool wait_for_all = (flags & MSG_WAITALL) != 0;
  long total = 0;
  while (buffers.remaining() > 0) {
    long count = retry_while_blocked(*file, false, flags, [&]() -> long {
      bool peeking_too_soon = wait_for_all && (flags & MSG_PEEK) != 0 && file->blocking() &&
                              file->unread_bytes() < buffers.remaining() &&
                              (file->readiness() & EPOLLRDHUP) == 0;
      return peeking_too_soon ? -EAGAIN : file->read(buffers, flags);
    });
    if (count <= 0) return total > 0 ? total : count;
    total += count;
    if (!wait_for_all || (flags & MSG_PEEK) != 0) break;
  }
  return total;
}

long send(int fd, const iovec* vectors, size_t vector_count, int flags) {
  File* file = find_file(fd);
  if (file == nullptr || !file->may_write()) return -EBADF;
  if (vector_count > IOV_MAX) return -EINVAL;
  if ((flags & MSG_OOB) != 0) return refuse("send", "urgent data is not supported", EOPNOTSUPP);
  Buffers buffers(vectors, vector_count);
  long total = 0;
  do {
    long count = retry_while_blocked(*file, true, flags, [&] { return file->write(buffers); });
    if (count < 0 && total > 0) break;
    if (count == -EPIPE && (flags & MSG_NOSIGNAL) == 0) raise_signal(SIGPIPE);
    if (count < 0) return count;
    total += count;
  } while (buffers.remaining() > 0);
  return total;
}

}  // namespace

long sys_read(int fd, void* buffer, size_t count) {
  return sys_recvfrom(fd, buffer, count, 0, nullptr, nullptr);
}

long sys_readv(int fd, const iovec* vectors, int count) { return receive(fd, vectors, count, 0); }

long sys_recvfrom(int fd, void* buffer, size_t count, int flags, sockaddr* address,
                  socklen_t* address_length) {
  if (address != nullptr && address_length != nullptr) *address_length = 0;
  iovec vector{buffer, count};
  return receive(fd, &vector, 1, flags);
}

long sys_recvmsg(int fd, msghdr* message, int flags) {
  message->msg_namelen = 0;
  message->msg_controllen = 0;
  message->msg_flags = 0;
  return receive(fd, message->msg_iov, message->msg_iovlen, flags);
}

long sys_write(int fd, const void* buffer, size_t count) {
  return sys_sendto(fd, buffer, count, 0);
}

long sys_writev(int fd, const iovec* vectors, int count) { return send(fd, vectors, count, 0); }

long sys_sendto(int fd, const void* buffer, size_t count, int flags) {
  iovec vector{const_cast<void*>(buffer), count};
  return send(fd, &vector, 1, flags);
}

long sys_sendmsg(int fd, const msghdr* message, int flags) {
  if (message->msg_controllen != 0) {
    return refuse("sendmsg", "control messages are not supported", EOPNOTSUPP);
  }
  return send(fd, message->msg_iov, message->msg_iovlen, flags);
}

}  // namespace abreast::guest
