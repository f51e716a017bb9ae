#include <fmt/chrono.h>
#include <unistd.h>

#include <thread>

#include "cli/command.h"
#include "daemon/admin/admin_socket.h"
#include "daemon/admin/status_text.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/fleet_status.h"

namespace abreast::cli {
namespace {

constexpr Duration kWatchEvery = 150ms;  // a small guest's resync takes half a second
constexpr Duration kWatchFleetEvery = 500ms;
constexpr const char* kClearScreen = "\033[H\033[J";

struct Options {
  bool as_json = false;
  bool machine_only = false;
  bool watch = false;
};

// Where to look next, when this machine can't say.
std::string hint_from_record(const config::Config& config) {
  try {
    auto record = daemon::read_record(config, daemon::kTryEachMember).record;
    if (!record) return " etcd has no record of the service.";
    return fmt::format(" etcd's record names {} as the primary and {} as the backup.",
                       record->primary.name, record->backup ? record->backup->name : "nobody");
  } catch (const Error& error) {
    return fmt::format(" {}", error.what());
  }
}

std::string describe(const config::Config& config, const Options& options) {
  if (config.in_fleet() && !options.machine_only) {
    fleet::Overview overview = daemon::survey_fleet(config);
    return (options.as_json ? overview.json() : overview.table()) + "\n";
  }
  try {
    nlohmann::json status = ask(config, "status");
    return options.as_json ? status.dump() + "\n" : admin::status_text(status);
  } catch (const Error& error) {
    if (config.in_fleet() || options.as_json) throw;
    throw Error(error.what() + hint_from_record(config));
  }
}

// It outlasts the replica, since that is when it is being watched.
[[noreturn]] void watch(const config::Config& config, const Options& options) {
  const bool redraws = !options.as_json && isatty(STDOUT_FILENO) != 0;
  const Duration period = config.in_fleet() ? kWatchFleetEvery : kWatchEvery;
  for (std::string last;; std::this_thread::sleep_for(period)) {
    std::string text;
    try {
      text = describe(config, options);
    } catch (const Error& error) {
      text = (options.as_json ? admin::error_json(error.what()) : error.what()) + "\n";
    }
    if (std::exchange(last, text) == text && !redraws) continue;
    if (!options.as_json) {
      fmt::print("{}{:%F %T}\n", redraws ? kClearScreen : "\n", fmt::localtime(time(nullptr)));
    }
    fmt::print("{}", text);
    std::fflush(stdout);
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* status =
      add_command(app, "status", "Shows the pair as this machine sees it, or a whole fleet",
                  [=](const Target& target) {
                    if (options->watch) watch(target.load_any(), *options);
                    fmt::print("{}", describe(target.load_any(), *options));
                  });
  status->add_flag("--json", options->as_json,
                   "Prints one JSON object, or one a line with --watch");
  status->add_flag("-w,--watch", options->watch, "Keeps it up to date until interrupted");
  status->add_flag("--machine", options->machine_only, "In a fleet, shows only this machine");
}

}  // namespace abreast::cli
