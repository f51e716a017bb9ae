#include "guest/filesystem/changes.h"

#include <unistd.h>

#include <cstdio>

#include "guest/core/identity.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/access.h"
#include "guest/filesystem/claims.h"
#include "guest/filesystem/paths.h"
#include "guest/filesystem/stored_file.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {
namespace {

long refuse_change_of_log() {
  return refuse("rename or unlink", "a log can only be appended to", EPERM);
}

long find_changeable(int folder_fd, const char* path, Place& place) {
  if (long failure = find_name(folder_fd, path, place)) return failure;
  if (place.holder == Place::kLog) return refuse_change_of_log();
  bool fixed = place.holder == Place::kDevice || place.path.view().empty() ||
               is_inside(place.path.view(), "/proc");
  return fixed ? -EPERM : 0;
}

long find_free_name(int folder_fd, const char* path, bool is_for_folder, Place& place) {
  if (long failure = find_name(folder_fd, path, place)) return failure;
  if (place.exists()) return -EEXIST;
  return place.ending == Place::Ending::kName || is_for_folder ? 0 : -ENOENT;
}

bool ends_in_dots(const Place& place) {
  return place.ending == Place::Ending::kDot || place.ending == Place::Ending::kTwoDots;
}

// Calls `change(its folder, its name)`, which may make, replace or remove what is at `place`.
template <typename Change>
long change_name(const char* call, Place& place, Change change) {
  if (long failure = check_change_of_name(call, place)) return failure;
  const std::string_view path = place.path.view();
  if (!place.is_in_machines_folder()) return change(*place.folder, name_of(path));
  place.folder = enter_machines_folder(folder_of(path));
  if (place.folder == nullptr) return -ENOSPC;
  const HeldNode folder(&place.folder->hold());
  const long result = change(*folder, name_of(path));
  if (result == 0)
    tree::find(*folder, name_of(path)) != nullptr ? claims::take(path) : claims::release(path);
  tree::prune(*folder);
  return result;
}

// As Debian's fs.protected_hardlinks has it.
bool may_link(const struct stat& status) {
  const bool is_harmless = S_ISREG(status.st_mode) && (status.st_mode & S_ISUID) == 0 &&
                           (status.st_mode & (S_ISGID | S_IXGRP)) != (S_ISGID | S_IXGRP);
  return acts_as_owner(status) || (is_harmless && check_mode(status, R_OK | W_OK) == 0);
}

// In the order in which Linux finds these.
long check_rename(const Place& from, const Place& to) {
  if (is_inside(to.path.view(), from.path.view())) return -EINVAL;
  if (is_inside(from.path.view(), to.path.view())) return -ENOTEMPTY;
  if (from.holder != Place::kImage || (to.holder == Place::kImage && from.node == to.node))
    return 0;
  if (long failure = refusal_by_mode(from)) return failure;
  if (long failure = refusal_by_mode(to)) return failure;
  if (to.holder != Place::kImage || from.is_folder() == to.is_folder()) return 0;
  return to.is_folder() ? -EISDIR : -ENOTDIR;
}

long remove(Place& place, bool is_folder) {
  return change_name("unlink", place, [&](Node& folder, std::string_view name) {
    return tree::remove(folder, name, is_folder);
  });
}

}  // namespace

long create(Place& place, mode_t mode) {
  return change_name("open", place, [&](Node& folder, std::string_view name) {
    return tree::make(folder, name, mode, own_user(), own_group(), place.node);
  });
}

long create_at(int folder_fd, const char* path, mode_t mode, Place& place) {
  if (long failure = find_free_name(folder_fd, path, S_ISDIR(mode), place)) return failure;
  return create(place, mode);
}

long sys_mkdirat(int folder_fd, const char* path, mode_t mode) {
  Place place;
  return create_at(folder_fd, path, S_IFDIR | masked(mode), place);
}

long sys_symlinkat(const char* target, int folder_fd, const char* path) {
  const Bytes text(reinterpret_cast<const uint8_t*>(target), std::strlen(target));
  touch_for_reading(text);
  Place place;
  if (long failure = create_at(folder_fd, path, S_IFLNK | ACCESSPERMS, place)) return failure;
  long result = place.node->write(text, 0);
  if (result < 0) remove(place, false);
  return std::min(result, 0L);
}

long sys_linkat(int from_fd, const char* from_path, int to_fd, const char* to_path, int flags) {
  Place from;
  Place to;
  if ((flags & ~(AT_SYMLINK_FOLLOW | AT_EMPTY_PATH)) != 0) return -EINVAL;
  std::array<char, 32> by_number;
  if ((flags & AT_EMPTY_PATH) != 0 && from_path[0] == 0) {
    std::snprintf(by_number.data(), by_number.size(), "/proc/self/fd/%d", from_fd);
    from_path = by_number.data();
  }
  LastLink last = last_link((flags & AT_SYMLINK_FOLLOW) == 0);
  if (long failure = find_existing(from_fd, from_path, last, from)) return failure;
  if (long failure = find_free_name(to_fd, to_path, false, to)) return failure;
  if (from.holder == Place::kImage && !may_link(from.status)) return -EPERM;
  if (long failure = refusal_by_mode(to)) return failure;
  if (from.is_folder()) return -EPERM;
  if (to.is_for_log) return refuse_change_of_log();
  if (from.holder == Place::kDisk) return refuse_change("link", folder_of(from.path.view()));
  if (from.holder != Place::kImage) return refuse("link", "a log or a device has one name", EPERM);
  return change_name("link", to, [&](Node& folder, std::string_view name) {
    return tree::add(folder, name, *from.node);
  });
}

long sys_unlinkat(int folder_fd, const char* path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return -EINVAL;
  Place place;
  if (long failure = find_changeable(folder_fd, path, place)) return failure;
  if (!place.exists()) return -ENOENT;
  if (place.is_folder() != ((flags & AT_REMOVEDIR) != 0)) {
    if (long failure = place.ending == Place::Ending::kName ? refusal_by_mode(place) : 0)
      return failure;
    return place.is_folder() ? -EISDIR : -ENOTDIR;
  }
  if (ends_in_dots(place)) return place.ending == Place::Ending::kDot ? -EINVAL : -ENOTEMPTY;
  if (place.ending == Place::Ending::kSlash && !place.is_folder()) return -ENOTDIR;
  return remove(place, place.is_folder());
}

long sys_renameat2(int from_fd, const char* from_path, int to_fd, const char* to_path,
                   unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    return refuse("renameat2", "of its flags only RENAME_NOREPLACE is supported", EINVAL);
  }
  Place from;
  Place to;
  if (long failure = find_changeable(from_fd, from_path, from)) return failure;
  if (long failure = find_changeable(to_fd, to_path, to)) return failure;
  if (ends_in_dots(from)) return -EBUSY;
  if (ends_in_dots(to)) return flags == RENAME_NOREPLACE ? -EEXIST : -EBUSY;
  if (!from.exists()) return -ENOENT;
  if (to.exists() && flags == RENAME_NOREPLACE) return -EEXIST;
  if (!from.is_folder() && (from.ending != Place::Ending::kName || to.ending != from.ending))
    return -ENOTDIR;
  if (from.path.view() == to.path.view()) return 0;
  if (to.is_for_log && !from.is_folder()) return refuse_change_of_log();
  if (long failure = check_rename(from, to)) return failure;
  if (from.holder == Place::kImage && to.holder == Place::kImage && from.node == to.node) return 0;
  if (from.holder == Place::kImage && from.is_folder() && from.folder != to.folder &&
      check_mode(from.status, W_OK) != 0) {
    return -EACCES;  // its ".." would change
  }
  return change_name("rename", from, [&](Node& from_folder, std::string_view from_name) {
    return change_name("rename", to, [&](Node& to_folder, std::string_view to_name) {
      return tree::rename(from_folder, from_name, to_folder, to_name, true);
    });
  });
}

long sys_truncate(const char* path, int64_t bytes) {
  if (bytes < 0) return -EINVAL;
  long fd = sys_openat(AT_FDCWD, path, O_WRONLY | (bytes == 0 ? O_TRUNC : 0), 0);
  if (fd < 0) return fd;
  long result = sys_ftruncate(fd, bytes);
  let_go_of(take_out(fd));  // to close it would drop the server's POSIX locks
  return result;
}

}  // namespace abreast::guest
