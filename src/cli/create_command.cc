#include <fmt/chrono.h>
#include <fmt/format.h>

#include "cli/command.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/settings.h"
#include "daemon/loop/signs_of_life.h"
#include "io/disk/open_files.h"

namespace abreast::cli {
namespace {

struct Options {
  bool discard_state = false;
  bool confirmed = false;
};

// A fleet's machine starts a service only when it is free, which one with a role may never be.
void refuse_if_busy(const config::Config& config) {
  nlohmann::json status;
  try {
    status = ask(config, "status");
  } catch (const Error&) {
    return;  // Its agent isn't running.
  }
  if (status["role"] == "spare") return;
  throw Error(fmt::format("This machine works for {}: start the service on a spare.",
                          status["service"].get<std::string>()));
}

// An old state's files never reached the disk, so what that has may be far older than it seems.
void say_what_volumes_start_from(const config::Config& config) {
  const launch::VolumeLayout layout = launch::lay_out(daemon::volumes_at(config.guest.volumes),
                                                      config.guest.folder, config.guest.logs);
  launch::refuse_if_in_volume(config.guest.command.front(), layout);
  uint64_t bytes = 0;
  uint64_t names = 0;
  for (const launch::Volume& volume : layout.volumes) {
    const launch::VolumeSurvey found = launch::survey(volume);
    bytes += found.bytes;
    names += found.names;
    if (found.names == 0) {
      fmt::print("The volume {} will start empty.\n", volume.path.string());
    } else {
      fmt::print(
          "The volume {} will start from this machine's disk: {} names and {} KiB, last "
          "written at {:%F %T} UTC.\n",
          volume.path.string(), found.names, found.bytes >> 10,
          fmt::gmtime(found.last_written.tv_sec));
    }
    if (found.left_out > 0)
      fmt::print("Its {} sockets, named pipes and devices are left out.\n", found.left_out);
  }
  std::fflush(stdout);
  if (bytes > config.limits[guest::Limit::kFiles] * guest::kMib)
    throw Error("The volumes hold more than guest.files_mib allows. Raise that.");
  if (names > config.limits[guest::Limit::kFileNames])
    throw Error("The volumes have more names than guest.max_file_names allows. Raise that.");
}

// No record need name it: the service may have been renamed, or the machine installed anew.
bool has_store(const config::Config& config) {
  const config::Path& folder = config.storage.folder;
  return config.storage.is_on() && std::filesystem::is_directory(folder) &&
         !disk::OpenFiles::segments_in(folder).list().empty();
}

void confirm(const config::Config& config) {
  fmt::print(stderr,
             "This starts {} empty, on this machine. All that it held will be gone for good.\n"
             "No replica gives a sign of life, but a paused or cut-off one wouldn't: make sure.\n",
             config.service.name);
  demand_service_name(config);
}

void create(const Target& target, const Options& options) {
  config::Config config = target.load();
  if (config.in_fleet()) {
    if (config.service.name.empty()) throw Error("In a fleet, say which service with --service.");
    config::check_services(target.file);
    refuse_if_busy(config);
  }
  if (!options.discard_state) daemon::refuse_if_recorded(config);
  // Only the record that the census has judged may be replaced.
  const std::optional<std::string> old =
      daemon::insist(config, {.key = daemon::record_key(config)}).value;
  daemon::Census census = refuse_if_state_lives(config);
  if (census.disks.empty() && has_store(config)) census.disks.insert(config.machine.name);
  name_the_silent(census);
  if (!options.discard_state && !census.disks.empty()) {
    throw Error(
        fmt::format("The state of {} may still be on the disk of {}: see the runbook's "
                    "AbreastRecordLost. Only --discard-state starts the service empty.",
                    config.service.name, fmt::join(census.disks, " or ")));
  }
  say_what_volumes_start_from(config);
  // A service of which there is no trace is new, and has nothing to lose.
  const bool has_past =
      options.discard_state || !census.remembered.empty() || census.silent_machines;
  if (has_past && !options.confirmed) {
    confirm(config);
    // A replica may have woken while the operator was thinking.
    census = refuse_if_state_lives(config);
  }
  // All that took seconds, in which a spare may have filled a place.
  if (config.in_fleet()) refuse_if_busy(config);
  daemon::create_record(config, old, options.discard_state, census.remembered);
  fmt::print("Created the record of {}. `abreast run` on {} starts it, empty{}.\n",
             config.service.name, config.machine.name,
             config.guest.volumes.empty() ? "" : " but for its volumes");
}

}  // namespace

void add_create_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = add_service_command(
      app, "create", "Creates the pair's record, allowing this machine to start the service empty",
      [=](const Target& target) { create(target, *options); });
  // This gets a service going again whose state is lost, and --yes lets a script do so. Both are
  // off because they can't be undone, and have no gain to measure. Use them once no machine has the
  // state. journal/is-the-state-really-lost.md
  command->add_flag("--discard-state", options->discard_state,
                    "Starts afresh after both replicas are lost. Refused while one lives");
  command->add_flag("--yes", options->confirmed, "Doesn't ask for the service's name");
}

}  // namespace abreast::cli
