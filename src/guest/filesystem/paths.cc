#include "guest/filesystem/paths.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/disk_file.h"
#include "guest/filesystem/folder.h"
#include "guest/filesystem/image_file.h"

namespace abreast::guest {
namespace {

mode_t creation_mask = 022;

bool is_report(const Place& place) {
  return is_inside(place.path.view(), "/proc") || is_inside(place.path.view(), "/sys");
}

long open_nameless(int flags, mode_t mode) {
  auto* node = new Node(S_IFREG | mode);
  long result = open_image_file(*node, flags);
  node->release();
  return result;
}

long open_regular(Place& place, int flags, mode_t mode) {
  bool writing = (flags & O_ACCMODE) != O_RDONLY;
  if (place.holder == Place::kDisk && !writing) {
    return is_report(place) ? open_report(place, flags) : open_disk_file(place, flags);
  }
  if (is_report(place)) return refuse("open", "a guest can't change the kernel's settings", EACCES);
  bool emptying = writing && (flags & O_TRUNC) != 0;
  long result = !place.exists() ? create_node(place, S_IFREG | mode)
                : place.holder == Place::kDisk && emptying
                    ? create_node(place, place.status.st_mode)
                    : copy_into_image(place);
  if (result < 0) return result;
  if ((flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND)) {
    remark_at_start(
        "The server appends to %s, which is kept in memory. If it is a log, name it in "
        "guest.logs.",
        place.path.for_kernel());
  }
  result = open_image_file(*place.node, flags);
  if (result >= 0 && emptying) sys_ftruncate(result, 0);
  return result;
}

}  // namespace

void start_filesystem() {
  open_standard_streams();
  std::array<char, PATH_MAX> folder;
  bool known = kernel(SYS_getcwd, folder.data(), folder.size()) > 0 && folder[0] == '/';
  set_working_folder(known ? folder.data() : "/");
}

long sys_openat(int folder_fd, const char* path, int flags, mode_t mode) {
  bool exclusive = (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
  Place place;
  LastLink last = last_link(exclusive || (flags & O_NOFOLLOW) != 0);
  if (long failure = find_place(folder_fd, path, last, place)) return failure;
  if (!place.exists()) {
    if ((flags & O_CREAT) == 0) return -ENOENT;
    return open_regular(place, flags, masked(mode));
  }
  if (place.holder == Place::kLog) return open_log(place, flags, masked(mode) | S_IWUSR);
  if (exclusive) return -EEXIST;
  if (place.is_folder()) {
    if ((flags & O_TMPFILE) == O_TMPFILE) return open_nameless(flags, masked(mode));
    return (flags & O_ACCMODE) == O_RDONLY ? open_folder(place, flags) : -EISDIR;
  }
  if (S_ISLNK(place.status.st_mode)) return -ELOOP;
  if ((flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if (place.holder == Place::kDevice) return install(open_device(place.path.view()), flags);
  if (S_ISREG(place.status.st_mode)) return open_regular(place, flags, 0);
  return refuse("open", "a device or a named pipe can't be checkpointed", EPERM);
}

long sys_creat(const char* path, mode_t mode) {
  return sys_openat(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}

long sys_memfd_create(const char*, unsigned flags) {
  return open_nameless(O_RDWR | ((flags & MFD_CLOEXEC) != 0 ? O_CLOEXEC : 0), ACCESSPERMS);
}

long sys_newfstatat(int folder_fd, const char* path, struct stat* status, int flags) {
  if ((flags & AT_EMPTY_PATH) != 0 && (path == nullptr || path[0] == 0)) {
    if (folder_fd != AT_FDCWD) return sys_fstat(folder_fd, status);
    path = ".";
  }
  Place place;
  LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
  if (long failure = find_existing(folder_fd, path, last, place)) return failure;
  *status = place.status;
  return 0;
}

// Anything may be written, since only the image changes.
long sys_faccessat(int folder_fd, const char* path, int mode) {
  Place place;
  if (long failure = find_existing(folder_fd, path, LastLink::kFollow, place)) return failure;
  if (place.holder == Place::kDisk)
    return kernel(SYS_access, place.path.for_kernel(), mode & ~W_OK);
  return (mode & X_OK) != 0 && (place.status.st_mode & S_IXUSR) == 0 ? -EACCES : 0;
}

long sys_readlinkat(int folder_fd, const char* path, uint8_t* target, size_t bytes) {
  Place place;
  if (long failure = find_existing(folder_fd, path, LastLink::kKeep, place)) return failure;
  return read_link(place, {target, bytes});
}

long sys_statfs(const char* path, struct statfs* status) {
  if (long failure = sys_faccessat(AT_FDCWD, path, F_OK)) return failure;
  *status = {.f_type = TMPFS_MAGIC,
             .f_bsize = kPageBytes,
             .f_blocks = control().file_bytes / kPageBytes,
             .f_bfree = Contents::free_bytes() / kPageBytes,
             .f_bavail = Contents::free_bytes() / kPageBytes,
             .f_namelen = NAME_MAX,
             .f_frsize = kPageBytes};
  return 0;
}

long sys_fstatfs(int fd, struct statfs* status) {
  return find_file(fd) == nullptr ? -EBADF : sys_statfs("/", status);
}

long sys_getcwd(char* path, size_t bytes) {
  std::string_view folder = working_folder().empty() ? "/" : working_folder();
  if (folder.size() >= bytes) return -ERANGE;
  path[folder.copy(path, bytes)] = 0;
  return folder.size() + 1;
}

long sys_chdir(const char* path) {
  Place place;
  if (long failure = find_existing(AT_FDCWD, path, LastLink::kFollow, place)) return failure;
  if (!place.is_folder()) return -ENOTDIR;
  if (long failure = sys_faccessat(AT_FDCWD, path, X_OK)) return failure;
  set_working_folder(place.path.view());
  return 0;
}

long sys_fchdir(int fd) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || file->folder_path() == nullptr) return wrong_file(fd, ENOTDIR);
  return sys_chdir(file->folder_path()->for_kernel());
}

long sys_umask(mode_t mask) { return std::exchange(creation_mask, mask & ACCESSPERMS); }

mode_t masked(mode_t mode) { return mode & ALLPERMS & ~creation_mask; }

}  // namespace abreast::guest
