#include "cli/command.h"
#include "host/fleet_status.h"

namespace abreast::cli {
namespace {

void print_status(const config::Config& config, bool as_json, bool machine_only) {
  if (!config.in_fleet() || machine_only) {
    std::puts(ask(config, "status").dump().c_str());
    return;
  }
  fleet::Overview overview = host::survey_fleet(config);
  std::puts((as_json ? overview.json() : overview.table()).c_str());
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto as_json = std::make_shared<bool>();
  auto machine_only = std::make_shared<bool>();
  CLI::App* status = add_command(
      app, "status", "Prints a pair's machine's status as JSON, or a whole fleet's as a table",
      [=](const Target& target) { print_status(target.load(), *as_json, *machine_only); });
  status->add_flag("--json", *as_json, "Prints the fleet's as JSON");
  status->add_flag("--machine", *machine_only, "Prints only this machine's, as JSON");
}

}  // namespace abreast::cli
