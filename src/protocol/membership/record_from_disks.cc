#include "protocol/membership/record_from_disks.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/membership/history.h"
#include "protocol/membership/latest_state.h"

namespace abreast::replica {

constexpr const char* kNoDiskCounts = "no machine that answers has a disk that counts";

RecordFromDisks::RecordFromDisks(std::optional<Record> found, const std::vector<Record>& remembered,
                                 std::vector<Testimony> spares)
    : found_(std::move(found)), spares_(std::move(spares)), latest_(found_) {
  auto consider = [&](const Record& record) {
    if (!latest_ || record.is_later_than(*latest_)) latest_ = record;
  };
  for (const Testimony& spare : spares_) {
    if (spare.latest_seen) consider(*spare.latest_seen);
  }
  std::ranges::for_each(remembered, consider);
}

bool RecordFromDisks::is_needed() const {
  if (!latest_ || latest_->disks.empty()) return false;
  const auto may_serve = [](const Testimony& spare) { return spare.stored || spare.is_undecided; };
  // A spare looks at its disk only once nobody writes the record.
  const auto waits = [](const Testimony& spare) { return spare.stored.has_value(); };
  return latest_ != found_ || std::ranges::none_of(spares_, may_serve) ||
         (silent_claimant() && std::ranges::any_of(spares_, waits));
}

std::optional<std::string> RecordFromDisks::silent_claimant() const {
  std::map<std::string, std::string> silent = latest_.value().claimants();
  for (const Testimony& spare : spares_) silent.erase(spare.witness.name);
  return silent.empty() ? std::nullopt : std::optional(silent.begin()->first);
}

bool RecordFromDisks::may_revive(const Testimony& spare) const {
  return spare.cannot_revive != 0 && spare.cannot_revive != latest_.value().lineage;
}

bool RecordFromDisks::has_kept_latest(const std::string& machine) const {
  return std::ranges::any_of(spares_, [&](const Testimony& spare) {
    return spare.witness.name == machine && spare.latest_seen &&
           spare.latest_seen->lineage == latest_.value().lineage &&
           !latest_.value().is_later_than(*spare.latest_seen);
  });
}

std::optional<std::string> RecordFromDisks::doubt() const {
  const Record& latest = latest_.value();
  if (latest == found_) {
    const std::optional<std::string> silent = silent_claimant();
    return silent ? fmt::format("{} is silent", *silent) : kNoDiskCounts;
  }
  std::vector<std::string> named{latest.primary.name};
  if (latest.backup) named.push_back(latest.backup->name);
  if (latest.standby) named.push_back(latest.standby->member.name);
  for (const Disk& disk : latest.disks) named.push_back(disk.machine);
  for (const std::string& machine : named) {
    if (!has_kept_latest(machine))
      return fmt::format("{} is silent or has not kept the latest record, and may have gone on",
                         machine);
  }
  // A replica whose disk has failed keeps no later record, and can go on with the spare's disk.
  const auto had_spare = [&](const Testimony& spare) {
    return spare.had_spare && has_kept_latest(spare.witness.name);
  };
  const auto stood_by = [&](const Testimony& spare) {
    return std::ranges::count(named, spare.witness.name) == 0 &&
           has_kept_latest(spare.witness.name);
  };
  if (std::ranges::any_of(spares_, had_spare) && std::ranges::none_of(spares_, stood_by))
    return "the pair's spare is silent or has not kept the latest record, and may have a later one";
  for (const Testimony& spare : spares_) {
    const std::optional<Record>& theirs = spare.latest_seen;
    if (theirs && theirs->lineage != latest.lineage && !latest.replaces(*theirs))
      return fmt::format("{} knows of another history", spare.witness.name);
  }
  const auto counts = [&](const Testimony& spare) {
    return latest.disk_of(spare.witness.name) != nullptr && may_revive(spare);
  };
  if (std::ranges::none_of(spares_, counts)) return kNoDiskCounts;
  const auto by_progress = [&](const Testimony& spare) {
    const bool is_of_latest = spare.latest_seen && spare.latest_seen->lineage == latest.lineage;
    return std::pair(is_of_latest ? spare.checkpoint : std::nullopt, counts(spare));
  };
  const auto furthest = std::ranges::max_element(spares_, {}, by_progress);
  if (!counts(*furthest))
    return fmt::format("{} has a later checkpoint than any disk that counts",
                       furthest->witness.name);
  if (is_ahead_of(by_progress(*furthest).first.value_or(store::Position{}), latest))
    return fmt::format("{} has gone on under a record that no machine here has kept",
                       furthest->witness.name);
  return std::nullopt;
}

const Testimony* RecordFromDisks::furthest() const {
  const Testimony* found = nullptr;
  for (const Testimony& spare : spares_) {
    const bool is_of_latest =
        spare.latest_seen && spare.latest_seen->lineage == latest_.value().lineage;
    if (is_of_latest && spare.checkpoint && may_revive(spare) &&
        (found == nullptr || spare.checkpoint > found->checkpoint))
      found = &spare;
  }
  return found;
}

// It names no process, so a replica that was only frozen can't take it for its own.
Record RecordFromDisks::restored() const {
  Record record = latest_.value();
  ++record.restoration;
  record.primary.incarnation = 0;
  record.backup.reset();
  record.standby.reset();
  return record;
}

Record RecordFromDisks::revived() const {
  Record record = restored();
  record.reason = kRevivedReason;
  record.disks.clear();
  for (const Testimony& spare : spares_) {
    if (may_revive(spare)) record.disks.push_back({spare.witness.name, spare.witness.address});
  }
  return record;
}

}  // namespace abreast::replica
