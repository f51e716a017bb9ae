#include "guest/files/channels.h"

#include <sys/eventfd.h>

#include "guest/core/protection.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/files/pipe_end.h"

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

struct Pipe final : File {
  Pipe(int access, uint32_t inode) : File(Kind::kPipe, access), number(inode) {}

  long read(Buffers& buffers, int flags) override { return end.read(buffers, flags); }
  // libunwind tests a pointer by writing from it to a pipe.
  long write(Buffers& buffers) override {
    Bytes first = Buffers(buffers).take();
    if (first.empty()) return 0;
    return is_readable(first.data()) ? end.write(buffers) : -EFAULT;
  }
  uint32_t readiness() override { return end.readiness(); }
  size_t unread_bytes() const override {
    return may_read() ? end.unread_bytes() : end.unread_by_peer();
  }
  long describe(struct stat& status) override {
    File::describe(status);
    status.st_ino = number;
    return 0;
  }
  long serve_fcntl(int command, long argument) override {
    if (command != F_GETPIPE_SZ && command != F_SETPIPE_SZ)
      return File::serve_fcntl(command, argument);
    if (command == F_SETPIPE_SZ && static_cast<unsigned>(argument) > PipeEnd::kMaxUnreadBytes) {
      return refuse("fcntl", "a pipe holds 64 KiB, and can't be enlarged", EPERM);
    }
    return PipeEnd::kMaxUnreadBytes;
  }

  const uint32_t number;  // of both ends
  PipeEnd end{*this};
};

}  // namespace

long sys_eventfd(unsigned count) { return sys_eventfd2(count, 0); }

long sys_eventfd2(unsigned count, int flags) {
  if (!has_only_descriptor_flags(flags & ~EFD_SEMAPHORE)) return -EINVAL;
  return install(new EventFile(count, (flags & EFD_SEMAPHORE) != 0), flags);
}

long sys_pipe(int* fds) { return sys_pipe2(fds, 0); }

long sys_pipe2(int* fds, int flags) {
  if (!has_only_descriptor_flags(flags)) {
    return refuse("pipe2", "only O_NONBLOCK and O_CLOEXEC are supported", EINVAL);
  }
  auto* reading = new Pipe(O_RDONLY, new_inode_number());
  auto* writing = new Pipe(O_WRONLY, reading->number);
  reading->end.join(writing->end);
  return install_pair(reading, writing, flags, fds);
}

}  // namespace abreast::guest
