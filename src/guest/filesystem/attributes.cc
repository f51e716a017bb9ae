#include "guest/filesystem/attributes.h"

#include <unistd.h>

#include "guest/core/clock.h"
#include "guest/core/identity.h"
#include "guest/core/machine.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/access.h"
#include "guest/filesystem/inotify.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

// A descriptor's file may have lost its name, so this looks at no path.
void find_place_of(Node& node, Place& place) {
  place.holder = Place::kImage;
  place.node = &node;
  node.describe(place.status);
  if (!node.is_on_disk() || !place.path.append(node.origin().path().view())) return;
  const bool is_log = !node.is_folder() && is_named_log(control().logs.data(), place.path.view());
  place.holder = is_log ? Place::kLog : Place::kDisk;
}

// `change` alters a status, or gives an error. A null `path` means the descriptor itself.
template <typename Change>
long change_attributes(const char* call, int folder_fd, const char* path, int flags,
                       Change change) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)) != 0) return -EINVAL;
  if ((flags & AT_EMPTY_PATH) != 0 && path != nullptr && path[0] == 0) {
    path = folder_fd == AT_FDCWD ? "." : nullptr;
  }
  Place place;
  if (path != nullptr) {
    LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
    if (long failure = find_existing(folder_fd, path, last, place)) return failure;
  } else if (auto* file = find_file_of<StoredFile>(folder_fd)) {
    find_place_of(file->node(), place);
  } else {
    return find_file(folder_fd) == nullptr ? -EBADF : 0;
  }
  if (place.holder == Place::kLog || place.holder == Place::kDevice) return 0;

  struct stat changed = place.status;
  const long failure = change(changed);
  if (place.holder == Place::kDisk) {
    if (std::memcmp(&changed, &place.status, sizeof changed) == 0) return 0;
    return refuse_change(call,
                         place.is_folder() ? place.path.view() : folder_of(place.path.view()));
  }
  if (failure != 0) return failure;
  // Or earlier stores would overwrite the new time as their mapping goes.
  if (std::memcmp(&changed.st_mtim, &place.status.st_mtim, sizeof changed.st_mtim) != 0) {
    place.node->mappings().visit_while([&](const Mapping& mapping) {
      if (mapping.holds_bytes()) place.node->take_back(mapping);
      return true;
    });
  }
  change(place.node->attributes());
  place.node->note_change();
  inotify::tell(*place.node, IN_ATTRIB);
  return 0;
}

bool is_valid_time(const timespec& time) {
  return time.tv_nsec == UTIME_NOW || time.tv_nsec == UTIME_OMIT ||
         (time.tv_nsec >= 0 && time.tv_nsec < kSecond);
}

}  // namespace

long sys_fchmodat(int folder_fd, const char* path, mode_t mode) {
  return change_attributes("chmod", folder_fd, path, 0, [&](struct stat& status) {
    status.st_mode = (status.st_mode & S_IFMT) | (mode & ALLPERMS);
    return acts_as_owner(status) ? 0 : -EPERM;
  });
}

long sys_fchmod(int fd, mode_t mode) { return sys_fchmodat(fd, nullptr, mode); }

long sys_fchownat(int folder_fd, const char* path, uid_t user, gid_t group, int flags) {
  return change_attributes("chown", folder_fd, path, flags, [&](struct stat& status) {
    if (user == UINT32_MAX && group == UINT32_MAX) return 0;
    const struct stat before = status;
    if (user != UINT32_MAX) status.st_uid = user;
    if (group != UINT32_MAX) status.st_gid = group;
    // Only root may give a file away.
    const bool keeps_it = status.st_uid == before.st_uid &&
                          (status.st_gid == before.st_gid || is_own_group(status.st_gid));
    return own_user() == 0 || (acts_as_owner(before) && keeps_it) ? 0 : -EPERM;
  });
}

long sys_fchown(int fd, uid_t user, gid_t group) {
  return sys_fchownat(fd, nullptr, user, group, 0);
}

long sys_utimensat(int folder_fd, const char* path, const timespec* times, int flags) {
  static constexpr std::array<timespec, 2> kBothNow = {{{0, UTIME_NOW}, {0, UTIME_NOW}}};
  if (times == nullptr) times = kBothNow.data();
  if (!is_valid_time(times[0]) || !is_valid_time(times[1])) return -EINVAL;
  auto change = [](timespec& time, const timespec& wanted) {
    if (wanted.tv_nsec == UTIME_OMIT) return;
    time = wanted.tv_nsec == UTIME_NOW ? to_timespec(time_of_day_ns()) : wanted;
  };
  return change_attributes("utimensat", folder_fd, path, flags, [&](struct stat& status) {
    change(status.st_atim, times[0]);
    change(status.st_mtim, times[1]);
    const bool are_alike = times[0].tv_nsec == times[1].tv_nsec;
    if (acts_as_owner(status) || (are_alike && times[0].tv_nsec == UTIME_OMIT)) return 0L;
    return are_alike && times[0].tv_nsec == UTIME_NOW ? check_mode(status, W_OK) : -EPERM;
  });
}

}  // namespace abreast::guest
