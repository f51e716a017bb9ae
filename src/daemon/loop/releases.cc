#include "daemon/loop/releases.h"

#include <spdlog/spdlog.h>

#include "base/random.h"
#include "daemon/loop/settings.h"

namespace abreast::daemon {

replica::Release release_in(const config::Guest& guest) {
  return {.command = guest.command,
          .environment = guest.environment,
          .cores = guest.cores,
          .has_paths = true,
          .logs = {guest.logs.begin(), guest.logs.end()},
          .volumes = {guest.volumes.begin(), guest.volumes.end()},
          .max_processes = guest.max_processes};
}

replica::Release release_as_configured(const config::Config& config) {
  replica::Release release = release_in(config.guest);
  try {
    release = release_in(config::load_config(config.machine.file).guest);
  } catch (const Error& error) {
    spdlog::warn("{} The settings that this machine started with are used.", error.what());
  }
  release.id = random_number() | 1;
  return release;
}

launch::GuestProcess::Options with_release(launch::GuestProcess::Options options,
                                           const replica::Release& release) {
  if (release.id == 0 && release.command.empty()) return options;
  if (release.command.empty() || release.cores < 1 || release.cores > guest::kMaxCores)
    throw Error("The release has no command, or an impossible number of cores.");
  if (release.max_processes < 1 || release.max_processes > guest::kMaxProcesses)
    throw Error("The release has an impossible number of processes.");
  options.command = release.command;
  options.environment = release.environment;
  options.cores = release.cores;
  options.max_processes = release.max_processes;
  if (!release.runtime.empty()) options.runtime = release.runtime;
  if (!release.has_paths) return options;
  options.logs.assign(release.logs.begin(), release.logs.end());
  options.volumes = volumes_at({release.volumes.begin(), release.volumes.end()});
  return options;
}

// A deploy's id is odd.
replica::Release placeholder_release() { return {.id = 2, .command = {"/bin/true"}}; }

}  // namespace abreast::daemon
