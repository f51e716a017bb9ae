#include "guest/files/file.h"

#include <algorithm>

#include "guest/control.h"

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

size_t Buffers::fill_from(const ChunkQueue& source) {
  return for_each_piece(*this, source.size(),
                        [&](MutableBytes piece, size_t done) { source.peek(piece, done); });
}

size_t Buffers::drain_to(MutableBytes destination) {
  return for_each_piece(*this, destination.size(), [&](MutableBytes piece, size_t done) {
    std::memcpy(destination.data() + done, piece.data(), piece.size());
  });
}

size_t Buffers::drain_to(ChunkQueue& destination, size_t most) {
  return for_each_piece(*this, most,
                        [&](MutableBytes piece, size_t) { destination.append(piece); });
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
