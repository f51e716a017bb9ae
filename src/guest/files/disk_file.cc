#include "guest/files/disk_file.h"

#include <unistd.h>
#include <xxhash.h>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/files/descriptors.h"

namespace abreast::guest {
namespace {

OpenedFile& slot_for(uint64_t key) {
  return machine().opened_files[key % machine().opened_files.size()];
}

}  // namespace

DiskFile::DiskFile(const char* path, int flags) : File(kKind, flags & (O_ACCMODE | O_APPEND)) {
  size_t bytes = std::strlen(path) + 1;
  path_ = {static_cast<char*>(std::memcpy(heap::allocate(bytes), path, bytes)), bytes};
  key_ = XXH3_64bits_withSeed(path, bytes, flags & O_ACCMODE) | uint64_t{1} << 63;
}

DiskFile::~DiskFile() { heap::release(path_.data(), path_.size()); }

long DiskFile::open(const char* path, int flags, mode_t mode) {
  auto* file = new DiskFile(path, flags);
  int wanted = O_DIRECTORY | O_NOFOLLOW;
  if ((flags & O_ACCMODE) == O_WRONLY) wanted |= O_CREAT | O_EXCL | O_TRUNC;
  long result = file->reopen(flags & wanted, mode);
  struct stat status {};
  if (result >= 0) result = file->describe(status);
  if (result >= 0 && !S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) {
    result = refuse("open", "a device or a named pipe can't be checkpointed", EPERM);
  }
  if (result >= 0) return install(file, flags);
  delete file;
  return result;
}

long DiskFile::reopen(int flags, mode_t mode) {
  int access = (status_flags & O_ACCMODE) == O_WRONLY ? O_WRONLY | O_APPEND : O_RDONLY;
  long fd = kernel(SYS_open, path(), access | flags | O_NONBLOCK | O_NOCTTY, mode);
  if (fd < 0) return fd;
  OpenedFile& slot = slot_for(key_);
  if (slot.key != 0) kernel(SYS_close, slot.fd);
  slot = {key_, static_cast<int>(fd)};
  return fd;
}

long DiskFile::real_fd() {
  if (slot_for(key_).key == key_) return slot_for(key_).fd;
  // The twin may have created the log on its own machine only.
  return reopen((status_flags & O_ACCMODE) == O_WRONLY ? O_CREAT : 0, 0600);
}

long DiskFile::read_at(MutableBytes destination, int64_t offset) {
  long fd = real_fd();
  return fd < 0 ? fd : kernel(SYS_pread64, fd, destination.data(), destination.size(), offset);
}

long DiskFile::read(Buffers& buffers, int) {
  long total = 0;
  while (buffers.remaining() > 0) {
    MutableBytes piece = buffers.take();
    long count = read_at(piece, position_);
    if (count < 0) return total > 0 ? total : count;
    position_ += count;
    total += count;
    if (static_cast<size_t>(count) < piece.size()) break;
  }
  return total;
}

// A full disk on one machine must not make the twins differ, so a log always seems to succeed.
long DiskFile::write(Buffers& buffers) {
  size_t total = buffers.remaining();
  for (long fd = real_fd(); buffers.remaining() > 0;) {
    MutableBytes piece = buffers.take();
    kernel(SYS_write, fd, piece.data(), piece.size());
  }
  position_ += total;
  return total;
}

long DiskFile::describe(struct stat& status) {
  long fd = real_fd();
  return fd < 0 ? fd : kernel(SYS_fstat, fd, &status);
}

long DiskFile::seek(int64_t offset, int whence) {
  if (whence == SEEK_CUR || (whence == SEEK_END && (status_flags & O_ACCMODE) == O_WRONLY)) {
    offset += position_;
  } else if (whence != SEEK_SET) {
    offset = kernel(SYS_lseek, real_fd(), offset, whence);
  }
  return offset < 0 ? -EINVAL : position_ = offset;
}

long DiskFile::list(void* entries, size_t bytes) {
  long fd = real_fd();
  if (fd < 0) return fd;
  kernel(SYS_lseek, fd, position_, SEEK_SET);
  long result = kernel(SYS_getdents64, fd, entries, bytes);
  position_ = kernel(SYS_lseek, fd, 0, SEEK_CUR);
  return result;
}

}  // namespace abreast::guest
