#include "guest/filesystem/attributes.h"

#include "guest/core/clock.h"
#include "guest/core/identity.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/regular_file.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

// Finds a descriptor's place. If its file has lost that name, the place has only the node.
void find_place_of(StoredFile& file, Place& place) {
  Node& node = file.node();
  bool named =
      node.is_on_disk() &&
      find_existing(AT_FDCWD, node.origin().path().for_kernel(), LastLink::kKeep, place) == 0 &&
      place.node == &node;
  if (named) return;
  place.holder = Place::kImage;
  place.node = &node;
  node.describe(place.status);
}

long make_changeable(Place& place) {
  if (place.is_folder()) return place.holder == Place::kImage ? 0 : adopt_folder(place);
  if (place.holder == Place::kImage && place.node->is_on_disk()) {
    return place.node->copy_into_image(false);
  }
  return copy_into_image(place);
}

// `change` alters a status, or gives an error. A null `path` means the descriptor itself.
template <typename Change>
long change_attributes(int folder_fd, const char* path, int flags, Change change) {
  if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH)) != 0) return -EINVAL;
  if ((flags & AT_EMPTY_PATH) != 0 && path != nullptr && path[0] == 0) {
    path = folder_fd == AT_FDCWD ? "." : nullptr;
  }
  Place place;
  if (path != nullptr) {
    LastLink last = last_link((flags & AT_SYMLINK_NOFOLLOW) != 0);
    if (long failure = find_existing(folder_fd, path, last, place)) return failure;
  } else if (auto* file = find_file_of<StoredFile>(folder_fd)) {
    find_place_of(*file, place);
  } else {
    return find_file(folder_fd) == nullptr ? -EBADF : 0;
  }
  if (place.holder == Place::kLog || place.holder == Place::kDevice) return 0;

  struct stat changed = place.status;
  if (long failure = change(changed)) return failure;
  bool same = std::memcmp(&changed, &place.status, sizeof changed) == 0;
  if (same && place.holder == Place::kDisk) return 0;  // not worth a copy
  if (long failure = make_changeable(place)) return failure;
  change(place.node->attributes());
  place.node->note_change();
  return 0;
}

bool is_valid_time(const timespec& time) {
  return time.tv_nsec == UTIME_NOW || time.tv_nsec == UTIME_OMIT ||
         (time.tv_nsec >= 0 && time.tv_nsec < kSecond);
}

}  // namespace

long sys_fchmodat(int folder_fd, const char* path, mode_t mode) {
  return change_attributes(folder_fd, path, 0, [&](struct stat& status) {
    status.st_mode = (status.st_mode & S_IFMT) | (mode & ALLPERMS);
    return 0;
  });
}

long sys_fchmod(int fd, mode_t mode) { return sys_fchmodat(fd, nullptr, mode); }

long sys_fchownat(int folder_fd, const char* path, uid_t user, gid_t group, int flags) {
  // Only root may give a file away.
  auto change = [](unsigned& id, unsigned wanted, long own) {
    if (wanted == UINT32_MAX || wanted == id) return true;
    id = wanted;
    return wanted == own || own_user() == 0;
  };
  return change_attributes(folder_fd, path, flags, [&](struct stat& status) {
    bool allowed =
        change(status.st_uid, user, own_user()) && change(status.st_gid, group, own_group());
    return allowed ? 0 : -EPERM;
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
  return change_attributes(folder_fd, path, flags, [&](struct stat& status) {
    change(status.st_atim, times[0]);
    change(status.st_mtim, times[1]);
    return 0;
  });
}

}  // namespace abreast::guest
