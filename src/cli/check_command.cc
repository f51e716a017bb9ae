#include <fmt/core.h>
#include <pwd.h>

#include <regex>

#include "base/json_text.h"
#include "cli/command.h"
#include "cli/joining.h"
#include "cli/twin_trial.h"
#include "config/storage_key.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/machine_advice.h"
#include "daemon/loop/settings.h"
#include "io/dirty/tracked_image.h"
#include "io/disk/open_files.h"
#include "io/etcd/etcd_expiry.h"
#include "io/launch/program.h"
#include "io/launch/runtime_interface.h"
#include "io/link/tls_context.h"
#include "io/packet/interface.h"
#include "protocol/durable/own_disk.h"
#include "protocol/link/own_versions.h"
#include "protocol/membership/obstacle.h"
#include "protocol/store/survey.h"

namespace abreast::cli {
namespace {

using Warnings = std::vector<std::string>;

bool anyone_can_read(const config::Path& file) {
  using std::filesystem::perms;
  return (std::filesystem::status(file).permissions() & perms::others_read) != perms::none;
}

void check_link(const config::Link& link, Warnings& warnings) {
  if (!io::TlsContext(link).is_valid_in(io::kWarnOfExpiry)) {
    warnings.push_back(fmt::format(
        "{} or its authority expires in under {} days, and then this machine can't pair.",
        link.certificate.string(), io::kWarnOfExpiry.count()));
  }
  if (anyone_can_read(link.key)) {
    warnings.push_back(
        fmt::format("Anyone can read {}, and with it join and see card data.", link.key.string()));
  }
}

void check_etcds_files(const config::Arbiter& arbiter, Warnings& warnings) {
  const std::optional<io::Expiry> expiry = io::first_expiry(io::EtcdAccess(arbiter));
  if (!expiry || expiry->left > io::kWarnOfExpiry) return;
  if (expiry->left <= 0s)
    throw Error("arbiter.certificate or arbiter.authority has expired. Renew it.");
  warnings.push_back(
      fmt::format("arbiter.certificate or arbiter.authority expires in under {} days, and then "
                  "this machine can't reach etcd.",
                  io::kWarnOfExpiry.count()));
}

// Only the service is given its credentials.
std::optional<config::StorageKey> check_key(const config::Config& config, Warnings& warnings) {
  const config::Storage& storage = config.storage;
  if (!config.needs_key() || !storage.key_credential.empty()) return std::nullopt;
  const config::StorageKey key = config::load_storage_key(storage);
  if (!storage.key_file.empty() && anyone_can_read(storage.key_file)) {
    warnings.push_back(fmt::format("Anyone can read {}, and with it the card data that is stored.",
                                   storage.key_file.string()));
  }
  return key;
}

// Nothing if there is no store, or no service. Throws Error.
std::optional<store::Found> survey_store(const config::Config& config,
                                         const config::StorageKey& key) {
  if (std::error_code unknown; !exists(config.storage.folder, unknown)) return std::nullopt;
  const auto record = daemon::read_record(config, daemon::kTryEachMember).record;
  if (!record) return std::nullopt;
  disk::OpenFiles segments = disk::OpenFiles::segments_in(config.storage.folder);
  return store::survey(segments, key.bytes, record->lineage).found;
}

// A machine can join though its disk is empty or failing, or has only another service's state.
void try_on_store(const config::Config& config, const config::StorageKey& key, Warnings& warnings) {
  const config::Path& folder = config.storage.folder;
  try {
    const std::optional<store::Found> found = survey_store(config, key);
    if (!found || found->condition != store::Condition::kWrongKey) return;
  } catch (const Error& error) {
    return warnings.push_back(fmt::format("Cannot try the storage key. {}", error.what()));
  }
  throw Error(fmt::format("The storage key does not open {}, so put the earlier key back.",
                          folder.string()));
}

// From the store, since an upgrade from 0.1.0 is checked while the service is stopped.
void check_stored_runtime(const config::Config& config, const config::StorageKey& key,
                          Warnings& warnings) {
  const config::Tracking tracking = config.checkpoint.tracking;
  if (dirty::can_track(launch::runtime_of_0_1_0(), tracking)) return;
  try {
    const std::optional<store::Found> found = survey_store(config, key);
    const auto service = found ? replica::decode_description(found->description) : std::nullopt;
    if (service &&
        !dirty::can_track(launch::runtime_with(service->fingerprint.interface_used), tracking))
      warnings.emplace_back(words_for(replica::Obstacle::kOldRuntime).sentence);
  } catch (const Error&) {
    // The status will say it.
  }
}

// Only warnings, unless this machine is to join, since the file may be meant for another.
void check_against_machine(const config::Config& config, bool must_join, Warnings& warnings) {
  auto attempt = [&](auto action, bool is_needed = true) {
    try {
      action();
    } catch (const Error& error) {
      if (must_join && is_needed) throw;
      if (std::ranges::count(warnings, error.what()) == 0) warnings.emplace_back(error.what());
    }
  };
  // A joiner is sent the program if it has none.
  attempt([&] { launch::open_program(config.guest.command.front()); }, false);
  attempt([&] {
    const config::Guest& guest = config.guest;
    const auto layout =
        launch::lay_out(daemon::volumes_at(guest.volumes), guest.folder, guest.logs);
    launch::refuse_if_in_volume(guest.command.front(), layout);
  });
  attempt([&] { io::refuse_if_kernel_owns(config.service.address); });
  attempt([&] {
    if (config.overlay.routers.empty()) io::find_ethernet_interface(config.service.interface);
  });
  attempt([&] {
    if (getpwnam(config.guest.user.c_str()) != nullptr) return;
    throw Error("This machine has no user " + config.guest.user + " for the guest.");
  });
}

bool runs_here(const config::Config& config) {
  try {
    return ask(config, "status").at("machine") == config.machine.name;
  } catch (const Error&) {
    return false;
  }
}

// Each service's replicas, and this machine if it answers. Throws Error if one of those is silent.
std::vector<replica::Testimony> ask_running(const std::vector<config::Config>& services) {
  std::vector<replica::Testimony> heard;
  for (const config::Config& config : services) {
    const auto record = daemon::read_record(config, daemon::kTryEachMember).record;
    if (!record) throw Error(fmt::format("etcd has no record of {}.", config.service.name));
    for (const auto& member : {std::optional(record->primary), record->backup}) {
      if (!member) continue;
      const auto said = daemon::ask_machine(config, member->address);
      if (said) {
        heard.push_back(*said);
      } else if (!config.is_keeper()) {  // which may have no route to the link
        throw Error(fmt::format("{} does not answer at {}.", member->name, member->address));
      }
    }
    const config::SocketAddress address = config.is_keeper() && config.in_fleet()
                                              ? config.service.keeper.value_or(config.link.address)
                                              : config.link.address;
    if (auto own = daemon::ask_machine(config, address.text())) heard.push_back(*own);
  }
  return heard;
}

// Returns whether this release is known to be able to join.
bool check_joining(const config::Config& config, const std::vector<config::Config>& services,
                   bool must_know, Warnings& warnings) {
  if (!must_know && (config.is_keeper() || !runs_here(config))) return false;
  auto doubt = [&](const Error& error) {
    const std::string sentence =
        fmt::format("Cannot tell whether this release can join the service. {}", error.what());
    if (must_know) throw Error(sentence);
    warnings.push_back(sentence);
    return false;
  };
  std::vector<replica::Testimony> heard;
  try {
    heard = ask_running(services);
  } catch (const Error& error) {
    return doubt(error);
  }
  const auto has_keeper = [](const config::Config& each) {
    return each.is_keeper() || each.service.keeper;
  };
  const Installed installed{config.machine.name,
                            replica::own_versions(),
                            launch::hosted_interfaces(),
                            config.storage.is_on(),
                            std::ranges::all_of(services, has_keeper),
                            config.in_fleet()};
  for (const replica::Testimony& running : heard) {
    if (const auto obstacle = obstacle_to_upgrade(installed, running)) throw Error(*obstacle);
    if (!running.record || config.in_fleet()) continue;
    if (const auto namesake = daemon::namesake_in(*running.record, config)) throw Error(*namesake);
    if (config.storage.is_on() || config.is_keeper()) continue;
    if (const auto obstacle = obstacle_to_ending_storage(running)) throw Error(*obstacle);
  }
  if (config.in_fleet() || config.is_keeper()) return !heard.empty();
  const replica::Member& primary = heard.front().witness;
  std::optional<std::string> obstacle;
  try {
    obstacle = obstacle_to_pairing(config, primary.address);
  } catch (const Error& error) {
    return doubt(error);
  }
  if (!obstacle) return true;
  throw Error(fmt::format("This machine cannot be the twin of {}: {}.", primary.name, *obstacle));
}

// Returns as check_joining() does.
bool check_all(const Target& target, bool must_join, Warnings& warnings) {
  config::Config config = target.load_any();
  check_link(config.link, warnings);
  check_etcds_files(config.arbiter, warnings);
  const std::optional<config::StorageKey> key = check_key(config, warnings);
  std::vector<config::Config> services;
  if (config.in_fleet()) {
    config::check_services(target.file);
    for (const std::string& service : config::list_services(config.fleet))
      services.push_back(config::load_config(target.file, service));
  } else {
    services.push_back(config);
  }
  for (const config::Config& service : services) {
    if (!service.is_keeper()) check_against_machine(service, must_join, warnings);
  }
  const bool can_join = check_joining(config, services, must_join, warnings);
  if (can_join && key && config.storage.is_on()) try_on_store(config, *key, warnings);
  if (key && config.storage.is_on()) check_stored_runtime(config, *key, warnings);
  return can_join;
}

nlohmann::json error_as_json(const std::string& sentence) {
  std::smatch parts;
  if (!std::regex_match(sentence, parts, std::regex("(.+?):([0-9]+): (.*)"))) {
    return {{"file", nullptr}, {"line", nullptr}, {"message", sentence}};
  }
  return {{"file", parts.str(1)}, {"line", std::stoi(parts[2])}, {"message", parts.str(3)}};
}

struct Options {
  bool as_json = false;
  bool must_join = false;
};

void check(const Target& target, const Options& options) {
  const auto [as_json, must_join] = options;
  bool can_join = false;
  Warnings warnings;
  nlohmann::json error;
  try {
    can_join = check_all(target, must_join, warnings);
  } catch (const Error& mistake) {
    if (!as_json) throw;
    error = error_as_json(mistake.what());
  }
  if (as_json) {
    nlohmann::json whole{{"ok", error.is_null()}, {"error", error}, {"warnings", warnings}};
    std::puts(json_text(whole).c_str());
    if (!error.is_null()) throw CLI::RuntimeError(1);
    return;
  }
  for (const std::string& warning : warnings) fmt::print("warning: {}\n", warning);
  if (can_join)
    fmt::print("Abreast {} can join the running service, and ", replica::own_versions().abreast);
  fmt::print("{} is valid.\n", target.file);
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = add_command(
      app, "check",
      "Checks a configuration and its certificates, and whether this release can join the service",
      [=](const Target& target) { check(target, *options); });
  command->add_flag("--json", options->as_json, "Prints one JSON object");
  command->add_flag(
      "--join", options->must_join,
      "Asks the replicas even if abreast isn't running here, and fails if one is silent");
}

}  // namespace abreast::cli
