#include "daemon/loop/mount_advice.h"

#include <fmt/core.h>

#include <algorithm>

#include "io/mount/mount_table.h"

namespace abreast::daemon {

std::vector<std::string> advice_on_mounts(const std::vector<config::Path>& volumes,
                                          const io::CoverNotes& notes) {
  std::vector<std::string> advice;
  for (const config::Path& volume : volumes) {
    try {
      const config::Path path = launch::real_volume_path(volume);
      const auto mounts = io::volume_mounts_at(path);
      if (!mounts.empty() && io::is_served(mounts.front())) continue;
      if (!mounts.empty() && notes.awaits_look(path)) {
        advice.push_back(advice_on_files_left_out(path));
        continue;
      }
      advice.push_back(fmt::format(
          "The volume {} {}. Run `systemctl restart abreast-mount`, or else `abreast mount`.",
          volume.string(),
          mounts.empty() ? "is not mounted here, so other programs see the disk's stale files there"
                         : "fails other programs here, since its mount has ended"));
    } catch (const std::exception& error) {
      advice.emplace_back(error.what());
    }
  }
  return advice;
}

std::string advice_on_files_left_out(const config::Path& volume) {
  return fmt::format(
      "The volume {0} fails other programs here, since files were written to this machine's disk "
      "while it was not mounted, or a program that has them or their folder open can still write "
      "them, and the mount would hide them. The mount's log names the programs and the files. Stop "
      "the programs, move the files out of {1}, run `systemctl restart abreast-mount`, and copy "
      "those that the server needs to {0}.",
      volume.string(), io::covered_folder_of(volume).string());
}

io::CoverNotes cover_notes(const config::Config& config) {
  return {config::state_folder(), config.service.name};
}

void note_new_volumes(const config::Config& config, const std::vector<launch::Volume>& volumes,
                      const std::vector<std::string>& earlier, bool are_filled_here) {
  for (const launch::Volume& volume : volumes) {
    const config::Path path = launch::real_volume_path(volume.path);
    if (std::ranges::count(earlier, path.string()) != 0) continue;
    cover_notes(config).note_filling(path, are_filled_here, !io::volume_mounts_at(path).empty());
  }
}

}  // namespace abreast::daemon
