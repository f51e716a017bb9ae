#include <fmt/core.h>

#include "cli/orders.h"
#include "cli/progress.h"
#include "daemon/loop/releases.h"
#include "guest/control.h"

namespace abreast::cli {
namespace {

using Json = nlohmann::json;

constexpr double kDefaultTimeoutS = 1;

struct Options {
  Target target;
  std::vector<std::string> command;
  std::optional<size_t> cores;
  std::optional<double> timeout_s;
  bool confirmed = false;
  bool drops_store = false;
  bool as_json = false;
};

const std::map<std::string, std::string> kProgress = {
    {"preparing", "Loading the new build on this machine."},
    {"preparing the backup", "Sending it to the other machines."},
    {"cutting", "Taking a checkpoint to go back to."},
    {"settling", "Taking a checkpoint to go back to."},
    {"trying", "Ending the old build and starting the new one. Clients wait."},
    {"copying", "Checkpointing the new build. Clients wait."},
    {"accepting", "Checkpointing the new build. Clients wait."}};

replica::DeployOrder order_for(const config::Config& config, const Options& options) {
  replica::Release release = daemon::release_in(config.guest);
  if (!options.command.empty()) release.command = options.command;
  std::string& program = release.command.front();
  if (program.find('/') != std::string::npos) program = std::filesystem::absolute(program);
  release.cores = options.cores.value_or(release.cores);
  release.runtime = config.guest.runtime;
  return {.release = std::move(release),
          .allowed_ms = static_cast<uint32_t>(options.timeout_s.value_or(kDefaultTimeoutS) * 1000),
          .may_lose = options.confirmed || options.drops_store,
          .drops_store = options.drops_store,
          .heeds_backlog = !options.timeout_s};
}

Json attempt(const config::Config& config, const replica::DeployOrder& order) {
  Progress progress;
  return run_trial(config, order,
                   [&](const std::string& stage) { progress.show(kProgress.at(stage)); });
}

void confirm(const config::Config& config, const Options& options, const char* loss) {
  if (options.confirmed) return;
  fmt::print(stderr, "If the deploy goes on, the server of {} keeps its files, and loses {}.\n",
             config.service.name, loss);
  demand_service_name(config);
}

void deploy(const config::Config& config, const Options& options) {
  if (config.in_fleet()) throw Error("A fleet's services cannot be deployed yet.");
  replica::DeployOrder order = order_for(config, options);
  if (options.drops_store) confirm(config, options, "its memory and every connection");
  Json report = attempt(config, order);
  // Clients never wait for an operator, so that attempt has been rolled back.
  if (report.at("loss") != "none") {
    fmt::print(stderr, "{} The deploy has been rolled back.\n",
               report.at("reason").get<std::string>());
    confirm(config, options,
            "all memory and connections that it does not hand over through the store");
    order.may_lose = true;
    report = attempt(config, order);
  }
  const std::string reason = report.at("reason");
  const double stall_ms = report.at("stall_ms");
  if (report.at("stage") == "interrupted") {
    throw Error(reason +
                " `abreast status` says whether the service goes on, and with which build.");
  }
  if (report.at("stage") != "done") {
    throw Error(
        fmt::format("{} The old build carries on, with nothing lost. Clients waited {:.0f} ms.",
                    reason, stall_ms));
  }
  if (options.as_json) {
    const Json done{{"release", ask(config, "status").at("release")}, {"stall_ms", stall_ms}};
    return fmt::print("{}\n", done.dump());
  }
  fmt::print("{} now runs {}. Clients waited {:.0f} ms.\n", config.service.name,
             order.release.command.front(), stall_ms);
}

}  // namespace

void add_deploy_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand(
      "deploy", "On the primary: replaces the server while clients stay connected");
  command->callback([=] { deploy(options->target.load(), *options); });
  add_server_command(*command, options->command, "After --. By default, the file's guest.command");
  command->add_option("--config", options->target.file, "This machine's configuration")
      ->envname("ABREAST_CONFIG")
      ->capture_default_str();
  command->add_option("--cores", options->cores, "In the place of the file's guest.cores")
      ->check(CLI::Range(size_t{1}, guest::kMaxCores));
  command
      ->add_option("--timeout", options->timeout_s,
                   "Seconds for the old build to end and the new one to be ready. Clients wait. "
                   "By default 1, or down to 0.5 if they would wait for over 2")
      ->check(CLI::Range(0.01, 600.0));
  command->add_flag("--yes", options->confirmed,
                    "Goes on even if the server loses its memory and its connections");
  // This gets past a state that the new build can't read. It is off because it loses that state and
  // every connection. journal/a-deploy-changes-the-process-and-not-the-image.md
  command->add_flag("--drop-store", options->drops_store,
                    "Gives the new build none of the descriptors that the old one stores");
  command->add_flag("--json", options->as_json, "Prints one JSON object");
}

}  // namespace abreast::cli
