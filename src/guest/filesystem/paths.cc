#include "guest/filesystem/paths.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/folder.h"
#include "guest/filesystem/log.h"
#include "guest/filesystem/regular_file.h"
#include "guest/filesystem/stored_file.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

constexpr int kMaxPreparations = 3;

mode_t creation_mask = 022;

long open_nameless(int flags, mode_t mode) {
  return open_regular_file(*HeldNode(new Node(S_IFREG | mode)), flags);
}

long open_regular(Place& place, int flags, mode_t mode) {
  bool emptying = (flags & O_TRUNC) != 0;
  bool writing = (flags & O_ACCMODE) != O_RDONLY || emptying;
  if (place.holder == Place::kDisk && !writing) {
    return is_report(place.path.view()) ? open_report(place, flags) : open_disk_file(place, flags);
  }
  if (is_report(place.path.view()) && place.holder != Place::kImage) {
    return refuse("open", "a guest can't change the kernel's settings", EACCES);
  }
  if (long failure = check_free_descriptor()) return failure;
  const bool only_copies = place.holder == Place::kDisk && !emptying && place.status.st_nlink == 1;
  long result =
      place.exists() ? copy_into_image(place, emptying) : create_node(place, S_IFREG | mode);
  if (result < 0) return result;
  if (only_copies) tree::note_original(place.path);
  if ((flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND)) {
    remark_at_start(
        "The server appends to %s, which is kept in memory. If it is a log, name it in "
        "guest.logs.",
        place.path.for_kernel());
  }
  if (emptying) place.node->resize(0);
  return open_regular_file(*place.node, flags);
}

}  // namespace

void start_filesystem() {
  open_standard_streams();
  note_programs_path();
  DiskNumber::keep_libraries_numbers();
  std::array<char, PATH_MAX> folder;
  bool known = kernel(SYS_getcwd, folder.data(), folder.size()) > 0 && folder[0] == '/';
  if (known && folder[1] != 0) working_folder().assign(folder.data());
}

long sys_openat(int folder_fd, const char* path, int flags, mode_t mode) {
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  bool exclusive = (flags & (O_CREAT | O_EXCL)) == (O_CREAT | O_EXCL);
  Place place;
  if ((flags & O_CREAT) != 0 && path != nullptr && std::string_view(path).ends_with('/')) {
    if (long failure = find_name(folder_fd, path, place)) return failure;
    if (place.ending == Place::Ending::kSlash) return -EISDIR;
  }
  LastLink last = last_link(exclusive || (flags & O_NOFOLLOW) != 0);
  const long result = find_place(folder_fd, path, last, place);
  if ((flags & O_CREAT) != 0 && place.was_linked_with_slash && (result == 0 || result == -ENOTDIR))
    return -EISDIR;
  if (result != 0) return result;
  while ((flags & O_TRUNC) != 0 && place.node != nullptr && place.node->is_anothers_turn()) {
    wait_for_next_batch();
    if (long failure = find_place(folder_fd, path, last, place)) return failure;
  }
  HeldNode prepared;
  // Again if the path has come to name another file meanwhile, but not for ever.
  for (int tries = 0; tries < kMaxPreparations && !exclusive; ++tries) {
    if ((flags & (O_TRUNC | O_PATH | O_DIRECTORY)) != 0) break;
    if ((flags & O_ACCMODE) != O_RDONLY) {
      prepared = copy_ahead(place);
    } else if (long failure = read_ahead(place, prepared)) {
      return failure;
    }
    if (prepared == nullptr) break;
    if (long failure = find_place(folder_fd, path, last, place)) return failure;
    if (place.node == prepared.get()) break;
  }
  if (!place.exists()) {
    if ((flags & O_CREAT) == 0) return -ENOENT;
    return place.is_for_log ? open_log(place, flags) : open_regular(place, flags, masked(mode));
  }
  if (exclusive) return -EEXIST;
  if (place.holder == Place::kLog) return open_log(place, flags);
  if (place.is_folder()) {
    if ((flags & O_TMPFILE) == O_TMPFILE) return open_nameless(flags, masked(mode));
    return (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) == 0 ? open_folder(place, flags) : -EISDIR;
  }
  if ((flags & (O_PATH | O_DIRECTORY)) == O_PATH && !S_ISREG(place.status.st_mode)) {
    return refuse("open", "O_PATH is only for folders and regular files", EINVAL);
  }
  if ((flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if (S_ISLNK(place.status.st_mode)) return -ELOOP;
  if (place.holder == Place::kDevice) return install(open_device(place.path.view()), flags);
  if (S_ISREG(place.status.st_mode)) return open_regular(place, flags, 0);
  return refuse("open", "a device or a named pipe can't be checkpointed", EPERM);
}

long sys_creat(const char* path, mode_t mode) {
  return sys_openat(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}

long sys_memfd_create(const char*, unsigned flags) {
  if ((flags & ~(MFD_CLOEXEC | MFD_ALLOW_SEALING)) != 0) {
    return refuse("memfd_create", "only MFD_CLOEXEC and MFD_ALLOW_SEALING are supported", EINVAL);
  }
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

long sys_faccessat(int folder_fd, const char* path, int mode) {
  return sys_faccessat2(folder_fd, path, mode, 0);
}

// Anything may be written, since only the image changes.
long sys_faccessat2(int folder_fd, const char* path, int mode, int flags) {
  if ((mode & ~(R_OK | W_OK | X_OK)) != 0) return -EINVAL;
  if ((flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) != 0) {
    return refuse("faccessat2", "only AT_EACCESS and AT_SYMLINK_NOFOLLOW are supported", EINVAL);
  }
  Place place;
  LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
  if (long failure = find_existing(folder_fd, path, last, place)) return failure;
  if (place.holder == Place::kDisk && !S_ISLNK(place.status.st_mode)) {
    return kernel(SYS_access, place.path.for_kernel(), mode & ~W_OK);
  }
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
             .f_blocks = gauge(Limit::kFiles).limit / kPageBytes,
             .f_bfree = Contents::free_bytes() / kPageBytes,
             .f_bavail = Contents::free_bytes() / kPageBytes,
             .f_files = gauge(Limit::kFileNames).limit,
             .f_ffree = gauge(Limit::kFileNames).room(),
             .f_namelen = NAME_MAX,
             .f_frsize = kPageBytes};
  return 0;
}

long sys_fstatfs(int fd, struct statfs* status) {
  return find_file(fd) == nullptr ? -EBADF : sys_statfs("/", status);
}

long sys_getcwd(char* path, size_t bytes) {
  if (working_folder().is_removed()) return -ENOENT;
  std::string_view folder = working_folder().for_kernel();
  if (folder.size() >= bytes) return -ERANGE;
  path[folder.copy(path, bytes)] = 0;
  return folder.size() + 1;
}

long sys_chdir(const char* path) {
  Place place;
  if (long failure = find_existing(AT_FDCWD, path, LastLink::kFollow, place)) return failure;
  if (!place.is_folder()) return -ENOTDIR;
  if (long failure = sys_faccessat(AT_FDCWD, path, X_OK)) return failure;
  working_folder().assign(place.path.view());
  return 0;
}

long sys_fchdir(int fd) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || file->folder_path() == nullptr) return wrong_file(fd, ENOTDIR);
  if (file->folder_path()->is_removed()) return -ENOENT;
  return sys_chdir(file->folder_path()->for_kernel());
}

long sys_umask(mode_t mask) { return std::exchange(creation_mask, mask & ACCESSPERMS); }

mode_t masked(mode_t mode) { return mode & ALLPERMS & ~creation_mask; }

}  // namespace abreast::guest
