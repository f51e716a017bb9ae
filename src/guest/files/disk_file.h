#pragma once

#include <string_view>

#include "guest/files/file.h"

namespace abreast::guest {

// A file or folder that is read, or a log that is appended to. The image holds only its path and
// position. Each machine opens its own copy when it needs to.
class DiskFile final : public File {
 public:
  static constexpr Kind kKind = Kind::kDisk;

  // Opens it for real, with the side effects of O_CREAT and O_TRUNC, and gives a descriptor.
  static long open(const char* path, int flags, mode_t mode);
  ~DiskFile() override;

  long read(Buffers& buffers, int flags) override;
  long write(Buffers& buffers) override;
  long describe(struct stat& status) override;

  const char* path() const { return path_.data(); }
  long read_at(MutableBytes destination, int64_t offset);
  long seek(int64_t offset, int whence);
  long list(void* entries, size_t bytes);

 private:
  DiskFile(const char* path, int flags);

  // Valid until any other DiskFile is used.
  long real_fd();
  long reopen(int flags, mode_t mode);

  std::span<char> path_;
  uint64_t key_;
  int64_t position_ = 0;
};

}  // namespace abreast::guest
