#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/orders.h"
#include "config/machine_memory.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/releases.h"
#include "daemon/loop/restart_order.h"
#include "daemon/loop/signs_of_life.h"
#include "io/launch/old_runtimes/old_runtimes.h"
#include "io/launch/program.h"
#include "protocol/membership/obstacle.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr Duration kDiskCatchesUpWithin = 10s;
constexpr uint64_t kReserveIsOneIn = 10;  // parts of the machine's memory

struct Options {
  bool confirmed = false;
  daemon::RestartChoices choices;
  int timeout_s = 120;
};

replica::Record present_record(const config::Config& config) {
  const std::optional<replica::Record> record = daemon::read_record(config).record;
  if (!record) throw Error("etcd has no record of the service, so nothing was restarted.");
  return *record;
}

replica::Record stored_record(const config::Config& config) {
  replica::Record record = present_record(config);
  if (record.disks.empty())
    throw Error("No disk has the service's state now. See `abreast status`.");
  return record;
}

// A disk that is only catching up soon counts.
replica::Record record_once_disks_count(const config::Config& config) {
  for (const Time end = Clock::now() + kDiskCatchesUpWithin;;
       std::this_thread::sleep_for(kLookEvery)) {
    replica::Record record = stored_record(config);
    const std::optional<replica::Member> member = daemon::replica_without_disk(record);
    const auto said = member ? daemon::ask_machine(config, member->address) : std::nullopt;
    if (!said || said->witness != member) return record;
    if (Clock::now() < end) continue;
    throw Error(
        fmt::format("The disk of {0} doesn't count, so nothing was restarted. Mend that disk, or "
                    "stop `abreast` on {0}, and run this again.",
                    said->witness.name));
  }
}

// The record's count rises before the server has started, and stays if the old state comes back.
bool has_restarted(const config::Config& config, const replica::Record& before) {
  const replica::Record now = stored_record(config);
  if (now.lineage != before.lineage) throw Error("The service has been created anew meanwhile.");
  if (now.restarts == before.restarts) return false;
  const auto said = daemon::ask_machine(config, now.primary.address);
  if (!said || said->witness != now.primary) return false;
  if (said->restarted_in > before.epoch) return said->answers && !said->is_deaf;
  if (now.reason != replica::kRecoveredReason || !said->answers) return false;
  throw Error(
      "The new server did not load, or ended before it was saved, and the old one is back, with "
      "its memory and its "
      "connections. The machines' logs say why.");
}

// Or a service that is serving would lose its memory at some later time.
[[noreturn]] void give_up(const config::Config& config, const replica::Record& before) {
  const replica::Record now = stored_record(config);
  const auto said = daemon::ask_machine(config, now.primary.address);
  if (now.restarts != before.restarts)
    throw Error("The order has been obeyed, but no server is listening yet. See `abreast status`.");
  if (!said || said->witness != now.primary)
    throw Error("The server is not running yet, and the order stands. See `abreast status`.");
  daemon::withdraw_restart(config);
  throw Error(
      "The replicas have not obeyed, so the order has been withdrawn. See `abreast status`.");
}

// This spares a running service the outage. The machine that loads the state has the last word.
void refuse_to_drop_store(const config::Config& config, const replica::Record& record) {
  const auto said = daemon::ask_machine(config, record.primary.address);
  if (said && said->witness == record.primary && said->versions &&
      !launch::runtime_with(said->versions->interface).keeps_store_in_restart)
    throw Error(daemon::kRestartWouldDropStore);
}

void announce(const config::Config& config) {
  fmt::print("Restarting {}.\n", config.service.name);
  std::fflush(stdout);
}

void restart_from_disk(const config::Config& config, const Options& options) {
  const replica::Record record = record_once_disks_count(config);
  daemon::order_restart(config, record, options.choices);
  announce(config);
  for (const Time end = Clock::now() + options.timeout_s * 1s; !has_restarted(config, record);) {
    if (Clock::now() >= end) give_up(config, record);
    std::this_thread::sleep_for(kLookEvery);
  }
}

// Solo mode has no shadow until now, and Linux would make room for one by killing the guest.
void demand_room_for_copy(const nlohmann::json& status) {
  const uint64_t image_bytes = status.at("image_bytes");
  const guest::Gauge memory = config::machine_memory();
  if (memory.has_room(image_bytes + memory.limit / kReserveIsOneIn)) return;
  throw Error(
      fmt::format("A restart needs {} MiB of free memory for a copy to go back to, so nothing was "
                  "restarted. Give this machine more, or copy the volumes' files from the mount.",
                  image_bytes >> 20));
}

// Without storage it is a deploy that doesn't ask the old server, and so is rolled back if it
// fails.
void restart_from_memory(const config::Config& config, const Options& options) {
  for (const Time end = Clock::now() + options.timeout_s * 1s;;
       std::this_thread::sleep_for(kLookEvery)) {
    const nlohmann::json status = ask(config, "status");
    if (status.at("role") != "primary" || status.at("service") != config.service.name) {
      throw Error(
          fmt::format("Without storage only the primary can restart the server. Run this on {}.",
                      present_record(config).primary.name));
    }
    if (config.service.mode == replica::Mode::kSolo) {
      demand_room_for_copy(status);
      break;
    }
    const nlohmann::json obstacle = status.value("obstacle", nlohmann::json());
    if (status.at("protected") || obstacle == words_for(replica::Obstacle::kSeatAway).name ||
        obstacle == words_for(replica::Obstacle::kOldRuntime).name)
      break;
    if (Clock::now() >= end)
      throw Error(
          "Without storage a restart needs a backup, so nothing was restarted. Start another "
          "machine.");
  }
  replica::DeployOrder order{.allowed_ms = static_cast<uint32_t>(options.timeout_s * 1000),
                             .may_lose = true,
                             .drops_store = options.choices.drops_store,
                             .is_restart = true};
  if (options.choices.as_configured) order.release = daemon::release_in(config.guest);
  announce(config);
  const nlohmann::json report = run_trial(config, order, [](const std::string&) {});
  if (report.at("stage") == "done") return;
  throw Error(fmt::format("{} {}", report.at("reason").get<std::string>(),
                          report.at("stage") == "interrupted"
                              ? "`abreast status` says whether the service goes on."
                              : "Nothing was restarted, and nothing is lost."));
}

void restart(const Target& target, const Options& options) {
  const config::Config config = target.load();
  if (config.service.name.empty()) throw Error("Say which of the fleet's services, by --service.");
  const replica::Record record = present_record(config);
  const bool is_stored = !record.disks.empty();
  if (is_stored && !options.choices.drops_store) refuse_to_drop_store(config, record);
  if (options.choices.as_configured) launch::open_program(config.guest.command.front());
  if (!options.confirmed) {
    fmt::print(stderr,
               "This starts the server of {} anew. It keeps its files{}, and loses {} memory and "
               "every connection.\n",
               config.service.name,
               options.choices.drops_store ? "" : " and what it has put in systemd's store",
               options.choices.drops_store ? "all its" : "its other");
    demand_service_name(config);
  }
  is_stored ? restart_from_disk(config, options) : restart_from_memory(config, options);
  fmt::print("The server has started anew, on its files.\n");
}

}  // namespace

void add_restart_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = add_service_command(
      app, "restart", "Starts the server anew on its files, after a crash or a hang",
      [=](const Target& target) { restart(target, *options); });
  command->add_flag("--yes", options->confirmed, "Doesn't ask for the service's name");
  // This undoes a deploy whose build can't run. It is off because the files may name an older build
  // by oversight. journal/bugs/642-a-deployed-flaw-had-no-way-back.md
  command->add_flag(
      "--as-configured", options->choices.as_configured,
      "Takes guest.command, environment, cores, max_processes, logs and volumes from the files");
  // This gets past a stored state that the server can't read, or that makes it crash. It is off
  // because it loses that state. journal/a-servers-own-bug-costs-no-more-than-on-linux.md
  command->add_flag("--drop-store", options->choices.drops_store,
                    "Gives the new server none of the descriptors that the old one has stored");
  command->add_option("--timeout", options->timeout_s, "Seconds to wait for the server to start")
      ->capture_default_str()
      ->check(CLI::Range(1, 86400));
}

}  // namespace abreast::cli
