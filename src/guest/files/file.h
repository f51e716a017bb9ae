// What the server's descriptors refer to. None is the kernel's, so all are part of the image.
#pragma once

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <cerrno>
#include <optional>

#include "base/bytes.h"
#include "guest/core/chunk_queue.h"
#include "guest/core/heap.h"
#include "guest/core/list.h"
#include "guest/threads/leases.h"

namespace abreast::guest {

class ParcelInCall;

// The server's buffers for one read or write, used up from the front.
class Buffers {
 public:
  Buffers(const iovec* vectors, size_t count);

  size_t remaining() const { return remaining_; }
  // The next contiguous piece, of at most `most` bytes. Empty only if `most` or remaining() is 0.
  MutableBytes take(size_t most = SIZE_MAX);

  // These move as much as both sides allow, and return the count.
  size_t fill_from(Bytes source);
  size_t fill_from(const ChunkQueue& source, size_t skip = 0, size_t most = SIZE_MAX);
  size_t skip(size_t most);
  size_t drain_to(MutableBytes destination);
  size_t drain_to(ChunkQueue& destination, size_t most);

  ParcelInCall* files = nullptr;  // that go with the bytes, if the call has control data

 private:
  const iovec* next_;
  MutableBytes piece_;
  size_t remaining_ = 0;
};

class Epoll;
class File;

// One registration of a file with an epoll.
struct Watch : heap::Allocated {
  ListLink ready_link;
  Epoll* epoll = nullptr;  // null if the watch is not in use
  File* file = nullptr;
  Watch* next = nullptr;  // of the same file
  uint64_t data = 0;
  uint32_t events = 0;
  int fd = 0;
};

bool is_lock_command(int fcntl_command);
// An inode number for a socket or a pipe. Like Linux's, they come round after 2^32.
uint32_t new_inode_number();
inline uint32_t last_inode_number = 0;

// No method blocks, but for a lock. They give -EAGAIN, and the caller waits if the file's flags say
// so.
class File : public Leasable, public heap::Allocated {
 public:
  enum class Kind : uint8_t { kOther, kEpoll, kTimer, kSignal, kStored, kPipe, kSocket, kInotify };

  static constexpr int kNoAccess = O_ACCMODE;  // as an access mode

  explicit File(Kind file_kind = Kind::kOther, int flags = O_RDWR)
      : kind(file_kind), status_flags(flags) {}
  virtual ~File() = default;

  // Somebody other than the server's own threads can end a wait for it, so that is no deadlock.
  bool is_readied_from_outside() const {
    switch (kind) {
      case Kind::kSocket:
      case Kind::kEpoll:
      case Kind::kSignal:
      case Kind::kStored:
      case Kind::kInotify:
        return true;
      case Kind::kOther:
      case Kind::kTimer:
      case Kind::kPipe:
        break;
    }
    return false;
  }

  // `flags` are those of recv().
  [[nodiscard]] virtual long read(Buffers&, int /*flags*/) { return -EINVAL; }
  [[nodiscard]] virtual long write(Buffers&) { return -EINVAL; }
  // For MSG_OOB, which never waits.
  [[nodiscard]] virtual long read_urgent(Buffers&, int /*flags*/) { return -EINVAL; }
  // How many bytes there are to read before an urgent one.
  virtual std::optional<size_t> urgent_mark() const { return std::nullopt; }
  // EPOLLIN and so on.
  virtual uint32_t readiness() { return EPOLLIN | EPOLLOUT; }
  virtual size_t unread_bytes() const { return 0; }
  // Whether a peek with MSG_WAITALL for so many has to wait. In Linux only TCP's does.
  virtual bool keeps_peek_waiting(size_t /*bytes*/) { return false; }
  // For what is no StoredFile: whether lseek() gives 0, and not ESPIPE.
  virtual bool ignores_seeks() const { return false; }
  // For what is no StoredFile: whether epoll takes it.
  virtual bool can_be_watched() const { return true; }
  // For what is no StoredFile: whether mmap() gives anonymous memory, and not ENODEV.
  virtual bool maps_as_zeros() const { return false; }
  virtual long describe(struct stat& status);
  // How long a blocking read or write may wait; 0 for ever.
  virtual int64_t timeout_ns(bool /*writing*/) const { return 0; }
  // Whether a write may wait so long again each time that it gets further.
  virtual bool renews_write_timeout() const { return false; }
  // The commands of fcntl() that concern the file and not the descriptor.
  [[nodiscard]] virtual long serve_fcntl(int command, long argument);
  // flock(), with a valid operation.
  [[nodiscard]] virtual long lock_whole(int /*operation*/) { return 0; }
  // Called when any descriptor for the file is closed.
  virtual void on_close() {}
  // Called when the last descriptor for the file has been closed.
  virtual void release() { delete this; }

  bool may_read() const { return ((status_flags + 1) & 1) != 0; }
  bool may_write() const { return ((status_flags + 1) & 2) != 0; }
  bool blocking() const { return (status_flags & O_NONBLOCK) == 0; }
  // Tells the epolls and the threads that wait for any of `events` to look again.
  void notify(uint32_t events);

  const Kind kind;
  bool awaited : 1 = false;        // false only if no thread is waiting for it
  bool is_stored : 1 = false;      // in the store of descriptors
  bool has_datagrams : 1 = false;  // it is a DatagramSocket
  uint16_t status_flags;
  uint32_t descriptor_count = 0;  // a thread that is blocked on it counts as one
  // The head of the list is held inline: nearly every file has one watch, and then it shares a page
  // with the rest of the file's state.
  Watch watches;
};

}  // namespace abreast::guest
