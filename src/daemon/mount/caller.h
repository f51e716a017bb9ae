// What a thread that waits for this mount has asked of Linux. FUSE's requests leave some of that
// out.
//
// It is read from /proc, which needs CAP_SYS_PTRACE. A call by io_uring shows nothing.
// journal/bugs/980-an-append-by-a-flag-overwrote-data.md
#pragma once

#include <fcntl.h>
#include <sys/uio.h>

#include <array>
#include <optional>

#include "base/bytes.h"

namespace abreast::daemon {

class Caller {
 public:
  // Nothing if the thread has yet to fall asleep, which the second waits for.
  static std::optional<Caller> look_at(pid_t thread);
  static Caller await(pid_t thread);

  // Whether it is in a read() or the like, which asks the mount whatever Linux has cached.
  bool reads_directly() const;
  bool truncates() const;
  // For a write to a file that is open with `open_flags`. Nothing if its call doesn't show that.
  std::optional<bool> appends(int open_flags) const;
  // Whether Linux may cut its write into several requests, though one call could carry it.
  bool has_many_pieces() const;
  // Whether it is in AIO's io_submit(), so that only submitted() shows its write.
  bool submits() const;

  // These read its memory, and so may wait for a volume: see let_thread_use_volumes().
  // As if it had called pwritev2() instead. Of several writes, only flags that all share are shown.
  Caller submitted() const;
  // Whether it is in a write() or writev() whose bytes begin so.
  bool writes(Bytes first) const;
  // All bytes of its writev() that RLIMIT_FSIZE allows at `offset`. None if they are too many or
  // can't be read.
  Buffer gather(uint64_t offset) const;
  // What it has given to fcntl(), if that counts from the end of the file.
  std::optional<struct flock> lock_from_end() const;

 private:
  explicit Caller(pid_t thread) : thread_(thread) {}
  bool is_writev() const;
  std::vector<iovec> pieces() const;
  uint64_t most_file_bytes() const;
  bool fetch(const iovec& own, std::span<const iovec> theirs) const;

  pid_t thread_;
  long number_ = -1;
  std::array<uint64_t, 6> arguments_{};
};

}  // namespace abreast::daemon
