#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/restart_order.h"
#include "daemon/loop/signs_of_life.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 200ms;

struct Options {
  bool confirmed = false;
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

// The record's count rises before the server has started.
bool has_restarted(const config::Config& config, const replica::Record& before) {
  const replica::Record now = stored_record(config);
  if (now.lineage != before.lineage) throw Error("The service has been created anew meanwhile.");
  if (now.restarts == before.restarts) return false;
  const auto said = daemon::ask_machine(config, now.primary.address);
  return said && said->witness == now.primary && said->answers;
}

void restart(const Target& target, const Options& options) {
  const config::Config config = target.load();
  if (config.in_fleet()) throw Error("A fleet has no storage, from which to take the files.");
  stored_record(config);
  if (!options.confirmed) {
    fmt::print(stderr,
               "This starts the server of {} anew. It keeps its files, and loses its memory and "
               "every connection.\n",
               config.service.name);
    demand_service_name(config);
  }
  const replica::Record record = stored_record(config);
  daemon::order_restart(config, record);
  fmt::print("Restarting {}.\n", config.service.name);
  std::fflush(stdout);
  for (const Time end = Clock::now() + options.timeout_s * 1s; !has_restarted(config, record);) {
    if (Clock::now() >= end) {
      throw Error("The server is not running yet, and the order stands. See `abreast status`.");
    }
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
  command->add_option("--timeout", options->timeout_s, "Seconds to wait for the server to start")
      ->capture_default_str()
      ->check(CLI::Range(1, 86400));
}

}  // namespace abreast::cli
