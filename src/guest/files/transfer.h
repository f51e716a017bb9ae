// Reading and writing any file, waiting where the server has asked to.
#pragma once

#include <sys/socket.h>

#include "guest/core/clock.h"
#include "guest/core/scheduler.h"
#include "guest/files/file.h"

namespace abreast::guest {

// Calls `attempt` once a batch for as long as it gives -EAGAIN and the file may block.
template <typename Attempt>
long retry_while_blocked(File& file, bool writing, int message_flags, Attempt attempt) {
  long result = attempt();
  if (result != -EAGAIN) return result;
  if (!file.blocking() || (message_flags & MSG_DONTWAIT) != 0) {
    spend(Effort::kGlance);
    return result;
  }
  int64_t timeout_ns = file.timeout_ns(writing);
  int64_t deadline_ns = timeout_ns == 0 ? kNever : after(timeout_ns);
  while (result == -EAGAIN && now_ns() < deadline_ns) {
    block_until(deadline_ns);
    result = attempt();
  }
  return result;
}

long sys_read(int fd, void* buffer, size_t count);
long sys_readv(int fd, const iovec* vectors, int count);
long sys_recvfrom(int fd, void* buffer, size_t count, int flags, sockaddr* address,
                  socklen_t* address_length);
long sys_recvmsg(int fd, msghdr* message, int flags);

long sys_write(int fd, const void* buffer, size_t count);
long sys_writev(int fd, const iovec* vectors, int count);
long sys_sendto(int fd, const void* buffer, size_t count, int flags);
long sys_sendmsg(int fd, const msghdr* message, int flags);
long sys_sendfile(int fd, int source_fd, int64_t* offset, size_t count);

}  // namespace abreast::guest
