#include "daemon/loop/mount_advice.h"

#include <fmt/core.h>

#include "io/launch/volumes.h"
#include "io/mount/mount_table.h"

namespace abreast::daemon {

std::vector<std::string> advice_on_mounts(const std::vector<config::Path>& volumes) {
  std::vector<std::string> advice;
  for (const config::Path& volume : volumes) {
    try {
      const auto mounts = io::volume_mounts_at(launch::real_volume_path(volume));
      if (!mounts.empty() && io::is_served(mounts.front())) continue;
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

}  // namespace abreast::daemon
