// What this machine has mounted for the volumes. Nothing here asks the service.
#pragma once

#include <filesystem>
#include <vector>

#include "base/descriptor.h"

namespace abreast::io {

inline constexpr const char* kVolumeMountType = "fuse.abreast";
// Each mounted volume's own folder on the disk is bound below this, under its whole path.
inline constexpr const char* kCoveredFolders = "/run/abreast-disk";
// Once it is open, it gives POLLPRI after each change.
inline constexpr const char* kMountTable = "/proc/self/mountinfo";

using MountId = uint64_t;

// Paths have no links or dots. All of these throw Error if the table can't be read.

// The mounts that `path` leads to, from the top one down. One that a later mount of a folder above
// has hidden is not among them.
std::vector<MountId> mounts_at(const std::filesystem::path& path);
// The same, down to the first that is not a volume's.
std::vector<MountId> volume_mounts_at(const std::filesystem::path& path);
// Hidden or not.
bool is_volume_mount(MountId id);

// A mount outlasts its process. It counts as served for as long as the descriptor is open.
Descriptor mark_as_served(MountId id);
bool is_served(MountId id);

std::filesystem::path covered_folder_of(const std::filesystem::path& volume);
// The path by which the disk's folder can be reached, whether or not the volume is mounted.
std::filesystem::path disk_folder_of(const std::filesystem::path& volume);

}  // namespace abreast::io
