#include <fmt/chrono.h>
#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "cli/fleet_revival.h"
#include "daemon/loop/arbiter.h"
#include "protocol/membership/history.h"
#include "protocol/membership/revival.h"

namespace abreast::cli {
namespace {

constexpr const char* kMayBeStale =
    "This replica can't prove that it has the latest state. If another still runs, try there. If "
    "none is left, `abreast restore-record --revive` resets every connection and serves this "
    "state.";

constexpr Duration kMachinesDecideWithin = 25s;
constexpr Duration kRecoveryBeginsWithin = 5s;

struct Options {
  bool revive = false;
  bool without_silent = false;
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

// A machine that has just started looks at its disk first, and then loads it if it may.
daemon::Census settled_census(const config::Config& config) {
  for (const Time deadline = Clock::now() + kMachinesDecideWithin;;) {
    daemon::Census census = daemon::take_census(config);
    const replica::Revival revival(census.records(), census.spares);
    if (!revival.record() || revival.undecided() == nullptr || Clock::now() > deadline)
      return census;
    std::this_thread::sleep_for(100ms);
  }
}

void tell_of_choice(const replica::Revival& revival, const daemon::Census& census) {
  const auto describe = [](const replica::Recoverable& state) {
    const std::string of_epoch = fmt::format("a state of epoch {}", state.position.epoch);
    return state.unix_ms == 0 ? of_epoch
                              : fmt::format("{}, from {:%F %T} UTC", of_epoch,
                                            fmt::gmtime(std::time_t{state.unix_ms / 1000}));
  };
  for (const replica::Testimony& each : census.spares) {
    fmt::print("{} {}.\n", each.witness.name,
               each.recoverable ? "could serve " + describe(*each.recoverable)
               : each.is_keeper ? "is a keeper, and answers"
                                : "has no state that it could serve");
  }
  for (const std::string& name : revival.silent())
    fmt::print("{} is silent, and may have a later state.\n", name);
  if (const replica::Testimony* furthest = revival.furthest()) {
    fmt::print("The latest of those is {}'s: {}.\n", furthest->witness.name,
               describe(furthest->recoverable.value()));
  }
  std::fflush(stdout);
}

// Says whether it has returned. A load may take any time, so this waits for as long as one goes on.
bool await_return(const config::Config& config) {
  for (Time deadline = Clock::now() + kRecoveryBeginsWithin; Clock::now() < deadline;) {
    daemon::Census census = daemon::take_census(config);
    if (census.own) census.holders.push_back(*census.own);
    for (const replica::Testimony& each : census.holders) {
      if (!each.serves) continue;
      fmt::print("{} has brought {} back.\n", each.record.value().primary.name,
                 config.service.name);
      return true;
    }
    const replica::Revival revival(census.records(), census.spares);
    if (revival.record() && (revival.recovering() != nullptr || revival.undecided() != nullptr))
      deadline = Clock::now() + kRecoveryBeginsWithin;
    std::this_thread::sleep_for(100ms);
  }
  return false;
}

void write_and_await_return(const config::Config& config, const std::optional<std::string>& old,
                            const replica::Record& record) {
  daemon::replace_record(config, old, record);
  fmt::print("Wrote the record of {}. Waiting for the latest disk.\n", config.service.name);
  std::fflush(stdout);
  if (!await_return(config))
    throw Error("No machine has brought the service back. Each says why in `abreast status`.");
}

// Where no replica has the state in memory. Says whether the service has ever run.
bool restore_from_disks(const config::Config& config, const Options& options) {
  const std::optional<std::string> old =
      daemon::insist(config, {.key = daemon::record_key(config)}).value;
  const daemon::Census census = settled_census(config);
  const replica::Revival revival(census.records(), census.spares);
  if (!revival.record()) return false;
  if (const replica::Testimony* machine = revival.recovering()) {
    fmt::print("{} is trying to bring {} back, with the latest state.\n", machine->witness.name,
               config.service.name);
    std::fflush(stdout);
    return await_return(config) || restore_from_disks(config, options);
  }
  const auto refuse_if_state_lives = [&](const daemon::Census& taken) {
    if (const auto sign = daemon::sign_of_life(config, taken)) {
      throw Error(
          fmt::format("No disk may speak for {}: {}. If the record is lost there, run this there.",
                      config.service.name, *sign));
    }
  };
  refuse_if_state_lives(census);
  // Seats do this themselves.
  if (revival.record()->seats.empty() && old != encode_record(*revival.record()) &&
      revival.silent().empty() && !options.revive) {
    write_and_await_return(config, old, *revival.record());
    return true;
  }
  name_the_silent(census);
  tell_of_choice(revival, census);
  if (revival.furthest() == nullptr) {
    throw Error(
        "No machine that answers has a checkpoint that it can load, so even --revive has nothing "
        "to revive, and nothing was changed. Start a machine that has one, or give `abreast "
        "restore` an archive.");
  }
  if (options.without_silent && revival.lacks_only_bystanders()) {
    write_and_await_return(config, old, revival.without_silent());
    return true;
  }
  if (!options.revive) {
    throw Error(
        "The disks may lack the latest state. Start every machine: the service then comes back by "
        "itself, if it can. If that can't help, `abreast restore-record --revive` resets every "
        "connection, and serves the latest state of those that answer.");
  }
  if (!options.confirmed) {
    confirm(config);
    refuse_if_state_lives(daemon::take_census(config));
  }
  write_and_await_return(config, old, revival.revived());
  return true;
}

bool has_revived_since(const config::Config& config, const nlohmann::json& earlier) {
  const nlohmann::json status = ask(config, "status");
  return status["epoch"] > earlier["epoch"] && status["primary"] == status["machine"] &&
         status["reason"] == replica::kRevivedReason;
}

void restore_record(Target target, const Options& options) {
  config::Config config = target.load();
  const nlohmann::json status = ask(config, "status");
  const bool is_free = status["role"] == "spare" || status["role"] == "waiting";
  if (!target.service.empty() && !is_free && status["service"] != target.service)
    throw Error("This machine works for another service: give that command on a spare.");
  if (!target.service.empty() && is_free) {
    return revive_on_spare(config, [&] {
      if (!restore_from_disks(config, options)) throw Error("That service has never run.");
    });
  }
  if (config.in_fleet() && status["role"] != "spare") {
    target.service = status["service"].get<std::string>();
    config = target.load();
  }
  const bool has_no_state = status["role"] == "spare" || status["role"] == "keeper";
  if (has_no_state && !config.in_fleet() && restore_from_disks(config, options)) return;
  if (status["record_lost"] == true) refuse_if_rival_lives(config, /*revives=*/false);
  nlohmann::json answer = ask(config, "restore-record");
  if (answer["restoring"] == false && answer["may_be_stale"] == false) {
    if (has_no_state) throw Error("This machine has no record that the arbiter lacks.");
    if (!daemon::read_record(config).record) {
      throw Error(
          "etcd has no record, but this replica has yet to see that. Try again soon, and if this "
          "lasts, see the advice in `abreast status`. Don't run `abreast create`.");
    }
    fmt::print("etcd has the record of {}, so there is nothing to restore.\n", config.service.name);
    return;
  }
  bool is_reviving = false;
  for (Time deadline = Clock::now() + 5s;; answer = ask(config, "restore-record")) {
    if (answer["may_be_stale"] == true && !is_reviving) {
      if (!options.revive) throw Error(kMayBeStale);
      refuse_if_rival_lives(config, /*revives=*/true);
      if (!options.confirmed) {
        confirm(config);
        // A replica may have woken while the operator was thinking.
        refuse_if_rival_lives(config, /*revives=*/true);
      }
      is_reviving = true;
      deadline = Clock::now() + 5s;
    }
    if (answer["may_be_stale"] == true) {
      // It looks so again while it seats the others. A second revival would drop the first's
      // resets.
      if (has_revived_since(config, status)) return;
      answer = ask(config, "revive");
    }
    if (answer["restoring"] == false && answer["may_be_stale"] == false) return;
    if (Clock::now() > deadline) throw Error("The arbiter did not take the record.");
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

void add_restore_record_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command = add_service_command(
      app, "restore-record",
      "Writes the record over another history's, or says what --revive would serve. "
      "Two seats restore a lost record by themselves",
      [=](const Target& target) { restore_record(target, *options); });
  // This saves an older state where the latest is lost, and --yes lets a script do so. Both are off
  // because answers that clients have seen are undone, and have no gain to measure. Use them once
  // no newer replica can come back. journal/revival-of-a-stale-state.md
  CLI::Option* revive = command->add_flag("--revive", options->revive,
                                          "Serves this replica's state even if it may be stale, "
                                          "with fresh entropy and every connection reset");
  // This gains a return with connections kept. It is off because the silent seat may be all that
  // knows of a later state, if a disk has been put back as etcd has. Use it where no disk has been.
  // journal/a-cold-start-without-the-third-seat.md
  command->add_flag("--without-silent", options->without_silent,
                    "Serves from the two disks that answer, though etcd has gone back and the "
                    "third seat is silent");
  command->add_flag("--yes", options->confirmed, "Doesn't ask for the service's name")
      ->needs(revive);
}

}  // namespace abreast::cli
