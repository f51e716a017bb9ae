#include "guest/files/channels.h"

#include <sys/eventfd.h>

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
  explicit Pipe(int access) : File(Kind::kPipe, access) {}

  long read(Buffers& buffers, int flags) override { return end.read(buffers, flags); }
  long write(Buffers& buffers) override { return end.write(buffers); }
  uint32_t readiness() override { return end.readiness(); }
  size_t unread_bytes() const override { return end.unread_bytes(); }

  PipeEnd end{*this};
};

}  // namespace

long sys_eventfd(unsigned count) { return sys_eventfd2(count, 0); }

long sys_eventfd2(unsigned count, int flags) {
  return install(new EventFile(count, (flags & EFD_SEMAPHORE) != 0), flags);
}

long sys_pipe(int* fds) { return sys_pipe2(fds, 0); }

long sys_pipe2(int* fds, int flags) {
  auto* reading = new Pipe(O_RDONLY);
  auto* writing = new Pipe(O_WRONLY);
  reading->end.join(writing->end);
  return install_pair(reading, writing, flags, fds);
}

}  // namespace abreast::guest
