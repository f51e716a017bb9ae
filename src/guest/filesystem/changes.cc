#include "guest/filesystem/changes.h"

#include <unistd.h>

#include <cstdio>

#include "guest/core/kernel.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/folder.h"
#include "guest/filesystem/later_files.h"
#include "guest/filesystem/leftovers.h"
#include "guest/filesystem/paths.h"
#include "guest/filesystem/regular_file.h"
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

// For an entry without a node, of a path at which the disk has `status`.
void remember_removal(Entry& entry, const Path& path, const struct stat& status, bool showed_disk) {
  entry.removed = std::make_unique<leftovers::RemovedFile>(path, status);
  if (S_ISDIR(status.st_mode)) {
    tree::mark_emptied(entry);
    leftovers::note_emptying(path.view(), showed_disk);
  }
  later_files::watch(entry);
}

// Keeps any machine's disk from showing something there. That matters in a folder of the server's
// own too, once the disk's folder beneath shows again.
long hide_disk(Place& place, bool showed_disk) {
  struct stat status {};
  if (kernel(SYS_lstat, place.path.for_kernel(), &status) != 0) {
    if (tree::shows_disk(folder_of(place.path.view()))) leftovers::note_removal(place.path.view());
    return 0;
  }
  if (long failure = give_name(place, nullptr)) return failure;
  remember_removal(*tree::find(place.path.view()), place.path, status, showed_disk);
  return 0;
}

// For a folder that has been renamed, with the names in it. Not inlined, to spare the stack.
__attribute__((noinline)) void hide_disk_inside(std::string_view folder) {
  for (Entry* inner = nullptr; (inner = tree::next_inside(folder, inner)) != nullptr;) {
    Path path;
    struct stat status {};
    if (inner->node == nullptr || !path.append(inner->path.view()) ||
        kernel(SYS_lstat, path.for_kernel(), &status) != 0) {
      continue;
    }
    tree::put(path.view(), nullptr);
    remember_removal(*inner, path, status, false);
  }
}

// With all that is inside it. It can fail only if the image had no entry for it.
long remove(Place& place) {
  if (place.node != nullptr) place.node->note_change();
  bool is_folder = place.is_folder();
  // A folder of the server's own may cover one of the disk's, whose names it never saw.
  const bool showed_disk = is_folder && tree::shows_disk(place.path.view());
  if (tree::find(place.path.view()) != nullptr) place.node = nullptr;  // its disk name has gone
  if (is_folder && kernel(SYS_access, place.path.for_kernel(), F_OK) == 0)
    hide_disk_inside(place.path.view());
  tree::erase(place.path.view());
  if (long failure = hide_disk(place, showed_disk)) return failure;
  if (is_folder) FolderPath::follow_removal(place.path.view());
  note_change_of_folder(place);
  return 0;
}

// Does the long part of what give_name() does to an open file that loses its last name.
HeldNode prepare_loss_of_name(const Place& place) {
  return place.node != nullptr && place.node->size() <= Node::kMaxBytesCopiedAtRemoval &&
                 place.node->is_open_by_last_disk_name()
             ? copy_ahead(place)
             : nullptr;
}

// If this fails, the caller erases what it has made.
long copy_names(const Place& from, Place& to) {
  std::string_view folder = from.path.view();
  for (Entry* entry = nullptr; (entry = tree::next_inside(folder, entry)) != nullptr;) {
    if (entry->node == nullptr) continue;
    std::string_view rest = entry->path.view();
    rest.remove_prefix(folder.size());
    Path path;
    if (!path.append(to.path.view()) || !path.append(rest)) return -ENAMETOOLONG;
    if (long failure = tree::put(path.view(), entry->node)) return failure;
  }
  return give_name(to, from.node);
}

long check_replaceable(const Place& from, const Place& to) {
  if (is_inside(to.path.view(), from.path.view())) return -EINVAL;
  if (is_inside(from.path.view(), to.path.view())) return -ENOTEMPTY;
  if (!to.exists()) return 0;
  if (from.is_folder() != to.is_folder()) return to.is_folder() ? -EISDIR : -ENOTDIR;
  return to.is_folder() ? check_empty(to) : 0;
}

}  // namespace

long create_at(int folder_fd, const char* path, mode_t mode, Place& place) {
  if (long failure = find_free_name(folder_fd, path, S_ISDIR(mode), place)) return failure;
  return create_node(place, mode);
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
  if (result < 0) remove(place);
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
  const HeldNode prepared = copy_ahead(from);
  if (long failure = prepared ? find_existing(from_fd, from_path, last, from) : 0) return failure;
  if (long failure = find_free_name(to_fd, to_path, false, to)) return failure;
  if (from.is_folder()) return -EPERM;
  if (to.is_for_log) return refuse_change_of_log();
  if (long failure = copy_into_image(from)) return failure;
  if (long failure = give_name(to, from.node)) return failure;
  from.node->note_change();
  note_change_of_folder(to);
  return 0;
}

long sys_unlinkat(int folder_fd, const char* path, int flags) {
  if ((flags & ~AT_REMOVEDIR) != 0) return -EINVAL;
  Place place;
  if (long failure = find_changeable(folder_fd, path, place)) return failure;
  const HeldNode prepared = flags == 0 ? prepare_loss_of_name(place) : nullptr;
  if (long failure = prepared ? find_changeable(folder_fd, path, place) : 0) return failure;
  if (!place.exists()) return -ENOENT;
  if (place.is_folder() != ((flags & AT_REMOVEDIR) != 0)) {
    return place.is_folder() ? -EISDIR : -ENOTDIR;
  }
  if (ends_in_dots(place)) return place.ending == Place::Ending::kDot ? -EINVAL : -ENOTEMPTY;
  if (place.ending == Place::Ending::kSlash && !place.is_folder()) return -ENOTDIR;
  if (long failure = place.is_folder() ? check_empty(place) : 0) return failure;
  return remove(place);
}

long sys_renameat2(int from_fd, const char* from_path, int to_fd, const char* to_path,
                   unsigned flags) {
  if ((flags & ~RENAME_NOREPLACE) != 0) {
    return refuse("renameat2", "of its flags only RENAME_NOREPLACE is supported", EINVAL);
  }
  Place from;
  Place to;
  if (long failure = find_changeable(from_fd, from_path, from)) return failure;
  const HeldNode prepared = copy_ahead(from);
  if (long failure = find_changeable(to_fd, to_path, to)) return failure;
  const HeldNode replaced = flags == 0 ? prepare_loss_of_name(to) : nullptr;
  if (long failure = prepared || replaced ? find_changeable(from_fd, from_path, from) : 0)
    return failure;
  if (long failure = find_changeable(to_fd, to_path, to)) return failure;
  if (ends_in_dots(from)) return -EBUSY;
  if (ends_in_dots(to)) return flags == RENAME_NOREPLACE ? -EEXIST : -EBUSY;
  if (!from.exists()) return -ENOENT;
  if (to.exists() && flags == RENAME_NOREPLACE) return -EEXIST;
  if (!from.is_folder() && (from.ending != Place::Ending::kName || to.ending != from.ending))
    return -ENOTDIR;
  if (from.path.view() == to.path.view()) return 0;
  if (to.is_for_log && !from.is_folder()) return refuse_change_of_log();
  if (long failure = check_replaceable(from, to)) return failure;
  if (long failure = copy_into_image(from)) return failure;
  // A file in the image may have this name only from the disk, as one of several hard links.
  if (tree::find(from.path.view()) == nullptr) {
    if (long failure = give_name(from, from.node)) return failure;
  }
  // Only now that the file has a node do its other hard links lead to it.
  if (long failure = find_changeable(to_fd, to_path, to)) return failure;
  if (to.node == from.node) return 0;
  if (long failure = copy_names(from, to)) {
    if (from.is_folder()) remove(to);
    return failure;
  }
  if (from.is_folder()) {
    FolderPath::follow_removal(to.path.view());
    FolderPath::follow_rename(from.path.view(), to.path.view());
  }
  note_change_of_folder(to);
  return remove(from);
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
