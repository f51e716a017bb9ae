#include <fmt/core.h>

#include "base/random.h"
#include "cli/orders.h"
#include "daemon/admin/signal_order.h"

namespace abreast::cli {
namespace {

struct Options {
  std::string name;
  uint64_t id = random_number() | 1;
};

void run(const config::Config& config, const Options& options) {
  const auto order = admin::SignalOrder::parse(options.name, options.id);
  // The guest takes an id only once, so to ask what became of it is to give it again.
  auto give = [&] { return ask(config, order.command()).at("outcome").get<std::string>(); };
  if (ask(config, "status").at("role") != "primary")
    throw Error("Only the primary can signal the server. `abreast status` names it.");
  std::string outcome;
  try {
    wait_on_primary(config, "The guest has not taken the signal.",
                    [&](const nlohmann::json&) { return (outcome = give()) != "waiting"; });
    if (outcome == "given") wait_for_backups_copy(config, "The backup may not have the signal.");
  } catch (const Error& error) {
    throw Error(
        fmt::format("{} To be sure that the server gets it exactly once, run `abreast signal {} "
                    "--id {}` on the primary.",
                    error.what(), order.name(), order.id));
  }
  if (outcome != "given")
    throw Error(fmt::format("The server doesn't handle {}, so it was not given.", order.name()));
  fmt::print("The server has been given {}.\n", order.name());
}

}  // namespace

void add_signal_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  auto target = std::make_shared<Target>();
  CLI::App* command =
      app.add_subcommand("signal", "On the primary: gives the server a signal, as to reload");
  command->add_option("NAME", options->name, "HUP, USR1, USR2, WINCH or QUIT")->required();
  add_file_argument(*command, *target);
  command->add_option("--id", options->id,
                      "Repeats a command that failed, without a second signal");
  command->callback([=] { run(target->load(), *options); });
}

}  // namespace abreast::cli
