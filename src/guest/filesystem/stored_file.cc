#include "guest/filesystem/stored_file.h"

#include <unistd.h>

#include "guest/files/descriptors.h"
#include "guest/files/transfer.h"

namespace abreast::guest {
namespace {

// Goes on until a piece falls short. One that fails is left in `buffers`, so that a caller who
// tries again doesn't skip it.
long transfer_at(StoredFile& file, bool writing, Buffers& buffers, int64_t offset) {
  long total = 0;
  while (buffers.remaining() > 0) {
    Buffers rest = buffers;
    MutableBytes piece = rest.take();
    long count =
        writing ? file.write_at(piece, offset + total) : file.read_at(piece, offset + total);
    if (count < 0) return total > 0 ? total : count;
    buffers = rest;
    total += count;
    if (static_cast<size_t>(count) < piece.size()) break;
  }
  return total;
}

long transfer_at(int fd, bool writing, const iovec* vectors, int count, int64_t offset) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr) return wrong_file(fd, ESPIPE);
  if (writing ? !file->may_write() : !file->may_read()) return -EBADF;
  if (offset < 0 || count < 0 || count > IOV_MAX) return -EINVAL;
  Buffers buffers(vectors, count);
  return transfer_at(*file, writing, buffers, offset);
}

}  // namespace

long StoredFile::read(Buffers& buffers, int) {
  long count = transfer_at(*this, false, buffers, position_);
  position_ += std::max(count, 0L);
  return count;
}

long StoredFile::write(Buffers& buffers) {
  if ((status_flags & O_APPEND) != 0) position_ = size();
  long count = transfer_at(*this, true, buffers, position_);
  position_ += std::max(count, 0L);
  return count;
}

long StoredFile::seek(int64_t offset, int whence) {
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {
    if (offset < 0 || offset >= size()) return -ENXIO;
    return position_ = whence == SEEK_DATA ? offset : size();
  }
  if (whence != SEEK_SET && whence != SEEK_CUR && whence != SEEK_END) return -EINVAL;
  int64_t start = whence == SEEK_SET ? 0 : whence == SEEK_CUR ? position_ : size();
  return __builtin_add_overflow(start, offset, &offset) || offset < 0 ? -EINVAL
                                                                      : position_ = offset;
}

long sys_lseek(int fd, int64_t offset, int whence) {
  auto* file = find_file_of<StoredFile>(fd);
  return file == nullptr ? wrong_file(fd, ESPIPE) : file->seek(offset, whence);
}

long sys_pread64(int fd, void* buffer, size_t count, int64_t offset) {
  iovec vector{buffer, count};
  return sys_preadv(fd, &vector, 1, offset);
}

long sys_preadv(int fd, const iovec* vectors, int count, int64_t offset) {
  return transfer_at(fd, false, vectors, count, offset);
}

long sys_pwrite64(int fd, void* buffer, size_t count, int64_t offset) {
  iovec vector{buffer, count};
  return sys_pwritev(fd, &vector, 1, offset);
}

long sys_pwritev(int fd, const iovec* vectors, int count, int64_t offset) {
  return transfer_at(fd, true, vectors, count, offset);
}

long sys_ftruncate(int fd, int64_t bytes) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || !file->may_write() || bytes < 0) return wrong_file(fd, EINVAL);
  return file->resize(bytes);
}

long sys_fallocate(int fd, int mode, int64_t offset, int64_t bytes) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || !file->may_write()) return -EBADF;
  if (mode != 0) return -EOPNOTSUPP;
  int64_t end = 0;
  if (offset < 0 || bytes <= 0 || __builtin_add_overflow(offset, bytes, &end)) return -EINVAL;
  return end > file->size() ? file->resize(end) : 0;
}

long sys_sendfile(int fd, int source_fd, int64_t* offset, size_t count) {
  auto* source = find_file_of<StoredFile>(source_fd);
  if (source == nullptr) return wrong_file(source_fd, EINVAL);
  if (!source->may_read()) return -EBADF;
  if (offset != nullptr && *offset < 0) return -EINVAL;
  int64_t start = offset != nullptr ? *offset : source->seek(0, SEEK_CUR);
  constexpr size_t kBlockBytes = 16 << 10;
  auto* block = static_cast<uint8_t*>(heap::allocate(kBlockBytes));
  size_t total = 0;
  long moved = 0;
  while (total < count && source != nullptr) {
    long got = source->read_at({block, std::min(kBlockBytes, count - total)}, start + total);
    moved = got <= 0 ? got : sys_write(fd, block, got);
    source = find_file_of<StoredFile>(source_fd);  // another thread may have closed it meanwhile
    if (moved > 0) total += moved;
    if (moved <= 0 || moved < got) break;
  }
  heap::release(block, kBlockBytes);
  if (offset != nullptr) {
    *offset = start + total;
  } else if (source != nullptr) {
    source->seek(start + total, SEEK_SET);
  }
  return total > 0 ? static_cast<long>(total) : moved;
}

long sys_getdents64(int fd, uint8_t* entries, size_t bytes) {
  auto* file = find_file_of<StoredFile>(fd);
  return file == nullptr ? wrong_file(fd, ENOTDIR) : file->list({entries, bytes});
}

long succeed_if_open(int fd) { return find_file(fd) == nullptr ? -EBADF : 0; }

}  // namespace abreast::guest
