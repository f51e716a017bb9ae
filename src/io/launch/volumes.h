// The host's part in guest.volumes: it reads them from the disk for a guest that starts empty. The
// guest can't, since a volume may hold files that are not its user's, and a mount may cover it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/descriptor.h"
#include "io/launch/user.h"

namespace abreast::launch {

struct Volume {
  std::filesystem::path path;  // where the server sees it
  std::filesystem::path disk;  // by which this process reaches what the disk has there
};

// Without dots, links or a last slash. It asks nothing of a file system that is mounted there.
std::filesystem::path real_volume_path(const std::filesystem::path& path);

// All paths are real ones.
struct VolumeLayout {
  std::vector<Volume> volumes;
  std::filesystem::path folder;  // that the server starts in
  bool is_folder_in_volume = false;
};

// `folder` may be empty, for the current one. Throws Error if a path would have two owners.
VolumeLayout lay_out(const std::vector<Volume>& volumes, const std::filesystem::path& folder,
                     const std::vector<std::filesystem::path>& logs);

// Throws Error if `program` is in one. It is loaded from the disk, before there are any volumes.
void refuse_if_in_volume(const std::string& program, const VolumeLayout& layout);

// Whether this process sees anything in the disk's folder.
bool has_names(const Volume& volume);

// What a volume would start from.
struct VolumeSurvey {
  uint64_t names = 0;
  uint64_t bytes = 0;  // that count towards guest.files_mib
  timespec last_written{};
  uint64_t left_out = 0;  // sockets, named pipes and devices
};

// Throws Error if it can't be read whole.
VolumeSurvey survey(const Volume& volume);

// Gives the guest's end of guest/volume_stream.h, or none without volumes. A thread serves that
// until it is closed. A volume that the disk lacks starts empty, and belongs to `owner`.
Descriptor offer(std::vector<Volume> volumes, User owner);

}  // namespace abreast::launch
