#include "guest/files/file.h"

#include <algorithm>

#include "guest/control.h"
#include "guest/core/refusals.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {

Buffers::Buffers(const iovec* vectors, size_t count) : next_(vectors) {
  for (const iovec& vector : std::span(vectors, count)) remaining_ += vector.iov_len;
}

MutableBytes Buffers::take(size_t most) {
  for (; piece_.empty() && remaining_ > 0; ++next_) {
    piece_ = {static_cast<uint8_t*>(next_->iov_base), next_->iov_len};
  }
  MutableBytes taken = piece_.first(std::min(most, piece_.size()));
  piece_ = piece_.subspan(taken.size());
  remaining_ -= taken.size();
  return taken;
}

namespace {

// Calls `move(piece, bytes before it)` for up to `most` bytes of `buffers`.
template <typename Move>
size_t for_each_piece(Buffers& buffers, size_t most, Move move) {
  size_t total = std::min(most, buffers.remaining());
  for (size_t done = 0; done < total;) {
    MutableBytes piece = buffers.take(total - done);
    move(piece, done);
    done += piece.size();
  }
  return total;
}

}  // namespace

size_t Buffers::fill_from(Bytes source) {
  return for_each_piece(*this, source.size(), [&](MutableBytes piece, size_t done) {
    std::memcpy(piece.data(), source.data() + done, piece.size());
  });
}

size_t Buffers::fill_from(const ChunkQueue& source, size_t skip, size_t most) {
  return for_each_piece(*this, std::min(source.size() - skip, most),
                        [&](MutableBytes piece, size_t done) { source.peek(piece, skip + done); });
}

size_t Buffers::skip(size_t most) {
  return for_each_piece(*this, most, [](MutableBytes, size_t) {});
}

size_t Buffers::drain_to(MutableBytes destination) {
  return for_each_piece(*this, destination.size(), [&](MutableBytes piece, size_t done) {
    std::memcpy(destination.data() + done, piece.data(), piece.size());
  });
}

size_t Buffers::drain_to(ChunkQueue& destination, size_t most) {
  Buffers ahead = *this;
  for_each_piece(ahead, most, [](Bytes piece, size_t) { touch_for_reading(piece); });
  return for_each_piece(*this, most,
                        [&](MutableBytes piece, size_t) { destination.append(piece); });
}

uint32_t new_inode_number() {
  return ++last_inode_number != 0 ? last_inode_number : ++last_inode_number;
}

bool is_lock_command(int command) {
  return command == F_GETLK || command == F_SETLK || command == F_SETLKW ||
         command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW;
}

long File::serve_fcntl(int command, long argument) {
  constexpr int kChangeableFlags = O_NONBLOCK | O_APPEND;
  if (command == F_GETFL) return status_flags;
  if (command == F_SETFL) {
    if ((argument & (O_ASYNC | O_DIRECT)) != 0) {
      return refuse("fcntl", "O_ASYNC, and O_DIRECT on a pipe, are not supported", EINVAL);
    }
    status_flags = (status_flags & ~kChangeableFlags) | (argument & kChangeableFlags);
    return 0;
  }
  if (command == F_GETPIPE_SZ || command == F_SETPIPE_SZ) return -EBADF;
  if (!is_lock_command(command)) {
    return refuse("fcntl", "only duplicating, the flags and locks are supported", EINVAL);
  }
  // A socket, a pipe or a standard stream has one description, so nothing can be in the way.
  if (command == F_GETLK || command == F_OFD_GETLK) {
    reinterpret_cast<struct flock*>(argument)->l_type = F_UNLCK;
  }
  return 0;
}

long File::describe(struct stat& status) {
  status = {};
  status.st_mode = (kind == Kind::kSocket ? S_IFSOCK
                    : kind == Kind::kPipe ? S_IFIFO
                                          : S_IFCHR) |
                   0600;
  status.st_nlink = 1;
  status.st_blksize = kPageBytes;
  return 0;
}

}  // namespace abreast::guest
