#include "guest/filesystem/changes.h"

#include <unistd.h>

#include <cstdio>

#include "guest/core/clock.h"
#include "guest/core/kernel.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/folder.h"
#include "guest/filesystem/image_file.h"
#include "guest/filesystem/paths.h"

namespace abreast::guest {
namespace {

long find_changeable(int folder_fd, const char* path, Place& place) {
  if (long failure = find_place(folder_fd, path, LastLink::kKeep, place)) return failure;
  if (place.holder == Place::kLog) {
    return refuse("rename or unlink", "a log can only be appended to", EPERM);
  }
  return place.holder == Place::kDevice || place.path.view().empty() ? -EPERM : 0;
}

bool disk_has(const Place& place) {
  struct stat status {};
  return tree::find(folder_of(place.path.view())) == nullptr &&
         kernel(SYS_lstat, place.path.for_kernel(), &status) == 0;
}

// With all that is inside it. It can fail only if the image had no entry for it.
long remove(const Place& place) {
  tree::erase(place.path.view());
  return disk_has(place) ? tree::put(place.path.view(), nullptr) : 0;
}

// If this fails, the caller erases what it has made.
long copy_names(const Place& from, const Place& to) {
  std::string_view folder = from.path.view();
  for (Entry* entry = nullptr; (entry = tree::next_inside(folder, entry)) != nullptr;) {
    std::string_view rest = entry->path.view();
    rest.remove_prefix(folder.size());
    Path path;
    if (!path.append(to.path.view()) || !path.append(rest)) return -ENAMETOOLONG;
    if (long failure = tree::put(path.view(), entry->node)) return failure;
  }
  return tree::put(to.path.view(), from.node);
}

long check_replaceable(const Place& from, const Place& to) {
  if (is_inside(to.path.view(), from.path.view())) return -EINVAL;
  if (!to.exists()) return 0;
  if (from.is_folder() != to.is_folder()) return to.is_folder() ? -EISDIR : -ENOTDIR;
  return to.is_folder() ? check_empty(to) : 0;
}

// Null for what the image doesn't hold. A null `path` means the descriptor itself.
long find_node(int folder_fd, const char* path, LastLink last, Node*& node) {
  if (path == nullptr) {
    auto* file = find_file_of<StoredFile>(folder_fd);
    node = file != nullptr ? file->node() : nullptr;
    return succeed_if_open(folder_fd);
  }
  Place place;
  long result = find_existing(folder_fd, path, last, place);
  node = place.node;
  return result;
}

}  // namespace

long create_at(int folder_fd, const char* path, mode_t mode, Place& place) {
  if (long failure = find_place(folder_fd, path, LastLink::kKeep, place)) return failure;
  return place.exists() ? -EEXIST : create_node(place, mode);
}

long sys_mkdirat(int folder_fd, const char* path, mode_t mode) {
  Place place;
  return create_at(folder_fd, path, S_IFDIR | masked(mode), place);
}

long sys_symlinkat(const char* target, int folder_fd, const char* path) {
  Place place;
  if (long failure = create_at(folder_fd, path, S_IFLNK | ACCESSPERMS, place)) return failure;
  long result = place.node->contents.write(
      {reinterpret_cast<const uint8_t*>(target), std::strlen(target)}, 0);
  if (result < 0) remove(place);
  return std::min(result, 0L);
}

long sys_linkat(int from_fd, const char* from_path, int to_fd, const char* to_path, int flags) {
  Place from;
  Place to;
  LastLink last = last_link((flags & AT_SYMLINK_FOLLOW) == 0);
  if (long failure = find_existing(from_fd, from_path, last, from)) return failure;
  if (long failure = find_place(to_fd, to_path, LastLink::kKeep, to)) return failure;
  if (to.exists()) return -EEXIST;
  if (from.is_folder()) return -EPERM;
  if (long failure = copy_into_image(from)) return failure;
  return tree::put(to.path.view(), from.node);
}

long sys_unlinkat(int folder_fd, const char* path, int flags) {
  Place place;
  if (long failure = find_changeable(folder_fd, path, place)) return failure;
  if (!place.exists()) return -ENOENT;
  if (place.is_folder() != ((flags & AT_REMOVEDIR) != 0)) {
    return place.is_folder() ? -EISDIR : -ENOTDIR;
  }
  if (long failure = place.is_folder() ? check_empty(place) : 0) return failure;
  return remove(place);
}

long sys_renameat2(int from_fd, const char* from_path, int to_fd, const char* to_path,
                   unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) return -EINVAL;
  Place from;
  Place to;
  if (long failure = find_changeable(from_fd, from_path, from)) return failure;
  if (long failure = find_changeable(to_fd, to_path, to)) return failure;
  if (!from.exists()) return -ENOENT;
  if (to.exists() && flags == RENAME_NOREPLACE) return -EEXIST;
  if (from.path.view() == to.path.view() || (from.node != nullptr && from.node == to.node))
    return 0;
  if (long failure = check_replaceable(from, to)) return failure;
  if (long failure = copy_into_image(from)) return failure;
  if (long failure = copy_names(from, to)) {
    if (from.is_folder()) remove(to);
    return failure;
  }
  return remove(from);
}

long sys_truncate(const char* path, int64_t bytes) {
  long fd = sys_openat(AT_FDCWD, path, O_WRONLY | (bytes == 0 ? O_TRUNC : 0), 0);
  if (fd < 0) return fd;
  long result = sys_ftruncate(fd, bytes);
  sys_close(fd);
  return result;
}

long sys_fchmodat(int folder_fd, const char* path, mode_t mode) {
  Node* node = nullptr;
  if (long failure = find_node(folder_fd, path, LastLink::kFollow, node)) return failure;
  if (node != nullptr) node->mode = (node->mode & S_IFMT) | (mode & ALLPERMS);
  return 0;
}

long sys_fchmod(int fd, mode_t mode) { return sys_fchmodat(fd, nullptr, mode); }

long sys_fchownat(int folder_fd, const char* path) { return sys_faccessat(folder_fd, path, F_OK); }

long sys_utimensat(int folder_fd, const char* path, const timespec* times, int flags) {
  Node* node = nullptr;
  LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
  if (long failure = find_node(folder_fd, path, last, node)) return failure;
  if (node == nullptr || (times != nullptr && times[1].tv_nsec == UTIME_OMIT)) return 0;
  bool now = times == nullptr || times[1].tv_nsec == UTIME_NOW;
  node->changed_ns = now ? now_ns() : to_nanoseconds(times[1]);
  return 0;
}

}  // namespace abreast::guest
