#include "guest/files/paths.h"

#include <sys/sysmacros.h>
#include <unistd.h>

#include <climits>
#include <cstdio>

#include "guest/core/entropy.h"
#include "guest/core/kernel.h"
#include "guest/files/descriptors.h"
#include "guest/files/disk_file.h"

namespace abreast::guest {
namespace {

class Device final : public File {
 public:
  enum Type { kNull, kZero, kRandom, kLog };

  explicit Device(Type type) : type_(type) {}

  long read(Buffers& buffers, int) override {
    if (type_ == kNull || type_ == kLog) return 0;
    size_t total = buffers.remaining();
    while (buffers.remaining() > 0) {
      MutableBytes piece = buffers.take();
      type_ == kRandom ? draw_entropy(piece) : void(std::ranges::fill(piece, 0));
    }
    return total;
  }

  long write(Buffers& buffers) override {
    size_t total = buffers.remaining();
    while (buffers.remaining() > 0) {
      MutableBytes piece = buffers.take();
      if (type_ == kLog) kernel(SYS_write, STDERR_FILENO, piece.data(), piece.size());
    }
    return total;
  }

  long describe(struct stat& status) override {
    // libc writes each line at once to what looks like a terminal, so none is lost in a crash.
    constexpr int kTerminalMajor = 136;
    File::describe(status);
    if (type_ == kLog) status.st_rdev = makedev(kTerminalMajor, 0);
    return 0;
  }

 private:
  Type type_;
};

File* open_device(std::string_view path) {
  if (path == "/dev/null") return new Device(Device::kNull);
  if (path == "/dev/zero") return new Device(Device::kZero);
  if (path == "/dev/random" || path == "/dev/urandom") return new Device(Device::kRandom);
  if (path == "/dev/stdout" || path == "/dev/stderr") return new Device(Device::kLog);
  return nullptr;
}

// Calls `use` with a path that needs no descriptor of a folder.
template <typename Use>
long with_whole_path(int folder_fd, const char* path, Use use) {
  if (path == nullptr) return -EFAULT;
  if (strnlen(path, PATH_MAX) == PATH_MAX) return -ENAMETOOLONG;
  if (folder_fd == AT_FDCWD || path[0] == '/') return use(path);
  auto* folder = find_file_of<DiskFile>(folder_fd);
  if (folder == nullptr) return wrong_file(folder_fd, ENOTDIR);
  if (path[0] == 0) return use(folder->path());
  std::array<char, PATH_MAX> whole;
  int length = std::snprintf(whole.data(), whole.size(), "%s/%s", folder->path(), path);
  return length >= PATH_MAX ? -ENAMETOOLONG : use(whole.data());
}

}  // namespace

void open_standard_streams() {
  for (auto type : {Device::kNull, Device::kLog, Device::kLog}) install(new Device(type), 0);
}

long sys_open(const char* path, int flags, mode_t mode) {
  return sys_openat(AT_FDCWD, path, flags, mode);
}

long sys_creat(const char* path, mode_t mode) {
  return sys_open(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}

long sys_openat(int folder_fd, const char* path, int flags, mode_t mode) {
  return with_whole_path(folder_fd, path, [&](const char* whole) {
    if (File* device = open_device(whole)) return install(device, flags);
    if ((flags & O_ACCMODE) == O_RDWR) {
      return refuse("open", "a file is either read-only or a write-only log", EROFS);
    }
    return DiskFile::open(whole, flags, mode);
  });
}

long sys_newfstatat(int folder_fd, const char* path, struct stat* status, int flags) {
  if ((flags & AT_EMPTY_PATH) != 0 && folder_fd != AT_FDCWD && (path == nullptr || path[0] == 0)) {
    return sys_fstat(folder_fd, status);
  }
  return with_whole_path(folder_fd, path, [&](const char* whole) {
    return kernel(SYS_newfstatat, AT_FDCWD, whole, status, flags);
  });
}

long look_at_path(long number, const long* arguments) {
  const auto* path = reinterpret_cast<const char*>(arguments[1]);
  return with_whole_path(arguments[0], path, [&](const char* whole) {
    return kernel(number, AT_FDCWD, whole, arguments[2], arguments[3], arguments[4]);
  });
}

long sys_lseek(int fd, int64_t offset, int whence) {
  auto* file = find_file_of<DiskFile>(fd);
  return file == nullptr ? wrong_file(fd, ESPIPE) : file->seek(offset, whence);
}

long sys_pread64(int fd, uint8_t* buffer, size_t count, int64_t offset) {
  auto* file = find_file_of<DiskFile>(fd);
  return file == nullptr ? wrong_file(fd, ESPIPE) : file->read_at({buffer, count}, offset);
}

long sys_getdents64(int fd, void* entries, size_t bytes) {
  auto* file = find_file_of<DiskFile>(fd);
  return file == nullptr ? wrong_file(fd, ENOTDIR) : file->list(entries, bytes);
}

long succeed_if_open(int fd) { return find_file(fd) == nullptr ? -EBADF : 0; }

}  // namespace abreast::guest
