// An open file or folder, whoever holds it, and the calls that work on its descriptor.
#pragma once

#include "guest/files/file.h"
#include "guest/filesystem/tree.h"

namespace abreast::guest {

class StoredFile : public File {
 public:
  static constexpr Kind kKind = Kind::kStored;

  // `flags` are those of open().
  explicit StoredFile(int flags) : File(kKind, flags & (O_ACCMODE | O_APPEND)) {}

  long read(Buffers& buffers, int flags) final;
  long write(Buffers& buffers) final;
  long seek(int64_t offset, int whence);

  virtual long read_at(MutableBytes, int64_t /*offset*/) { return -EISDIR; }
  virtual long write_at(Bytes, int64_t /*offset*/) { return -EBADF; }
  virtual int64_t size() const { return 0; }
  virtual long resize(int64_t /*bytes*/) { return -EINVAL; }
  // As getdents64().
  virtual long list(MutableBytes) { return -ENOTDIR; }
  // Null unless the image holds it.
  virtual Node* node() { return nullptr; }
  // Null unless it is a folder.
  virtual const KeptPath* folder_path() const { return nullptr; }

 protected:
  int64_t position_ = 0;
};

long sys_lseek(int fd, int64_t offset, int whence);
long sys_pread64(int fd, void* buffer, size_t count, int64_t offset);
long sys_preadv(int fd, const iovec* vectors, int count, int64_t offset);
long sys_pwrite64(int fd, void* buffer, size_t count, int64_t offset);
long sys_pwritev(int fd, const iovec* vectors, int count, int64_t offset);
long sys_ftruncate(int fd, int64_t bytes);
long sys_fallocate(int fd, int mode, int64_t offset, int64_t bytes);
long sys_sendfile(int fd, int source_fd, int64_t* offset, size_t count);
long sys_getdents64(int fd, uint8_t* entries, size_t bytes);
// For fsync, flock and the like. A file in the image is as safe as it will ever be, and there is no
// other process to lock out.
long succeed_if_open(int fd);

}  // namespace abreast::guest
