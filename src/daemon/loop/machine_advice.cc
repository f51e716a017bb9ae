#include "daemon/loop/machine_advice.h"

#include <fmt/format.h>
#include <sys/statvfs.h>

#include "daemon/loop/releases.h"

namespace abreast::daemon {

std::optional<std::string> namesake_in(const replica::Record& record,
                                       const config::Config& config) {
  for (const auto& member : {std::optional(record.primary), record.backup}) {
    if (!member || member->name != config.machine.name ||
        member->address == config.link.address.text()) {
      continue;
    }
    return fmt::format(
        "The replica at {} is called {} too, and this machine can't join for as long as that one "
        "lives. Give it a machine.name of its own.",
        member->address, member->name);
  }
  return std::nullopt;
}

std::vector<std::string> advice_on_settings(const config::Config& config,
                                            const replica::Release& release,
                                            const std::optional<replica::Record>& record) {
  std::vector<std::string> advice;
  if (const auto namesake = record ? namesake_in(*record, config) : std::nullopt)
    advice.push_back(*namesake);
  const replica::Release own = release_in(config.guest);
  if (release.has_paths && (own.logs != release.logs || own.volumes != release.volumes)) {
    advice.push_back(fmt::format(
        "The service has guest.logs = [{}] and guest.volumes = [{}], but this machine was started "
        "with others. Give it those and restart abreast here, or give the service new ones by "
        "`abreast deploy` or `abreast restart --as-configured`.",
        fmt::join(release.logs, ", "), fmt::join(release.volumes, ", ")));
  }
  return advice;
}

std::vector<std::string> risks_of_machine(const config::Config& config,
                                          const launch::Remarks& remarks) {
  std::vector<std::string> risks;
  if (!remarks.data_folders.empty()) {
    risks.push_back(fmt::format(
        "The server reads files in {} as it serves, and each machine has its own copy. One that is "
        "wrong or missing on the primary can spoil both replicas. Add that to guest.volumes: see "
        "guests.md.",
        fmt::join(remarks.data_folders, ", ")));
  }
  if (config.storage.is_on() && !config.storage.key_file.empty()) {
    risks.push_back(fmt::format(
        "The storage key lies beside the data, in {}, so whoever takes this machine's disks can "
        "read all that is stored. Run `abreast seal-key`, or see storage.md.",
        config.storage.key_file.string()));
  }
  return risks;
}

uint64_t most_stored_bytes(uint64_t image_bytes) {
  constexpr uint64_t kFixedBytes = 332 * guest::kMib;
  return image_bytes / 4 * 13 + kFixedBytes;
}

guest::Gauge disk_room(const config::Storage& storage, uint64_t stored_bytes, uint64_t points_bytes,
                       uint64_t image_bytes) {
  const uint64_t most_stored = most_stored_bytes(image_bytes);
  struct statvfs disk {};
  if (!storage.is_on() || statvfs(storage.folder.c_str(), &disk) != 0) return {};
  const uint64_t taken = (disk.f_blocks - disk.f_bfree) * disk.f_frsize;
  return {.used = taken - std::min(points_bytes, taken) + most_stored -
                  std::min(stored_bytes, most_stored),
          .limit = taken + disk.f_bavail * disk.f_frsize};
}

}  // namespace abreast::daemon
