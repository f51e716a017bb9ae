#include <fmt/chrono.h>

#include <thread>

#include "cli/command.h"
#include "daemon/loop/arbiter.h"
#include "protocol/membership/record_from_disks.h"

namespace abreast::cli {
namespace {

constexpr const char* kMayBeStale =
    "This replica can't prove that it has the latest state. If another still runs, try there. If "
    "none is left, `abreast restore-record --revive` resets every connection and serves this "
    "state.";

constexpr Duration kLeastIntroductionWait = 1s;

struct Options {
  bool revive = false;
  bool confirmed = false;
};

void refuse_if_rival_lives(const config::Config& config, bool revives) {
  const daemon::Census census = daemon::take_census(config);
  if (auto sign = daemon::sign_of_rival(config, census, revives)) {
    throw Error(fmt::format(
        "This replica must not speak for {}: {}. If the record is lost there, run this there. To "
        "serve this state in its place, stop that replica first.",
        config.service.name, *sign));
  }
  name_the_silent(census);
}

void confirm(const config::Config& config) {
  fmt::print(
      stderr,
      "This serves {} from a state that may be older than what clients have seen. Later\n"
      "writes will be gone for good, also from any other replica. Every connection is reset.\n"
      "getrandom and OpenSSL get fresh entropy, but any other generator in the server repeats.\n"
      "Restart any replica that is cut off before it comes back: it may not learn of this.\n",
      config.service.name);
  demand_service_name(config);
}

// A machine that nobody knows of can't be named as silent, so all that were heard are.
void tell_of_choice(const replica::RecordFromDisks& disks, const daemon::Census& census) {
  const auto describe = [](const replica::Testimony& spare) -> std::string {
    if (!spare.checkpoint) return "no checkpoint";
    const std::string of_epoch = fmt::format("a checkpoint of epoch {}", spare.checkpoint->epoch);
    return spare.checkpoint_unix_ms == 0
               ? of_epoch
               : fmt::format("{}, from {:%F %T} UTC", of_epoch,
                             fmt::gmtime(std::time_t{spare.checkpoint_unix_ms / 1000}));
  };
  for (const replica::Testimony& spare : census.spares)
    fmt::print("{} answers, and has {}.\n", spare.witness.name, describe(spare));
  if (const replica::Testimony* furthest = disks.furthest()) {
    fmt::print("The latest of those is {}'s: {}. Any other machine may have a later one.\n",
               furthest->witness.name, describe(*furthest));
  }
  std::fflush(stdout);
}

// A machine that has just started says where it is only once it has seen that the service is down.
daemon::Census patient_census(const config::Config& config) {
  std::this_thread::sleep_for(kLeastIntroductionWait + 2 * config.arbiter.touch_interval);
  return daemon::take_census(config);
}

// Where no replica has the state in memory. Says whether there was a record to write.
bool restore_from_disks(const config::Config& config, const Options& options) {
  const std::optional<std::string> old =
      daemon::insist(config, {.key = daemon::record_key(config)}).value;
  const daemon::Census census =
      options.revive ? patient_census(config) : daemon::take_census(config);
  const replica::RecordFromDisks disks(replica::decode_record(old.value_or("")),
                                       {census.remembered.begin(), census.remembered.end()},
                                       census.spares);
  if (!disks.is_needed()) return false;
  const auto refuse_if_state_lives = [&](const daemon::Census& taken) {
    if (const auto sign = daemon::sign_of_life(config, taken)) {
      throw Error(
          fmt::format("No disk may speak for {}: {}. If the record is lost there, run this there.",
                      config.service.name, *sign));
    }
  };
  refuse_if_state_lives(census);
  name_the_silent(census);
  const std::optional<std::string> doubt = disks.doubt();
  if (doubt) tell_of_choice(disks, census);
  if (doubt && disks.revived().disks.empty()) {
    throw Error(
        "No machine that answers has a checkpoint that it can load, so even --revive has nothing "
        "to "
        "revive, and nothing was changed. Start a machine that has one, or give `abreast restore` "
        "an "
        "archive.");
  }
  if (doubt && !options.revive) {
    throw Error(fmt::format(
        "The disks may lack the latest state, since {}. Start every machine, and try again. If "
        "that can't help, `abreast restore-record --revive` resets every connection, and serves "
        "the latest disk of those that answer.",
        *doubt));
  }
  if (doubt && !options.confirmed) {
    confirm(config);
    refuse_if_state_lives(daemon::take_census(config));
  }
  daemon::replace_record(config, old, doubt ? disks.revived() : disks.restored());
  fmt::print("Wrote the record of {}. The latest disk now brings it back.\n", config.service.name);
  return true;
}

void restore_record(Target target, const Options& options) {
  config::Config config = target.load();
  const nlohmann::json status = ask(config, "status");
  if (config.in_fleet() && status["role"] != "spare") {
    target.service = status["service"].get<std::string>();
    config = target.load();
  }
  if (status["role"] == "spare" && !config.in_fleet() && restore_from_disks(config, options))
    return;
  if (status["record_lost"] == true) refuse_if_rival_lives(config, /*revives=*/false);
  std::string command = "restore-record";
  nlohmann::json answer = ask(config, command);
  if (answer["restoring"] == false && answer["may_be_stale"] == false) {
    if (status["role"] != "spare" && !daemon::read_record(config).record) {
      throw Error(
          "etcd has no record, but this replica has yet to see that. Try again soon, and if this "
          "lasts, see the advice in `abreast status`. Don't run `abreast create`.");
    }
    throw Error("This replica has no record that the arbiter lacks.");
  }
  for (Time deadline = Clock::now() + 5s;; answer = ask(config, command)) {
    if (answer["may_be_stale"] == true) {
      if (!options.revive) throw Error(kMayBeStale);
      refuse_if_rival_lives(config, /*revives=*/true);
      if (!options.confirmed) {
        confirm(config);
        // A replica may have woken while the operator was thinking.
        refuse_if_rival_lives(config, /*revives=*/true);
      }
      command = "revive";
      deadline = Clock::now() + 5s;
    } else if (answer["restoring"] == false) {
      return;
    } else if (Clock::now() > deadline) {
      throw Error(answer["awaits_partner"] == true
                      ? "The primary is alive. Run this there, and check that it reaches etcd."
                      : "The arbiter did not take the record.");
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

void add_restore_record_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      add_command(app, "restore-record",
                  "Writes the record back into an etcd that has lost it, if this replica or the "
                  "disks provably have the latest state",
                  [=](const Target& target) { restore_record(target, *options); });
  // This saves an older state where the latest is lost, and --yes lets a script do so. Both are off
  // because answers that clients have seen are undone, and have no gain to measure. Use them once
  // no newer replica can come back. journal/revival-of-a-stale-state.md
  CLI::Option* revive = command->add_flag("--revive", options->revive,
                                          "Serves this replica's state even if it may be stale, "
                                          "with fresh entropy and every connection reset");
  command->add_flag("--yes", options->confirmed, "Doesn't ask for the service's name")
      ->needs(revive);
}

}  // namespace abreast::cli
