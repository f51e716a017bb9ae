#include "guest/files/channels.h"

#include <sys/eventfd.h>

#include "guest/core/kernel.h"
#include "guest/files/descriptors.h"

namespace abreast::guest {
namespace {

class EventFile final : public File {
 public:
  EventFile(uint64_t count, bool semaphore) : count_(count), semaphore_(semaphore) {}

  long read(Buffers& buffers, int) override {
    if (buffers.remaining() < sizeof count_) return -EINVAL;
    if (count_ == 0) return -EAGAIN;
    uint64_t taken = semaphore_ ? 1 : count_;
    count_ -= taken;
    notify(EPOLLOUT);
    return buffers.fill_from(bytes_of(taken));
  }

  long write(Buffers& buffers) override {
    uint64_t added = 0;
    Buffers unread = buffers;
    if (unread.drain_to({reinterpret_cast<uint8_t*>(&added), sizeof added}) < sizeof added ||
        added > kMaxCount) {
      return -EINVAL;
    }
    if (added > kMaxCount - count_) return -EAGAIN;
    buffers = unread;
    count_ += added;
    notify(EPOLLIN);
    return sizeof added;
  }

  uint32_t readiness() override {
    return (count_ > 0 ? uint32_t{EPOLLIN} : 0) | (count_ < kMaxCount ? uint32_t{EPOLLOUT} : 0);
  }

 private:
  static constexpr uint64_t kMaxCount = UINT64_MAX - 1;

  uint64_t count_;
  bool semaphore_;
};

// One end of a pipe or of a socket pair. It holds what it has yet to read.
class PipeEnd final : public File {
 public:
  PipeEnd(int access, PipeEnd* peer) : File(Kind::kPipe, access), peer_(peer) {
    if (peer != nullptr) peer->peer_ = this;
  }
  ~PipeEnd() override {
    unread_.clear();
    if (peer_ == nullptr) return;
    peer_->peer_ = nullptr;
    peer_->notify(EPOLLHUP);
  }

  long read(Buffers& buffers, int flags) override {
    if (unread_.empty()) return peer_ == nullptr ? 0 : -EAGAIN;
    size_t count = buffers.fill_from(unread_);
    if ((flags & MSG_PEEK) == 0) unread_.drop(count);
    if (peer_ != nullptr) peer_->notify(EPOLLOUT);
    return count;
  }

  long write(Buffers& buffers) override {
    if (peer_ == nullptr) return -EPIPE;
    if (room() < std::min(buffers.remaining(), kAtomicBytes)) return -EAGAIN;
    size_t count = buffers.drain_to(peer_->unread_, room());
    peer_->notify(EPOLLIN);
    return count;
  }

  uint32_t readiness() override {
    int access = status_flags & O_ACCMODE;
    uint32_t events = unread_.empty() ? 0 : uint32_t{EPOLLIN};
    if (peer_ != nullptr) {
      return events | (access != O_RDONLY && room() >= kAtomicBytes ? uint32_t{EPOLLOUT} : 0);
    }
    if (access == O_RDWR) return EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP;
    return access == O_RDONLY ? events | EPOLLHUP : EPOLLOUT | EPOLLERR;
  }

  size_t unread_bytes() const override { return unread_.size(); }

 private:
  static constexpr size_t kMaxUnreadBytes = 64 << 10;
  static constexpr size_t kAtomicBytes = 4096;  // PIPE_BUF

  size_t room() const { return kMaxUnreadBytes - peer_->unread_.size(); }

  PipeEnd* peer_;
  ByteQueue unread_;
};

struct SignalFile final : File {
  long read(Buffers&, int) override { return -EAGAIN; }
  uint32_t readiness() override { return 0; }
};

long open_ends(int* fds, int first_access, int second_access, int flags) {
  auto* first = new PipeEnd(first_access, nullptr);
  long first_fd = install(first, flags);
  if (first_fd < 0) return first_fd;
  long second_fd = install(new PipeEnd(second_access, first), flags);
  if (second_fd < 0) {
    sys_close(first_fd);
    return second_fd;
  }
  fds[0] = first_fd;
  fds[1] = second_fd;
  return 0;
}

}  // namespace

long sys_eventfd(unsigned count) { return sys_eventfd2(count, 0); }

long sys_eventfd2(unsigned count, int flags) {
  return install(new EventFile(count, (flags & EFD_SEMAPHORE) != 0), flags);
}

long sys_pipe(int* fds) { return sys_pipe2(fds, 0); }

long sys_pipe2(int* fds, int flags) { return open_ends(fds, O_RDONLY, O_WRONLY, flags); }

long sys_socketpair(int family, int type, int, int* fds) {
  if (family != AF_UNIX || (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) != SOCK_STREAM) {
    return refuse("socketpair", "only AF_UNIX streams are supported", EOPNOTSUPP);
  }
  return open_ends(fds, O_RDWR, O_RDWR, type);
}

long sys_signalfd4(int fd, const void*, unsigned long, int flags) {
  return fd >= 0 ? fd : install(new SignalFile, flags);
}

}  // namespace abreast::guest
