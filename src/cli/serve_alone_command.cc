#include <fmt/core.h>

#include <thread>

#include "cli/command.h"
#include "daemon/admin/risks.h"
#include "daemon/admin/status_text.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 50ms;
// It may have to load its disk.
constexpr Duration kMostWait = 60s;

void serve_alone(const config::Config& config, bool confirmed) {
  if (!confirmed) {
    fmt::print(
        stderr,
        "This lets {} answer with no second machine, until one is back. {} And if the other "
        "two have gone on without it, all that they have answered since is lost. If etcd is "
        "emptied or put back while they can't hear it, they will go on without its answers. So "
        "they will if it "
        "uses another copy of etcd than they do, and then both sides answer. If it is restarted "
        "before a second is back, it takes `abreast restore-record --revive`.\n",
        config.machine.name, admin::kRiskOfServingAlone);
    demand_service_name(config);
  }
  nlohmann::json status = ask(config, "serve-alone");
  for (const Time deadline = Clock::now() + kMostWait; !status["serving"];) {
    if (Clock::now() > deadline) {
      throw Error(fmt::format("{} does not serve yet ({}). The order stands.", config.machine.name,
                              admin::status_line(status)));
    }
    std::this_thread::sleep_for(kLookEvery);
    status = ask(config, "status");
  }
  fmt::print("{} serves {}.\n", config.machine.name,
             status["serves_alone"] ? "alone, until a second machine is back"
                                    : "with a second machine, so nothing is at risk");
}

}  // namespace

void add_serve_alone_command(CLI::App& app) {
  auto confirmed = std::make_shared<bool>();
  add_command(
      app, "serve-alone",
      "Lets this machine answer while both other seats are down, at the risk of those answers",
      [=](const Target& target) { serve_alone(target.load(), *confirmed); })
      ->add_flag("--yes", *confirmed, "Doesn't ask for the service's name");
}

}  // namespace abreast::cli
