#include "daemon/mount/mount_point.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "base/check.h"
#include "io/log/process_log.h"
#include "protocol/wire/file_calls.h"

namespace abreast::daemon {
namespace {

namespace fs = std::filesystem;

void unmount(const fs::path& path, size_t count) {
  for (; count > 0; --count)
    or_throw(umount2(path.c_str(), MNT_DETACH), "unmount " + path.string());
}

// The copy is private before it is attached anywhere, or the mount on `folder` would spread to it.
void bind_privately(const fs::path& folder, const fs::path& place) {
  const std::string action = fmt::format("bind {} to {}", folder.string(), place.string());
  const Descriptor copy(or_throw(
      open_tree(AT_FDCWD, folder.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE),
      action));
  mount_attr attributes{.propagation = MS_PRIVATE};
  or_throw(
      mount_setattr(copy.get(), "", AT_EMPTY_PATH | AT_RECURSIVE, &attributes, sizeof attributes),
      action);
  or_throw(move_mount(copy.get(), "", AT_FDCWD, place.c_str(), MOVE_MOUNT_F_EMPTY_PATH), action);
}

// Only root may go that way, since it passes by the permissions of the folders above the volume.
void keep_within_reach(const fs::path& volume) {
  if (io::mounts_at(io::kCoveredFolders).empty()) {
    fs::create_directories(io::kCoveredFolders);
    or_throw(::mount("abreast", io::kCoveredFolders, "tmpfs", MS_NOSUID | MS_NODEV, "mode=700"),
             fmt::format("mount a tmpfs at {}", io::kCoveredFolders));
  }
  const fs::path place = io::covered_folder_of(volume);
  // An operator who has unmounted the volume may have replaced its folder since.
  unmount(place, io::mounts_at(place).size());
  fs::create_directories(place);
  bind_privately(volume, place);
}

// As a service that starts from no folder would have it.
void make_if_missing(const fs::path& volume, launch::User owner) {
  if (!fs::create_directories(volume)) return;
  fs::permissions(volume, fs::perms::owner_all);
  or_throw(chown(volume.c_str(), owner.id, owner.group), "change the owner of " + volume.string());
}

}  // namespace

// libfuse's own mounting looks at the path first, and so can't mount over one that has ended.
Mount mount_volume(const fs::path& volume, launch::User owner) {
  Descriptor device(or_throw(open("/dev/fuse", O_RDWR | O_CLOEXEC | O_NONBLOCK), "open /dev/fuse"));
  if (const size_t earlier = io::volume_mounts_at(volume).size()) {
    unmount(volume, earlier - 1);  // the lowest stays, to cover the disk meanwhile
  } else {
    make_if_missing(volume, owner);
    keep_within_reach(volume);
  }
  const std::string options = fmt::format(
      "fd={},rootmode={:o},user_id={},group_id={},max_read={},default_permissions,allow_other",
      device.get(), S_IFDIR, geteuid(), getegid(), wire::kMaxFileDataBytes);
  or_throw(::mount("abreast", volume.c_str(), io::kVolumeMountType,
                   MS_NOSUID | MS_NODEV | MS_NOATIME, options.c_str()),
           "mount the volume " + volume.string());
  const std::vector<io::MountId> mounts = io::volume_mounts_at(volume);
  if (mounts.empty()) throw Error("Another mount has hidden the volume " + volume.string() + ".");
  return {std::move(device), mounts.front(), io::mark_as_served(mounts.front())};
}

// No signal ends a wait for a request that has been taken. So if the thread kept /dev/fuse open, a
// process that was killed during one would wait for itself for ever.
void let_thread_use_volumes() {
  const int log = io::process_log_fd();
  ABREAST_CHECK(close_range(log + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0);
  for (int fd = STDERR_FILENO + 1; fd < log; ++fd) close(fd);
}

}  // namespace abreast::daemon
