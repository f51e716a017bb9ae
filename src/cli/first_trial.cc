#include "cli/first_trial.h"

#include <fmt/format.h>

#include "cli/doctor/checks.h"
#include "daemon/loop/settings.h"

namespace abreast::cli {
namespace {

// More than PostgreSQL's own settings allow. Each then has 32 GiB of addresses.
constexpr size_t kUsualProcesses = 256;

// A volume is mounted over its folder, so it can't be one that the whole machine uses.
constexpr auto kSharedFolders = std::to_array<std::string_view>({"/",
                                                                 "/boot",
                                                                 "/etc",
                                                                 "/home",
                                                                 "/opt",
                                                                 "/root",
                                                                 "/run",
                                                                 "/tmp",
                                                                 "/usr",
                                                                 "/usr/bin",
                                                                 "/usr/local",
                                                                 "/usr/local/bin",
                                                                 "/usr/sbin",
                                                                 "/usr/share",
                                                                 "/var",
                                                                 "/var/lib",
                                                                 "/var/log",
                                                                 "/var/tmp",
                                                                 "/etc/abreast",
                                                                 "/etc/ssl",
                                                                 "/etc/ssl/private"});

doctor::Report try_server(const config::Config& config, const std::string& client) {
  doctor::Report report;
  doctor::check_server({.guest = daemon::guest_options(config),
                        .client = client,
                        .guest_timeout = config.timing.guest_timeout},
                       report);
  return report;
}

bool is_within(const config::Path& path, const config::Path& folder) {
  return std::ranges::mismatch(folder, path).in1 == folder.end();
}

bool wants_processes(const doctor::Report& report) {
  return std::ranges::any_of(report.refused_calls, [](const doctor::RefusedCall& refused) {
    return refused.reason == guest::kOneProcessOnly || refused.call == "shmget";
  });
}

std::vector<std::string> find_data_volumes(config::Config config, const std::string& client,
                                           doctor::Report report) {
  if (!report.can_protect()) {
    fmt::print(
        "The server passed no trial here, so its data was not looked for. Run `abreast "
        "doctor --config` on one of the machines.\n");
    return {};
  }
  std::ranges::sort(report.data_folders);
  std::vector<std::string> added;
  for (const std::string& folder : report.data_folders) {
    if (std::ranges::any_of(added, [&](const auto& outer) { return is_within(folder, outer); }))
      continue;
    config.guest.volumes.emplace_back(folder);
    if (std::ranges::count(kSharedFolders, folder) == 0 &&
        try_server(config, client).can_protect()) {
      fmt::print("The server reads {} as it serves, so that is a volume.\n", folder);
      added.push_back(folder);
    } else {
      fmt::print(
          "The server reads {} as it serves, but that can't be a volume. Move its data to a "
          "folder of its own, and name that in guest.volumes.\n",
          folder);
      config.guest.volumes.pop_back();
    }
  }
  return added;
}

}  // namespace

void fill_in_by_trial(Blanks& blanks, config::Config config, const std::string& client) {
  doctor::Report report = try_server(config, client);
  if (wants_processes(report)) {
    fmt::print("The server starts processes, so guest.max_processes is {}.\n", kUsualProcesses);
    blanks.max_processes = config.guest.max_processes = kUsualProcesses;
    report = try_server(config, client);
  }
  std::ranges::copy(find_data_volumes(config, client, std::move(report)),
                    std::back_inserter(blanks.volumes));
}

}  // namespace abreast::cli
