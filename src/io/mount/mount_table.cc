#include "io/mount/mount_table.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <map>

#include "base/error.h"

namespace abreast::io {
namespace {

struct Mount {
  MountId parent = 0;
  uint32_t device = 0;  // its minor number
  std::string place;
  bool is_volume = false;
};

std::map<MountId, Mount> read_table() {
  std::ifstream file(kMountTable);
  or_throw(file ? 0 : -1, std::string("read ") + kMountTable);
  const std::string volumes_type = std::string(" - ") + kVolumeMountType + ' ';
  std::map<MountId, Mount> table;
  MountId id = 0;
  Mount mount;
  for (std::string device, root, rest;
       std::getline(file >> id >> mount.parent >> device >> root >> mount.place, rest);) {
    mount.device = std::stoul(device.substr(device.find(':') + 1));
    mount.is_volume = rest.find(volumes_type) != std::string::npos;
    table[id] = mount;
  }
  return table;
}

std::vector<MountId> stack_at(const std::filesystem::path& path, bool only_volumes) {
  std::map<MountId, Mount> table = read_table();
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) != 0 ||
      (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return {};
  }
  std::vector<MountId> stack;
  std::string place;
  for (auto found = table.extract(status.stx_mnt_id); found;
       found = table.extract(found.mapped().parent)) {
    if (stack.empty()) place = found.mapped().place;
    if (found.mapped().place != place || (only_volumes && !found.mapped().is_volume)) break;
    stack.push_back(found.key());
  }
  return stack;
}

Descriptor open_covered_folders() {
  return Descriptor(or_throw(open(kCoveredFolders, O_RDONLY | O_DIRECTORY | O_CLOEXEC),
                             std::string("open ") + kCoveredFolders));
}

// The mark is a lock on one byte of that folder. It goes by the device, since a mount has another
// ID in each namespace.
struct flock mark_of(MountId id, short type) {
  return {.l_type = type, .l_start = read_table()[id].device, .l_len = 1};
}

}  // namespace

std::vector<MountId> mounts_at(const std::filesystem::path& path) { return stack_at(path, false); }

std::vector<MountId> volume_mounts_at(const std::filesystem::path& path) {
  return stack_at(path, true);
}

bool is_volume_mount(MountId id) { return read_table()[id].is_volume; }

Descriptor mark_as_served(MountId id) {
  Descriptor folder = open_covered_folders();
  struct flock mark = mark_of(id, F_RDLCK);
  or_throw(fcntl(folder.get(), F_OFD_SETLK, &mark), std::string("lock ") + kCoveredFolders);
  return folder;
}

bool is_served(MountId id) {
  struct flock mark = mark_of(id, F_WRLCK);
  or_throw(fcntl(open_covered_folders().get(), F_OFD_GETLK, &mark),
           std::string("look at the locks on ") + kCoveredFolders);
  return mark.l_type != F_UNLCK;
}

std::filesystem::path covered_folder_of(const std::filesystem::path& volume) {
  return kCoveredFolders / volume.relative_path();
}

std::filesystem::path disk_folder_of(const std::filesystem::path& volume) {
  return volume_mounts_at(volume).empty() ? volume : covered_folder_of(volume);
}

}  // namespace abreast::io
