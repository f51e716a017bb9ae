// What this machine has mounted for the volumes. It is read from the kernel's table, since a look
// at a volume's path would ask the service.
#pragma once

#include <filesystem>

namespace abreast::io {

inline constexpr const char* kVolumeMountType = "fuse.abreast";
// Each mounted volume's own folder on the disk is bound below this, under its whole path.
inline constexpr const char* kCoveredFolders = "/run/abreast-disk";

// Paths have no links or dots. The first two count, and throw Error if the table can't be read.
size_t mounts_at(const std::filesystem::path& path);
size_t volume_mounts_at(const std::filesystem::path& path);
std::filesystem::path covered_folder_of(const std::filesystem::path& volume);
// The path by which the disk's folder can be reached, whether or not the volume is mounted.
std::filesystem::path disk_folder_of(const std::filesystem::path& volume);

}  // namespace abreast::io
