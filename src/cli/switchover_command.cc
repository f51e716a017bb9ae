#include <fmt/core.h>

#include <thread>

#include "cli/orders.h"

namespace abreast::cli {
namespace {

constexpr Duration kOutcomeWithin = 10s;

void switch_over(const config::Config& config, bool confirmed, bool as_json) {
  nlohmann::json outcome = place_order(config, confirmed ? "confirmed-switchover" : "switchover");
  for (Time deadline = Clock::now() + kOutcomeWithin; outcome["state"] == "under way";) {
    if (Clock::now() > deadline) {
      throw Error(
          "The switchover is waiting for the arbiter, and clients with it: see the status.");
    }
    std::this_thread::sleep_for(5ms);
    outcome = ask(config, "last-switchover");
  }
  if (outcome["state"] != "done") {
    throw Error(fmt::format("The switchover failed: {}.", outcome["reason"].get<std::string>()));
  }
  nlohmann::json status = ask(config, "status");
  nlohmann::ordered_json report;
  for (const char* field : {"epoch", "primary", "backup", "protected"})
    report[field] = status[field];
  report["stall_ms"] = outcome["stall_ms"];
  if (as_json) return fmt::print("{}\n", report.dump());
  fmt::print("{} is the primary in epoch {}. Clients waited {:.1f} ms.\n",
             status["primary"].get<std::string>(), status["epoch"].get<uint64_t>(),
             outcome["stall_ms"].get<double>());
}

}  // namespace

void add_switchover_command(CLI::App& app) {
  auto as_json = std::make_shared<bool>();
  auto confirmed = std::make_shared<bool>();
  CLI::App* command =
      add_command(app, "switchover", "Has primary and backup exchange roles, and prints the stall",
                  [=](const Target& target) { switch_over(target.load(), *confirmed, *as_json); });
  // This lets a setting be changed one machine at a time. It is off because the backup's settings
  // then become the service's, which may be a mistake, and it has no gain to measure. Use it once
  // you have read which settings differ.
  // journal/bugs/46-a-backup-with-other-settings-counted-as-protection.md
  command->add_flag("--yes", *confirmed, "Goes over to a backup whose settings differ");
  command->add_flag("--json", *as_json, "Prints one JSON object");
}

}  // namespace abreast::cli
