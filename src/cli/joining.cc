#include "cli/joining.h"

#include <fmt/core.h>

#include "io/launch/old_runtimes/old_runtimes.h"

namespace abreast::cli {
namespace {

constexpr uint32_t kLastLinkWithoutSeats = 28;

std::string step_to_seats(const Installed& installed) {
  if (installed.in_fleet) {
    return fmt::format(
        "{} each machine with upgrade-fleet, which keeps the pairs' states",
        installed.has_keeper ? "Restart" : "Give each service a keeper. Then restart");
  }
  if (!installed.stores) {
    return "Its state is only in memory, so put the old package back, and first turn storage on";
  }
  return fmt::format(
      "{} `abreast stop`, upgrade every machine, and start them",
      installed.has_keeper ? "Run" : "Unless the service has a spare, add a keeper. Then run");
}

std::optional<std::string> reason_against(const Installed& installed,
                                          const replica::Testimony& running) {
  const std::string& name = running.witness.name;
  // Its builds from before there was storage name no versions.
  if (!running.versions || running.versions->abreast == "0.1.0") {
    return fmt::format(
        "{} runs 0.1.0, which no later release can join. If `abreast status` names disks that "
        "count, run `abreast stop`, upgrade every machine, and start them. Otherwise the service "
        "has to start afresh. See \"From 0.1.0\" in upgrading.md",
        name);
  }
  const replica::Versions& ours = installed.versions;
  const replica::Versions& theirs = *running.versions;
  if (theirs.link.newest <= kLastLinkWithoutSeats && ours.link.oldest > kLastLinkWithoutSeats)
    return fmt::format("{} runs {}, which has no seats. {}. See \"From 0.2.0\" in upgrading.md",
                       name, theirs.abreast, step_to_seats(installed));
  if (!ours.link.overlaps(theirs.link)) {
    return fmt::format(
        "{} runs {}, which speaks {} of the link's messages, and this one {}. Install {}", name,
        theirs.abreast, theirs.link.text(), ours.link.text(),
        ours.link.oldest > theirs.link.newest ? "each release in between, in turn" : "that one");
  }
  if (!theirs.interface.empty() && !installed.hosted_interfaces.contains(theirs.interface)) {
    return fmt::format(
        "the server has the runtime of a release that this one can't host. Install {} again, as on "
        "{}. If the runtime is older than that, run `abreast deploy` before you upgrade",
        theirs.abreast, name);
  }
  if (name == installed.machine && theirs.store > ours.store) {
    return fmt::format("this machine's store has a later format. Install {} again", theirs.abreast);
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> obstacle_to_upgrade(const Installed& installed,
                                               const replica::Testimony& running) {
  const auto reason = reason_against(installed, running);
  if (!reason) return std::nullopt;
  return fmt::format("Abreast {} cannot join the running service, so don't restart it here: {}.",
                     installed.versions.abreast, *reason);
}

std::optional<std::string> obstacle_to_ending_storage(const replica::Testimony& running) {
  if (!running.record || running.record->disks.empty() || !running.versions ||
      launch::runtime_with(running.versions->interface).outlasts_server)
    return std::nullopt;
  return "Storage cannot be turned off yet: the server has the runtime of 0.2.0 or earlier, with "
         "which only a disk keeps its files through a crash. Put storage.mode back, and first run "
         "`abreast deploy`.";
}

}  // namespace abreast::cli
