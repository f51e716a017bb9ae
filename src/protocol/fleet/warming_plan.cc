#include "protocol/fleet/warming_plan.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace abreast::fleet {
namespace {

// Taking one at a time spreads the pairs over the spares. The wait grows with the fleet, so that
// what a spare reads from etcd each second doesn't.
constexpr Duration kChooseEvery = 1s;
constexpr Duration kLongerForEachMachine = 10ms;
// Longer than a switchover keeps a spare waiting.
constexpr Duration kUnfedLimit = 5s;
constexpr Duration kShunFor = 30s;
// For another spare to find that a pair has none, and to begin its copy.
constexpr Duration kLeaveToAnotherFor = 10s;
constexpr int kPauseGrowsBy = 8;
// Freeing a large copy takes a while, and only then does it show whether that was enough.
constexpr Duration kEvictEvery = 5s;
// A replica's own memory, beside its guest and its shadow.
constexpr uint64_t kReplicaBytes = 128 << 20;
// A new copy must leave this part of the machine free. At half of that, one is ended.
constexpr uint64_t kReserveIsOneIn = 10;

uint64_t bytes_for_copy(const Presence& primary) { return 2 * primary.image_bytes + kReplicaBytes; }

}  // namespace

std::set<std::string> WarmingPlan::step(Time now, const Sight& sight) {
  review(now, sight);
  measure_room(sight);
  if (wants_machines(now)) {
    next_choice_ = now + kChooseEvery;
    if (sight.machines) {
      next_choice_ += sight.machines->size() * kLongerForEachMachine;
      choose(now, sight, survey(*sight.machines));
    }
  }
  std::set<std::string> wanted;
  for (const auto& [service, copy] : copies_) wanted.insert(service);
  return wanted;
}

void WarmingPlan::review(Time now, const Sight& sight) {
  std::erase_if(shunned_until_, [&](const auto& entry) { return now >= entry.second; });
  for (auto& [service, copy] : copies_) {
    const auto running = sight.copies.find(service);
    if (running != sight.copies.end() && !running->second.empty()) copy.fed_at = now;
    copy.has_its_memory |= running != sight.copies.end() && running->second == kWarm;
    if (running == sight.copies.end() || now > copy.fed_at + kUnfedLimit)
      shunned_until_[service] = now + kShunFor;
  }
  const bool is_short = sight.free_bytes < sight.total_bytes / kReserveIsOneIn / 2;
  if (is_short && !copies_.empty() && now >= next_eviction_) {
    const auto largest =
        std::ranges::max_element(copies_, {}, [](const auto& entry) { return entry.second.bytes; });
    shunned_until_[largest->first] = now + kShunFor;
    next_eviction_ = now + kEvictEvery;
  }
  std::erase_if(copies_, [&](const auto& entry) { return shunned_until_.contains(entry.first); });
}

void WarmingPlan::measure_room(const Sight& sight) {
  uint64_t taken_bytes = 0;
  uint64_t promised_bytes = sight.total_bytes / kReserveIsOneIn;
  for (const auto& [service, copy] : copies_) {
    taken_bytes += copy.bytes;
    promised_bytes += copy.has_its_memory ? 0 : copy.bytes;
  }
  room_bytes_ = std::min(sight.free_bytes - std::min(sight.free_bytes, promised_bytes),
                         most_bytes_ - std::min(most_bytes_, taken_bytes));
}

WarmingPlan::Fleet WarmingPlan::survey(const Listing& machines) {
  Fleet fleet;
  const Listing last = std::exchange(last_machines_, machines);
  for (const auto& [name, text] : machines) {
    const std::optional<Presence> presence = decode_presence(text);
    if (!presence) continue;
    // What a dead machine last said is still there.
    if (presence->service.empty() && last.contains(name) && last.at(name) != text)
      fleet.spares[name] = *presence;
    for (const auto& [service, state] : presence->copies) {
      if (state == kWarm) left_to_.erase({service, name});
    }
    if (!presence->is_protected) continue;
    Pair& pair = fleet.pairs[presence->service];
    pair.hosts.insert(presence->host);
    if (presence->role == "primary" && presence->epoch >= pair.primary.epoch)
      pair.primary = *presence;
  }
  std::erase_if(fleet.pairs, [](const auto& entry) { return entry.second.primary.role.empty(); });
  // This machine's own entry may not have all of its copies yet.
  std::erase_if(fleet.spares, [&](const auto& entry) { return entry.second.address == address_; });
  return fleet;
}

bool WarmingPlan::Fleet::share_host(const std::string& service, const std::string& other) const {
  return service != other && pairs.contains(other) &&
         std::ranges::any_of(pairs.at(service).hosts, [&](const std::string& host) {
           return pairs.at(other).hosts.contains(host);
         });
}

bool WarmingPlan::Fleet::could_take(const Presence& spare, const std::string& service) const {
  const Pair& pair = pairs.at(service);
  return spare.files.contains(service) && !pair.hosts.contains(spare.host) &&
         bytes_for_copy(pair.primary) <= spare.room_bytes &&
         std::ranges::none_of(spare.copies,
                              [&](const auto& copy) { return share_host(service, copy.first); });
}

bool WarmingPlan::Fleet::has_fed_spare(const std::string& service) const {
  return std::ranges::any_of(spares, [&](const auto& entry) {
    const Copies& copies = entry.second.copies;
    return copies.contains(service) && !copies.at(service).empty();
  });
}

bool WarmingPlan::leaves_to_another(Time now, const std::string& service, const Fleet& fleet) {
  if (std::ranges::none_of(copies_,
                           [&](const auto& copy) { return fleet.share_host(service, copy.first); }))
    return false;
  for (const auto& [name, spare] : fleet.spares) {
    if (!fleet.could_take(spare, service)) continue;
    Try& last = left_to_[{service, name}];
    if (now < last.next_at) continue;
    last.pause = std::max(kShunFor, last.pause * kPauseGrowsBy);
    last.next_at = now + last.pause;
    shunned_until_[service] = now + kLeaveToAnotherFor;
    return true;
  }
  return false;
}

void WarmingPlan::choose(Time now, const Sight& sight, const Fleet& fleet) {
  std::vector<std::string> choices;
  for (const auto& [service, pair] : fleet.pairs) {
    // A pair that turns this spare away for another's sake has given no cause to shun it.
    if (copies_.contains(service) && sight.copies.at(service).empty() &&
        !pair.primary.spare.empty()) {
      copies_[service].fed_at = now;
      if (fleet.has_fed_spare(service)) copies_.erase(service);
    }
    if (copies_.contains(service)) {
      // One at a time, since the other spare may have a use for only one.
      if (now < next_move_ || !leaves_to_another(now, service, fleet)) continue;
      copies_.erase(service);
      next_move_ = now + kLeaveToAnotherFor;
    }
    // On a host of the pair's, a spare could replace only that replica.
    if (bytes_for_copy(pair.primary) <= room_bytes_ && pair.primary.spare.empty() &&
        sight.services.contains(service) && !pair.hosts.contains(host_) &&
        !shunned_until_.contains(service) && !leaves_to_another(now, service, fleet))
      choices.push_back(service);
  }
  if (choices.empty()) return;
  const std::string& service = choices[lots_() % choices.size()];
  copies_[service] = {bytes_for_copy(fleet.pairs.at(service).primary), now};
}

}  // namespace abreast::fleet
