#include "guest/filesystem/paths.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/access.h"
#include "guest/filesystem/changes.h"
#include "guest/filesystem/data_files.h"
#include "guest/filesystem/devices.h"
#include "guest/filesystem/disk/disk.h"
#include "guest/filesystem/folder.h"
#include "guest/filesystem/log.h"
#include "guest/filesystem/name_files.h"
#include "guest/filesystem/regular_file.h"
#include "guest/filesystem/short_cuts_file.h"
#include "guest/filesystem/stored_file.h"
#include "guest/filesystem/volumes.h"
#include "guest/threads/turns.h"

namespace abreast::guest {
namespace {

constexpr int kMaxPreparations = 3;

long open_nameless(int flags, mode_t mode) {
  return open_regular_file(*HeldNode(new Node(S_IFREG | mode)), flags);
}

bool is_writing(int flags) { return (flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY; }

// For something in the image.
long check_opening(const Place& place, int flags) {
  const int wanted = ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0) | (is_writing(flags) ? W_OK : 0);
  return (flags & O_PATH) != 0 ? 0 : check_mode(place.status, wanted);
}

bool is_machines_file(const Place& place) {
  return place.holder == Place::kDisk && S_ISREG(place.status.st_mode) &&
         !is_report(place.path.view());
}

// SQLite learns of changes to a database in WAL mode only through memory that it shares with the
// writer. Without that it would answer from its cache for ever, though it only reads.
__attribute__((noinline)) bool is_log_of_machines_database(const Place& place) {
  constexpr std::string_view kEnding = "-wal";
  if (!place.is_in_machines_folder() || !place.path.view().ends_with(kEnding)) return false;
  Path database = place.path;
  database.cut_to(database.view().size() - kEnding.size());
  Place found;
  return find_place(AT_FDCWD, database.for_kernel(), LastLink::kKeep, found) == 0 &&
         is_machines_file(found);
}

long open_machines_file(const Place& place, int flags) {
  if (is_writing(flags)) return refuse_change("open", folder_of(place.path.view()));
  HeldNode node;
  if (long failure = disk::open(place.path, place.node, node)) return failure;
  if (is_machines_file(place)) data_files::note_open(place.path.view());
  return open_regular_file(*node, flags);
}

long open_regular(Place& place, int flags, mode_t mode) {
  if (is_report(place.path.view()) && place.holder != Place::kImage) {
    if (place.exists() && !is_writing(flags)) return open_report(place, flags);
    return refuse("open", "a guest can't change the kernel's settings", EACCES);
  }
  if (is_log_of_machines_database(place))
    return refuse_change("open", folder_of(place.path.view()));
  if (place.holder == Place::kDisk) return open_machines_file(place, flags);
  if (long failure = check_free_descriptor()) return failure;
  const bool existed = place.exists();
  if (long failure = existed ? check_opening(place, flags) : create(place, S_IFREG | mode))
    return failure;
  if ((flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND) && place.folder != nullptr &&
      !volumes::include(*place.folder)) {
    remark_at_start(
        "The server appends to %s, which is kept in memory. If it is only a log, name it in "
        "guest.logs. If other programs need it, add its folder to guest.volumes.",
        place.path.for_kernel());
  }
  if (long failure = (flags & O_TRUNC) != 0 && existed ? place.node->resize(0) : 0) return failure;
  return open_regular_file(*place.node, flags);
}

// A file in the image is opened afresh, as on Linux. Anything else gets one more descriptor.
long open_standard_stream(int fd, Place& place, int flags) {
  File* file = find_file(fd);
  if (file == nullptr) return -ENOENT;
  if (file->kind == File::Kind::kSocket) return -ENXIO;
  auto* stored = find_file_of<StoredFile>(fd);
  if (stored == nullptr || stored->node().is_folder() || stored->node().is_on_disk())
    return install(file, flags & O_CLOEXEC);
  place.holder = Place::kImage;
  place.node = &stored->node();
  place.node->describe(place.status);
  return open_regular(place, flags, 0);
}

}  // namespace

void start_filesystem() {
  open_standard_streams();
  note_programs_path();
  DiskNumber::keep_libraries_numbers();
  tree::start();
}

void found_filesystem() {
  Path path;
  std::string_view text = control().working_folder.data();
  if (!path.append(text == "/" ? "" : text)) die("The guest's folder has too long a path.");
  Node* node = tree::find(path.view());
  if (node != nullptr && node->is_folder()) return set_working_folder(HeldNode(&node->hold()));
  if (control().works_in_volume != 0) give_up("guest.folder is in a volume that lacks that folder");
  struct stat status {};
  if (disk::look(path, false, status) != 0) status.st_mode = S_IFDIR;  // its user can't reach it
  set_working_folder(HeldNode(new Node(path.view(), status, nullptr)));
}

long sys_openat(int folder_fd, const char* path, int flags, mode_t mode) {
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  if (std::optional<long> amended = open_name_file(path, flags)) return *amended;
  if (std::optional<long> own = open_short_cuts_file(path, flags)) return *own;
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
    if (is_writing(flags) || (flags & (O_PATH | O_DIRECTORY)) != 0 || !is_machines_file(place))
      break;
    if (long failure = disk::read_ahead(place.path, place.node, place.status.st_size, prepared))
      return failure;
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
    const bool is_in_image = place.holder == Place::kImage;
    if ((flags & O_TMPFILE) == O_TMPFILE) {
      if (is_in_image && check_mode(place.status, W_OK | X_OK) != 0) return -EACCES;
      return open_nameless(flags, masked(mode));
    }
    if ((flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != 0) return -EISDIR;
    if (long failure = is_in_image ? check_opening(place, flags) : 0) return failure;
    return open_folder(*hold_node(place), flags);
  }
  if ((flags & (O_PATH | O_DIRECTORY)) == O_PATH && !S_ISREG(place.status.st_mode)) {
    return refuse("open", "O_PATH is only for folders and regular files", EINVAL);
  }
  if ((flags & O_DIRECTORY) != 0) return -ENOTDIR;
  if (S_ISLNK(place.status.st_mode)) return -ELOOP;
  if (const auto fd = standard_stream_at(place.path.view()))
    return open_standard_stream(*fd, place, flags);
  if (place.holder == Place::kDevice) return install(open_device(place.path.view()), flags);
  if (S_ISREG(place.status.st_mode)) return open_regular(place, flags, 0);
  if (place.path.view() == "/dev/tty") return -ENXIO;  // as for any process without a terminal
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

long sys_faccessat2(int folder_fd, const char* path, int mode, int flags) {
  if ((mode & ~(R_OK | W_OK | X_OK)) != 0) return -EINVAL;
  if ((flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) != 0) {
    return refuse("faccessat2", "only AT_EACCESS and AT_SYMLINK_NOFOLLOW are supported", EINVAL);
  }
  Place place;
  LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
  if (long failure = find_existing(folder_fd, path, last, place)) return failure;
  if (place.holder == Place::kImage) return check_mode(place.status, mode);
  if (place.holder != Place::kDisk) return (mode & X_OK) != 0 ? -EACCES : 0;
  if ((mode & W_OK) != 0 && is_machines_file(place))
    return refuse_change("access", folder_of(place.path.view()));
  // A folder that leads to something in the image is there whatever this disk has.
  if (S_ISLNK(place.status.st_mode) || tree::find(place.path.view()) != nullptr) return 0;
  return disk::check_access(place.path, mode & ~W_OK);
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
  Path found;
  if (long failure = tree::path_of(working_folder(), found)) return failure;
  std::string_view folder = found.for_kernel();
  if (folder.size() >= bytes) return -ERANGE;
  path[folder.copy(path, bytes)] = 0;
  return folder.size() + 1;
}

long sys_chdir(const char* path) {
  Place place;
  if (long failure = find_existing(AT_FDCWD, path, LastLink::kFollow, place)) return failure;
  if (!place.is_folder()) return -ENOTDIR;
  if (long failure = sys_faccessat(AT_FDCWD, path, X_OK)) return failure;
  set_working_folder(hold_node(place));
  return 0;
}

long sys_fchdir(int fd) {
  auto* file = find_file_of<StoredFile>(fd);
  if (file == nullptr || !file->node().is_folder()) return wrong_file(fd, ENOTDIR);
  Path path;
  if (long failure = tree::path_of(file->node(), path)) return failure;
  return sys_chdir(path.for_kernel());
}

long sys_umask(mode_t mask) {
  return std::exchange(this_process().creation_mask, mask & ACCESSPERMS);
}

mode_t masked(mode_t mode) { return mode & ALLPERMS & ~this_process().creation_mask; }

}  // namespace abreast::guest
