#include "protocol/membership/revival.h"

#include <algorithm>

#include "protocol/membership/history.h"
#include "protocol/membership/latest_state.h"

namespace abreast::replica {

Revival::Revival(const std::vector<Record>& remembered, std::vector<Testimony> witnesses)
    : witnesses_(std::move(witnesses)) {
  auto consider = [&](const Record& record) {
    if (!latest_ || record.is_later_than(*latest_)) latest_ = record;
  };
  std::ranges::for_each(remembered, consider);
  for (const Testimony& witness : witnesses_) {
    if (witness.latest_seen) consider(*witness.latest_seen);
  }
  if (latest_ && latest_->epoch == 0) latest_.reset();
}

bool Revival::knows_history(const Testimony& witness) const {
  return witness.latest_seen && witness.latest_seen->lineage == latest_.value().lineage;
}

const Testimony* Revival::recovering() const {
  const auto found = std::ranges::find_if(witnesses_, &Testimony::is_recovering);
  return found == witnesses_.end() ? nullptr : &*found;
}

const Testimony* Revival::undecided() const {
  const auto found = std::ranges::find_if(witnesses_, [&](const Testimony& witness) {
    return witness.is_undecided && knows_history(witness);
  });
  return found == witnesses_.end() ? nullptr : &*found;
}

const Testimony* Revival::furthest() const {
  const Testimony* found = nullptr;
  for (const Testimony& witness : witnesses_) {
    if (knows_history(witness) && witness.recoverable &&
        (found == nullptr || witness.recoverable->position > found->recoverable->position))
      found = &witness;
  }
  return found;
}

std::vector<std::string> Revival::silent() const {
  std::map<std::string, std::string> machines = latest_.value().machines();
  for (const Testimony& witness : witnesses_) machines.erase(witness.witness.name);
  std::vector<std::string> names;
  names.reserve(machines.size());
  for (const auto& [name, address] : machines) names.push_back(name);
  return names;
}

bool Revival::lacks_only_bystanders() const {
  const std::map<std::string, std::string> holders = latest_.value().holders();
  const Testimony* best = furthest();
  const auto is_ahead = [&](const Testimony& each) {
    return knows_history(each) && each.floor > best->recoverable.value().position;
  };
  return best != nullptr && std::ranges::none_of(witnesses_, is_ahead) &&
         std::ranges::none_of(silent(), [&](const auto& name) { return holders.contains(name); }) &&
         std::ranges::count_if(witnesses_, [&](const Testimony& each) {
           return knows_history(each) && each.last_commit != store::Position{};
         }) > 1;
}

Record Revival::without_silent() const {
  Record record = revived();
  if (!is_revival({.position = furthest()->recoverable.value().position}, latest_.value()))
    record.reason = kRecoveredReason;
  return record;
}

// It names no process, so a replica that was only frozen can't take it for its own. Its disks must
// all be heard before any serves, so a keeper is among them.
Record Revival::revived() const {
  Record record = latest_.value();
  ++record.restoration;
  record.revision = 0;
  record.primary.incarnation = 0;
  record.backup.reset();
  record.standby.reset();
  record.reason = kRevivedReason;
  record.seats.clear();
  record.serves_alone = false;
  record.disks.clear();
  for (const Testimony& witness : witnesses_) {
    if (knows_history(witness) && (witness.recoverable || witness.last_commit != store::Position{}))
      record.disks.push_back({witness.witness.name, witness.witness.address});
  }
  return record;
}

}  // namespace abreast::replica
