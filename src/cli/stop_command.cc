#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/restart_order.h"
#include "daemon/loop/stop_order.h"

namespace abreast::cli {
namespace {

constexpr Duration kLookEvery = 200ms;
// A spare is in no record, so only time tells that all have had their chance.
constexpr Duration kLeastWait = daemon::StopWatch::kReadEvery + daemon::StopWatch::kEndAfter;
constexpr Duration kMostWait = 10s;

void say(const std::string& line) {
  fmt::print("{}\n", line);
  std::fflush(stdout);
}

replica::Record stored_record(const config::Config& config) {
  const std::optional<replica::Record> record = daemon::read_record(config).record;
  if (!record) throw Error("etcd has no record of the service, so nothing was stopped.");
  if (record->disks.empty()) {
    throw Error(
        "No disk has the service's state, so stopping it would lose that. See storage.md, or stop "
        "each machine by itself.");
  }
  return *record;
}

std::set<std::string> replicas_of(const replica::Record& record) {
  std::set<std::string> names{record.primary.name};
  if (record.backup) names.insert(record.backup->name);
  return names;
}

// Each machine that is known refuses the connection, as after an earlier stop.
bool nothing_runs(const config::Config& config) {
  const daemon::Census census = daemon::take_census(config);
  return !census.own && census.holders.empty() && census.spares.empty() && !census.silent_machines;
}

// Gives those of the record's replicas, and of the machines that took the order, that may live on.
// A machine may have taken the order of another such command, before this one's or after.
std::set<std::string> wait_until_ended(const config::Config& config,
                                       const replica::Record& record) {
  auto earlier = daemon::stop_confirmations(config);
  daemon::order_stop(config, record);
  std::set<std::string> left = replicas_of(record);
  std::set<std::string> ended;
  for (const Time began = Clock::now();
       Clock::now() < began + (left.empty() ? kLeastWait : kMostWait);) {
    std::this_thread::sleep_for(kLookEvery);
    for (const auto& [name, confirmation] : daemon::stop_confirmations(config)) {
      if (ended.contains(name) || confirmation == earlier[name]) continue;
      left.insert(name);
      if (daemon::ask_machine(config, confirmation.address)) continue;
      left.erase(name);
      ended.insert(name);
      say(name + " has stopped.");
    }
    if (Clock::now() > began + 2 * kLeastWait && nothing_runs(config)) return {};
  }
  return left;
}

// A record without seats lists only disks that have every answer.
std::string where_it_is_saved(const config::Config& config, const replica::Record& record) {
  const std::optional<daemon::SavedAtStop> saved = daemon::saved_at_stop(config, record);
  std::vector<std::string> whole;
  std::vector<std::string> behind;
  for (const replica::Disk& disk : record.disks) {
    if (record.seats.empty()) whole.push_back(disk.machine);
    if (saved && saved->disks.contains(disk.machine))
      (saved->disks.at(disk.machine) >= saved->floor ? whole : behind).push_back(disk.machine);
  }
  if (whole.empty()) return "The service is saved on its machines' disks. Keep them all.";
  return fmt::format("The service is saved on {}.{}", fmt::join(whole, " and "),
                     behind.empty() ? ""
                                    : fmt::format(" The disk of {} lacks the last answers, which a "
                                                  "keeper has in its place.",
                                                  behind.front()));
}

void stop(const Target& target, bool confirmed) {
  const config::Config config = target.load();
  if (config.in_fleet()) throw Error("A fleet has no storage, so stopping would lose the state.");
  stored_record(config);
  if (!confirmed) {
    fmt::print(stderr,
               "This ends {} on every machine. Clients get no answers until it is started.\n",
               config.service.name);
    demand_service_name(config);
  }
  const replica::Record record = stored_record(config);
  say(fmt::format("Stopping {}.", config.service.name));
  if (const std::set<std::string> left = wait_until_ended(config, record); !left.empty()) {
    throw Error(
        fmt::format("{} did not confirm the stop, and may still be running. Nothing is lost: run "
                    "this again, or end `abreast` there.",
                    fmt::join(left, " and ")));
  }
  const replica::Record last = stored_record(config);
  say(fmt::format("{} {} when `abreast run` starts on its machines.",
                  where_it_is_saved(config, last),
                  daemon::restart_is_ordered(config, last)
                      ? "An order to restart stands, so the server starts anew on its files"
                      : "It carries on"));
}

}  // namespace

void add_stop_command(CLI::App& app) {
  auto confirmed = std::make_shared<bool>();
  add_command(app, "stop", "Ends a service that has storage on every machine, until the next start",
              [=](const Target& target) { stop(target, *confirmed); })
      ->add_flag("--yes", *confirmed, "Doesn't ask for the service's name");
}

}  // namespace abreast::cli
