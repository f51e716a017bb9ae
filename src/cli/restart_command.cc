#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/restart_order.h"
#include "daemon/loop/signs_of_life.h"
#include "io/launch/program.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 200ms;
constexpr Duration kDiskCatchesUpWithin = 10s;

struct Options {
  bool confirmed = false;
  bool as_configured = false;
  int timeout_s = 120;
};

replica::Record stored_record(const config::Config& config) {
  const std::optional<replica::Record> record = daemon::read_record(config).record;
  if (!record) throw Error("etcd has no record of the service, so nothing was restarted.");
  if (record->disks.empty()) {
    throw Error(
        "No disk has the service's state, and a restart takes the server's files from there. See "
        "storage.md.");
  }
  return *record;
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

void restart(const Target& target, const Options& options) {
  const config::Config config = target.load();
  if (config.in_fleet()) throw Error("A fleet has no storage, from which to take the files.");
  stored_record(config);
  if (options.as_configured) launch::open_program(config.guest.command.front());
  if (!options.confirmed) {
    fmt::print(stderr,
               "This starts the server of {} anew. It keeps its files, and loses its memory and "
               "every connection.\n",
               config.service.name);
    demand_service_name(config);
  }
  const replica::Record record = record_once_disks_count(config);
  daemon::order_restart(config, record, options.as_configured);
  fmt::print("Restarting {}.\n", config.service.name);
  std::fflush(stdout);
  for (const Time end = Clock::now() + options.timeout_s * 1s; !has_restarted(config, record);) {
    if (Clock::now() >= end) give_up(config, record);
    std::this_thread::sleep_for(kLookEvery);
  }
  fmt::print("The server has started anew, on its files.\n");
}

}  // namespace

void add_restart_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      add_command(app, "restart", "Starts the server anew on its files, after a crash or a hang",
                  [=](const Target& target) { restart(target, *options); });
  command->add_flag("--yes", options->confirmed, "Doesn't ask for the service's name");
  // This undoes a deploy whose build can't run. It is off because the files may name an older build
  // by oversight. journal/bug-642-a-deployed-flaw-had-no-way-back.md
  command->add_flag("--as-configured", options->as_configured,
                    "Takes guest.command, environment, cores, logs and volumes from the files");
  command->add_option("--timeout", options->timeout_s, "Seconds to wait for the server to start")
      ->capture_default_str()
      ->check(CLI::Range(1, 86400));
}

}  // namespace abreast::cli
