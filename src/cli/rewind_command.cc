// The state is copied while the service still runs. Only then are its replicas ended, as for a
// restart, and the record replaced. journal/a-rewind-is-one-swap.md
#include <fmt/format.h>
#include <sys/prctl.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cli/new_history.h"
#include "cli/past_states.h"
#include "cli/twin_trial.h"
#include "config/storage_key.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/restart_order.h"
#include "daemon/loop/stop_order.h"
#include "io/disk/point.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 50ms;
// The machines wait for longer, so none of them begins to bring the old state back meanwhile.
constexpr Duration kReplicasEndWithin = daemon::kRewindEndsWithin / 2;
// A sound disk has had any commit by then.
constexpr Duration kOtherDiskCatchesUpWithin = 10s;

struct Options {
  std::string to;
  bool confirmed = false;
  bool on_one_disk = false;
  int timeout_s = 120;
};

// While an order stands, a signal must let the command withdraw it, or clients would wait for long.
class Interruption {
 public:
  Interruption() {
    for (auto& [number, earlier] : handlers_)
      earlier = std::signal(number, [](int) { has_come_ = true; });
  }
  ~Interruption() {
    for (const auto& [number, earlier] : handlers_) std::signal(number, earlier);
  }

  static void throw_if_come() {
    if (has_come_) throw Error("The command was interrupted, so nothing was rewound.");
  }

 private:
  static inline std::atomic<bool> has_come_ = false;
  std::array<std::pair<int, sighandler_t>, 3> handlers_{
      {{SIGINT, {}}, {SIGTERM, {}}, {SIGHUP, {}}}};
};

std::string time_of_state(const PastState& state) {
  return disk::time_text(state.survey.found.mark.unix_ns);
}

// The running store may have to grow too.
void demand_room_for_copy(const config::Config& config, const PastState& state) {
  uint64_t bytes = 0;
  for (const store::Place& end : state.survey.chain) bytes += end.offset;
  if (std::filesystem::space(config.storage.folder).available >= 2 * bytes) return;
  throw Error(fmt::format("A rewind needs {} MiB of free room in {}, so nothing was changed.",
                          (2 * bytes >> 20) + 1, config.storage.folder.string()));
}

// By the clock, since this disk may be far behind the service.
void say_what_is_given_up(const config::Config& config, const PastState& state) {
  const std::chrono::duration<double> span =
      wall_clock() - Duration(state.survey.found.mark.unix_ns);
  fmt::print(stderr,
             "This takes {} back to {}, and resets every connection.\n"
             "It gives up all that clients were told in the {:.1f} s since, and from now on.\n{}\n",
             config.service.name, time_of_state(state), std::max(span.count(), 0.0),
             config.storage.points_age == Duration{}
                 ? "This machine keeps no restore points, so that can't be undone."
                 : "The present state becomes a restore point, where there is room for it. To be "
                   "sure of a way back, run `abreast save` first.");
}

// One that has just won the record may not know that yet.
std::optional<std::string> living_replica(const daemon::Census& census,
                                          const std::optional<replica::Record>& record) {
  if (census.own) return census.own->witness.name;
  if (!census.holders.empty()) return census.holders.front().witness.name;
  for (const replica::Testimony& spare : census.spares) {
    if (record && record->names(spare.witness)) return spare.witness.name;
  }
  return std::nullopt;
}

bool all_have_spoken(const daemon::Census& census, const replica::Record& record) {
  return std::ranges::all_of(record.machines(), [&](const auto& machine) {
    return std::ranges::any_of(census.spares, [&](const replica::Testimony& spare) {
      return spare.witness.name == machine.first;
    });
  });
}

// Gives the record's text, and what is known once no replica lives.
std::pair<std::optional<std::string>, daemon::Census> end_replicas(const config::Config& config) {
  if (const auto record = daemon::read_record(config).record) daemon::order_rewind(config, *record);
  for (const Time end = Clock::now() + kReplicasEndWithin;;
       std::this_thread::sleep_for(kLookEvery)) {
    Interruption::throw_if_come();
    // This comes first, so whoever claims the service unseen makes the swap fail.
    auto old = daemon::insist(config, {.key = daemon::record_key(config)}).value;
    const std::optional<replica::Record> record = replica::decode_record(old.value_or(""));
    daemon::Census census = daemon::take_census(config);
    const std::optional<std::string> living = living_replica(census, record);
    if (!living && record && all_have_spoken(census, *record)) return {old, std::move(census)};
    if (!living) return {old, refuse_if_state_lives(config)};
    if (Clock::now() >= end)
      throw Error(fmt::format("The replica on {} has not ended, so nothing was rewound.", *living));
  }
}

// Gives what was known once no replica lived.
daemon::Census replace_service(const config::Config& config, NewHistory& history) {
  const Interruption interruption;
  try {
    auto [old, census] = end_replicas(config);
    Interruption::throw_if_come();
    history.begin(old, census.remembered);
    daemon::withdraw_restart(config);
    return std::move(census);
  } catch (const Error&) {
    daemon::withdraw_restart(config);
    throw;
  }
}

// Says whether `abreast` runs here at all.
bool wait_until_served(const config::Config& config, uint64_t lineage, Duration patience) {
  for (const Time end = Clock::now() + patience;; std::this_thread::sleep_for(kLookEvery)) {
    const std::optional<replica::Record> record = daemon::read_record(config).record;
    if (!record || record->lineage != lineage)
      throw Error("The service has been replaced again meanwhile. See `abreast status`.");
    const auto said = daemon::ask_machine(config, record->primary.address);
    if (said && said->record && said->record->lineage == lineage && said->answers) return true;
    if (!said && record->primary.incarnation == 0) return false;
    if (Clock::now() >= end)
      throw Error("The service has been rewound, but doesn't answer yet. See `abreast status`.");
  }
}

// The last commit of `old` that is known to have been cleared.
store::Position floor_of(const config::Config& config, const replica::Record& old,
                         const daemon::Census& census) {
  store::Position floor = daemon::saved_at_stop(config, old).value_or(daemon::SavedAtStop{}).floor;
  for (const replica::Testimony& each : census.spares) {
    if (each.latest_seen && each.latest_seen->lineage == old.lineage)
      floor = std::max(floor, each.floor);
  }
  return floor;
}

// Those that know of `record`'s history.
std::vector<replica::Testimony> witnesses_of(const replica::Record& record, daemon::Census census) {
  std::vector<replica::Testimony> all = std::move(census.holders);
  std::ranges::move(census.spares, std::back_inserter(all));
  if (census.own) all.push_back(*census.own);
  std::erase_if(all, [&](const replica::Testimony& each) {
    const std::optional<replica::Record>& known = each.record ? each.record : each.latest_seen;
    return !known || known->lineage != record.lineage;
  });
  return all;
}

// A machine that is off while the service is down is taken at the record's word, and its own last.
bool another_disk_has(const store::Position& floor, const config::Config& config,
                      const replica::Record& record, const daemon::Census& census) {
  const std::vector<replica::Testimony> witnesses = witnesses_of(record, census);
  return std::ranges::any_of(record.disks, [&](const replica::Disk& disk) {
    if (disk.machine == config.machine.name) return false;
    const auto said = std::ranges::find(witnesses, disk.machine,
                                        [](const auto& each) { return each.witness.name; });
    if (said != witnesses.end())
      return said->last_commit != store::Position{} && said->last_commit >= floor;
    if (living_replica(census, record)) return false;
    const std::optional<daemon::SavedAtStop> saved = daemon::saved_at_stop(config, record);
    return !saved || !saved->disks.contains(disk.machine) ||
           saved->disks.at(disk.machine) >= saved->floor;
  });
}

// A keeper gives up the old history before it has the new, which a replica's disk doesn't.
void demand_second_copy(const config::Config& config) {
  std::optional<store::Position> floor;
  for (const Time end = Clock::now() + kOtherDiskCatchesUpWithin;;
       std::this_thread::sleep_for(kLookEvery)) {
    const daemon::Census census = daemon::take_census(config);
    const replica::Record record = daemon::read_record(config).record.value_or(replica::Record{});
    if (!floor) {
      floor.emplace();
      for (const replica::Testimony& each : witnesses_of(record, census))
        floor = std::max(*floor, each.floor);
    }
    if (another_disk_has(*floor, config, record, census)) return;
    if (Clock::now() >= end) {
      throw Error(
          "No other replica's disk is known to have the service, so a rewind would leave all of it "
          "on this machine for a while, and nothing was changed. Bring another replica back first. "
          "Or take an archive elsewhere with `abreast save`, and give --on-one-disk.");
    }
  }
}

void say_how_to_undo(const config::Config& config, const replica::Record& old,
                     const store::Position& floor) {
  for (const disk::Point& point : disk::PointsFolder(config.storage.folder).list()) {
    if (point.lineage == old.lineage && point.occasion == disk::Occasion::kRewind &&
        old.disk_of(config.machine.name) != nullptr && point.mark.position >= floor) {
      return fmt::print("To undo this: abreast rewind --to {}\n", point.name());
    }
  }
  std::vector<std::string> names;
  names.reserve(old.disks.size());
  for (const replica::Disk& disk : old.disks) names.push_back(disk.machine);
  fmt::print(
      "To undo this, take the latest point of the occasion `rewind` that is listed on {}.\n"
      "Without one that is as late as this rewind, it can't be undone.\n",
      names.empty() ? "any machine" : fmt::format("{}", fmt::join(names, " or ")));
}

void rewind(const config::Config& config, const Options& options) {
  or_throw(prctl(PR_SET_DUMPABLE, 0), "forbid core dumps");  // the image passes through it
  demand_storage(config);
  const config::StorageKey key = config::load_storage_key(config.storage);
  PastState state = find_past_state(config.storage.folder, key.bytes, options.to);
  const replica::Record record = daemon::read_record(config).record.value_or(replica::Record{});
  if (const auto member =
          record.disks.empty() ? std::nullopt : daemon::replica_without_disk(record))
    throw Error(
        fmt::format("{} has no storage. Stop `abreast` there, and run this again.", member->name));
  replica::ServiceDescription service = service_in(state.survey.found.description);
  twin_for(config, service, keep_files(service, {}));
  demand_room_for_copy(config, state);
  if (!options.on_one_disk) demand_second_copy(config);
  say_what_is_given_up(config, state);
  name_the_silent(daemon::take_census(config));
  if (!options.confirmed) demand_service_name(config);

  // What has happened since stays on record.
  if (const auto present = last_state_of(config.storage.folder, key.bytes, record.lineage))
    service.history = service_in(present->description).history;
  note_event(service.history, "rewound", "the service went back to " + time_of_state(state),
             wall_clock() / 1ms);
  store::Mark mark = state.survey.found.mark;
  mark.position.epoch = std::max(mark.position.epoch, record.epoch);
  uint64_t lineage = 0;
  store::Position floor;
  {
    NewHistory history(config, std::move(service), mark, "an operator rewound the service");
    lineage = history.record().lineage;
    copy_checkpoint(state.segments, key.bytes, state.lineage, state.survey, history.target(),
                    show_progress("Copying"));
    if (!options.on_one_disk) demand_second_copy(config);  // the operator and the copy took a while
    const daemon::Census census = replace_service(config, history);
    floor = floor_of(config, record, census);
    if (census.silent_machines) {
      fmt::print(
          "A replica that was paused or cut off keeps the old state, and joins only once "
          "you restart `abreast` there.\n");
    }
  }
  if (wait_until_served(config, lineage, options.timeout_s * 1s)) {
    fmt::print("The service has gone back to {}, and answers.\n", time_of_state(state));
  } else {
    fmt::print("The service has gone back to {}. `abreast run` on {} serves it.\n",
               time_of_state(state), config.machine.name);
  }
  say_how_to_undo(config, record, floor);
}

}  // namespace

void add_rewind_command(CLI::App& app) {
  auto options = std::make_shared<Options>();
  CLI::App* command =
      add_command(app, "rewind", "Takes the service back to a restore point, or to a time",
                  [=](const Target& target) { rewind(target.load(), *options); });
  command
      ->add_option("--to", options->to,
                   R"(A point, or a time such as "2027-01-08 14:07:30 UTC" or "10 minutes ago")")
      ->required();
  command->add_flag("--yes", options->confirmed, "Doesn't ask for the service's name");
  // This rewinds a service whose other replica is lost. It is off because the loss of this machine
  // could then lose both histories, and has no gain to measure. Use it once an archive is
  // elsewhere. journal/an-ended-history-stays-in-the-store.md
  command->add_flag("--on-one-disk", options->on_one_disk,
                    "Goes on though no other replica's disk has the service");
  command->add_option("--timeout", options->timeout_s, "Seconds to wait for the service to answer")
      ->capture_default_str()
      ->check(CLI::Range(1, 86400));
}

}  // namespace abreast::cli
