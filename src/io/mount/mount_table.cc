#include "io/mount/mount_table.h"

#include <mntent.h>

#include <array>
#include <climits>
#include <memory>

#include "base/error.h"

namespace abreast::io {
namespace {

// Of any type, if that is empty.
size_t count_mounts(const std::filesystem::path& path, std::string_view type) {
  FILE* const opened = setmntent("/proc/self/mounts", "re");
  or_throw(opened != nullptr ? 0 : -1, "read /proc/self/mounts");
  const std::unique_ptr<FILE, int (*)(FILE*)> table(opened, endmntent);
  size_t count = 0;
  mntent entry{};
  std::array<char, 4 * PATH_MAX> text;
  while (getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr)
    count += path.native() == entry.mnt_dir && (type.empty() || type == entry.mnt_type) ? 1 : 0;
  return count;
}

}  // namespace

size_t mounts_at(const std::filesystem::path& path) { return count_mounts(path, ""); }

size_t volume_mounts_at(const std::filesystem::path& path) {
  return count_mounts(path, kVolumeMountType);
}

std::filesystem::path covered_folder_of(const std::filesystem::path& volume) {
  return kCoveredFolders / volume.relative_path();
}

std::filesystem::path disk_folder_of(const std::filesystem::path& volume) {
  return volume_mounts_at(volume) > 0 ? covered_folder_of(volume) : volume;
}

}  // namespace abreast::io
