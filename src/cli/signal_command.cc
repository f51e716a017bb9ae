#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "base/random.h"
#include "cli/orders.h"
#include "daemon/admin/signal_order.h"

namespace abreast::cli {
namespace {

struct Options {
  std::string name;
  uint64_t id = random_number() | 1;
  bool skips_rehearsal = false;
};

constexpr Duration kPairSettlesWithin = 10s;
constexpr Duration kTryAgainAfter = 200ms;

// On SIGHUP, nginx drops each client that it accepts. A rehearsal finds that out too, but not with
// a runtime of 0.1.0. In a fleet the machine's file need name no program.
void refuse_to_reload_nginx(const config::Config& config, const admin::SignalOrder& order) {
  const nlohmann::json release = ask(config, "status").at("release");
  // It may then have a master, and the rehearsal will tell.
  if (release.contains("max_processes") ? release.at("max_processes") > 1
                                        : config.guest.max_processes > 1)
    return;
  if (!release.contains("program") && config.guest.command.empty()) return;
  const config::Path program = release.contains("program")
                                   ? release.at("program").get<std::string>()
                                   : config.guest.command.front();
  if (order.signal != SIGHUP || !program.filename().string().starts_with("nginx")) return;
  throw Error(
      "nginx can't reload in one process, and would drop every new client, so SIGHUP was not "
      "given. Use `abreast deploy`.");
}

// The primary refuses while a backup joins or leaves.
nlohmann::json rehearsal_of(const config::Config& config, const admin::SignalOrder& order) {
  for (const Time end = Clock::now() + kPairSettlesWithin;;
       std::this_thread::sleep_for(kTryAgainAfter)) {
    try {
      return run_trial(config, {.rehearsed_signal = order.signal}, [](const std::string&) {});
    } catch (const Error& error) {
      if (Clock::now() < end) continue;
      throw Error(fmt::format(
          "{} So {} could not be rehearsed, and was not given. `--unrehearsed` gives it anyway.",
          error.what(), order.name()));
    }
  }
}

void refuse_if_harmful(const config::Config& config, const admin::SignalOrder& order) {
  refuse_to_reload_nginx(config, order);
  const nlohmann::json report = rehearsal_of(config, order);
  if (report.at("stage") == "done") return;
  throw Error(
      fmt::format("{} So {} was not given.", report.at("reason").get<std::string>(), order.name()));
}

bool was_given(const config::Config& config, admin::SignalOrder order) {
  order.only_asks = true;
  return ask(config, order.command()).at("outcome") == "given";
}

void run(const config::Config& config, const Options& options) {
  const auto order = admin::SignalOrder::parse(options.name, options.id);
  // The guest takes an id only once, so to ask what became of it is to give it again.
  auto give = [&] { return ask(config, order.command()).at("outcome").get<std::string>(); };
  if (ask(config, "status").at("role") != "primary")
    throw Error("Only the primary can signal the server. `abreast status` names it.");
  if (!options.skips_rehearsal && !was_given(config, order)) refuse_if_harmful(config, order);
  std::string outcome;
  try {
    give_for_good(config, "The backup may not have the signal.", [&] {
      wait_on_primary(config, "The guest has not taken the signal.",
                      [&](const nlohmann::json&) { return (outcome = give()) != "waiting"; });
    });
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
  // This reaches a server that has no checkpoint to go back to. It is off because a signal that
  // ends the server then loses its memory. journal/bugs/643-a-reload-ended-the-server.md
  command->add_flag("--unrehearsed", options->skips_rehearsal,
                    "Gives it without first trying whether the server outlives it");
  command->callback([=] { run(target->load(), *options); });
}

}  // namespace abreast::cli
