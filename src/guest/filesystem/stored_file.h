// An open file or folder, whoever holds it, and the calls that work on its descriptor.
#pragma once

#include <fcntl.h>

#include "guest/files/file.h"
#include "guest/filesystem/node.h"

namespace abreast::guest {

class StoredFile : public File {
 public:
  static constexpr Kind kKind = Kind::kStored;

  // `flags` are those of open().
  StoredFile(Node& node, int flags);
  ~StoredFile() override;

  [[nodiscard]] long read(Buffers& buffers, int flags) final;
  [[nodiscard]] long write(Buffers& buffers) final;
  long describe(struct stat& status) final;
  [[nodiscard]] long serve_fcntl(int command, long argument) final;
  [[nodiscard]] long lock_whole(int operation) final;
  void on_close() final;
  long seek(int64_t offset, int whence);

  [[nodiscard]] virtual long read_at(MutableBytes, int64_t /*offset*/) { return -EISDIR; }
  [[nodiscard]] virtual long write_at(Bytes, int64_t /*offset*/) { return -EBADF; }
  virtual int64_t size() const { return 0; }
  [[nodiscard]] virtual long resize(int64_t /*bytes*/) { return -EINVAL; }
  [[nodiscard]] virtual long allocate(int64_t /*offset*/, int64_t /*end*/) { return 0; }
  // As getdents64().
  [[nodiscard]] virtual long list(MutableBytes) { return -ENOTDIR; }
  Node& node() const { return node_; }
  bool syncs_each_write() const { return (idle_flags_ & O_DSYNC) != 0; }  // O_SYNC includes it

 protected:
  int64_t position_ = 0;

 private:
  int64_t start_of(int whence) const;
  [[nodiscard]] long lock_records(int command, struct flock& request);
  [[nodiscard]] long set_lock_on_disk(RangeLocks& locks, const RangeLocks::Range& range, bool wait);
  [[nodiscard]] long set_lock(RangeLocks& locks, const RangeLocks::Range& range, bool wait);

  Node& node_;
  int idle_flags_;  // those that only F_GETFL shows, since memory needs no syncing or caching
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
// For fsync and the like. A file in the image is as safe as it will ever be.
long sys_fsync(int fd);
long sys_fadvise64(int fd, int64_t offset, int64_t bytes, int advice);

}  // namespace abreast::guest
