#include "protocol/fleet/fleet_agent.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace abreast::fleet {
namespace {

using Role = Report::Role;

constexpr Duration kPauseAfterChange = 5ms;
constexpr Duration kPauseWhileBusy = 50ms;
constexpr Duration kPauseWhenPlaced = 100ms;
constexpr Duration kPauseInPool = 200ms;
constexpr Duration kLongestStep = 2 * kPauseInPool;

constexpr Duration kWarmSpareClaimsWithin = 2 * kPauseInPool;
constexpr int kTimeoutsOfPatience = 2;
// A spare that has failed at a place leaves it to any other, for longer each time.
constexpr Duration kFirstDeference = 1s;
constexpr int kMostDoublings = 3;
constexpr int kMostDoublingsAtTheCostOfCopies = 8;
constexpr Duration kLongJoin = 2s;
constexpr Duration kFoundAgainAfter = 10s;
constexpr Duration kOftenWithin = 30s;

bool is(const std::optional<Report>& replica, Role role) {
  return replica && replica->role == role;
}

// Nothing would be lost by giving this machine other work.
bool is_free(const Sight& sight) {
  return !sight.replica || (is(sight.replica, Role::kSpare) && !sight.replica->is_needed);
}

bool runs(const Sight& sight, const std::string& service) {
  return sight.replica && sight.replica->service == service;
}

}  // namespace

bool is_placed(const std::optional<Report>& replica) {
  return is(replica, Role::kJoining) || is(replica, Role::kMember);
}

FleetAgent::FleetAgent(Settings settings, uint64_t incarnation)
    : settings_(std::move(settings)),
      registry_({settings_.machine, settings_.host, incarnation}, settings_.claim_timeout),
      lots_(incarnation) {}

bool FleetAgent::wants_registry(const std::optional<Report>& replica) const {
  return !is(replica, Role::kMember) || replica->wants_backup || registry_.may_have_ours();
}

std::string FleetAgent::registry_part(const std::optional<Report>& replica) {
  return is_placed(replica) ? replica->service + "/" : "";
}

Plan FleetAgent::step(Time now, const Sight& sight) {
  now_ = now;
  plan_ = {.order = plan_.order};
  follow_replica(sight);
  if (sight.registry) {
    Duration elapsed = std::min<Duration>(now - std::exchange(read_at_, now), kLongestStep);
    registry_.read(*sight.registry, elapsed);
    find_places(elapsed);
    keep_offer(sight.replica);
    review_claim(sight, elapsed);
    keep_claims(sight);
    look_for_place(sight);
    give_order(sight);
  }
  if (!sight.replica)
    origin_ = sight.warm.contains(plan_.order.service) ? Origin::kWarmCopy : Origin::kNothing;
  if (!wants_registry(sight.replica)) {
    read_at_ = now;
    registry_.forget();
    places_.clear();
  }
  plan_.replica_is_idle =
      sight.replica && is_free(sight) && fruitless_for_ >= settings_.claim_timeout;
  const auto claimed = claim_ ? places_.find(claim_->service) : places_.end();
  plan_.doubts_join = claimed != places_.end() && claimed->second.failures > 0;
  plan_.pause = !plan_.changes.empty()     ? kPauseAfterChange
                : is_placed(sight.replica) ? kPauseWhenPlaced
                : claim_ || sight.replica  ? kPauseWhileBusy
                                           : kPauseInPool;
  return plan_;
}

void FleetAgent::follow_replica(const Sight& sight) {
  if (sight.replica_failed) {
    give_up("its replica ended", /*ended_joiner=*/joining_since_.has_value());
    plan_.order = {};
  }
  if (is(sight.replica, Role::kJoining)) {
    joining_since_ = joining_since_.value_or(now_);
  } else if (!is(sight.replica, Role::kSilent)) {
    // Time spent in joins doesn't use up a claim's patience, so slow failures could go on for ever.
    const bool took_long = joining_since_ && now_ > *joining_since_ + kLongJoin;
    if (took_long && claim_ && (!sight.replica || is(sight.replica, Role::kSpare)))
      give_up("its join failed");
    joining_since_.reset();
  }
  if (is(sight.replica, Role::kMember)) {
    was_member_ = true;
    claim_.reset();
    fruitless_for_ = {};
    plan_.order = {sight.replica->service};
  } else if (is_free(sight) && std::exchange(was_member_, false)) {
    const bool is_often = dropped_at_ && now_ < *dropped_at_ + kOftenWithin;
    origin_ = is_often ? Origin::kDroppedOften : Origin::kDropped;
    dropped_at_ = now_;
  }
}

void FleetAgent::find_places(Duration elapsed) {
  std::map<std::string, Place> before = std::exchange(places_, {});
  for (const auto& [key, seen] : registry_.by_key()) {
    std::string service = service_of(key);
    if (key != offer_key(service) || registry_.live(key) == nullptr) continue;
    Place& place = places_[service] = before[service];
    place.open_for += elapsed;
    if (place.epoch != seen.notice->epoch) place = {.epoch = seen.notice->epoch, .lot = lots_()};
    const Notice* claim = registry_.live(claim_key(service));
    if (claim != nullptr && claim->epoch >= place.epoch) {
      place.unclaimed_for.reset();
    } else {
      place.unclaimed_for = place.unclaimed_for ? *place.unclaimed_for + elapsed : Duration{};
    }
  }
}

void FleetAgent::keep_offer(const std::optional<Report>& replica) {
  std::string wanted = replica && replica->wants_backup ? offer_key(replica->service) : "";
  for (const auto& [key, seen] : registry_.by_key()) {
    if (registry_.is_ours(key) && key == offer_key(service_of(key)) && key != wanted) remove(key);
  }
  if (!wanted.empty()) post(wanted, replica->epoch);
}

void FleetAgent::review_claim(const Sight& sight, Duration elapsed) {
  if (!is_placed(sight.replica)) fruitless_for_ += elapsed;
  bool impatient = fruitless_for_ > kTimeoutsOfPatience * settings_.claim_timeout;
  if (!claim_) {
    if (impatient && founds(sight) && plan_.order.service == sight.permit) {
      give_up("it could not be started");
    }
    return;
  }
  const std::string& service = claim_->service;
  if (!registry_.is_ours(claim_key(service))) {
    plan_.news.push_back(fmt::format("Lost the claim to {}.", service));
    claim_.reset();
  } else if (!may_fill(service, sight) || places_[service].epoch != claim_->join_epoch) {
    claim_.reset();
  } else if (impatient) {
    give_up("its replica did not get to join");
  } else if (has_better_place(sight)) {
    plan_.news.push_back(
        fmt::format("Left the place of {}, for one that it is warm for.", service));
    drop_claim();
  }
}

// Takes up a claim that the registry shows to be ours, renews it, and removes any other of ours.
void FleetAgent::keep_claims(const Sight& sight) {
  for (const auto& [key, seen] : registry_.by_key()) {
    std::string service = service_of(key);
    if (key != claim_key(service) || !registry_.is_ours(key)) continue;
    if (!claim_ && seen.notice->beat > given_up_at_beat_ && may_fill(service, sight) &&
        places_[service].epoch == seen.notice->epoch) {
      claim_ = {service, seen.notice->epoch};
      plan_.news.push_back(
          fmt::format("Claimed the empty place of {} in epoch {}.", service, seen.notice->epoch));
    }
    // The offer outlasts the join by a moment, and without the claim it would draw another spare.
    bool has_filled = is(sight.replica, Role::kMember) && runs(sight, service) &&
                      places_.contains(service) && places_[service].epoch == seen.notice->epoch;
    if (has_filled) continue;
    claim_ && claim_->service == service ? post(key, claim_->join_epoch) : remove(key);
  }
}

// The place that has been open longest, of those at which this machine has failed least.
void FleetAgent::look_for_place(const Sight& sight) {
  if (claim_) return;
  std::vector<std::string> choices;
  for (const auto& [service, place] : places_) {
    if (may_fill(service, sight) && has_waited_for(service, sight)) choices.push_back(service);
  }
  if (choices.empty()) return;
  std::string best = std::ranges::min(choices, {}, [&](const std::string& service) {
    const Place& place = places_[service];
    return std::tuple(rank_of(service, sight), !runs(sight, service), -place.open_for, place.lot);
  });
  post(claim_key(best), places_[best].epoch);
}

// Than the one that it has claimed. A pair that has a warm copy here counts on this machine.
bool FleetAgent::has_better_place(const Sight& sight) const {
  return std::ranges::any_of(sight.warm, [&](const std::string& service) {
    return may_fill(service, sight) && has_waited_for(service, sight) &&
           rank_of(service, sight) < rank_of(claim_.value().service, sight);
  });
}

std::pair<int, bool> FleetAgent::rank_of(const std::string& service, const Sight& sight) const {
  return {places_.at(service).failures, !is_warm_for(service, sight)};
}

bool FleetAgent::may_fill(const std::string& service, const Sight& sight) const {
  if (!places_.contains(service) || !sight.services.contains(service)) return false;
  if (registry_.live(offer_key(service))->host == settings_.host) return false;
  if (is_free(sight)) return !founds(sight) && !sight.to_revive;
  // A stalled replica keeps a claim until patience runs out, but makes no new one.
  return runs(sight, service) && !is(sight.replica, Role::kMember) &&
         (!is(sight.replica, Role::kSilent) || claim_);
}

// A copy that has become the replica is still warm, as when a standby has just taken over.
bool FleetAgent::is_warm_for(const std::string& service, const Sight& sight) const {
  return runs(sight, service) ? origin_ == Origin::kWarmCopy : sight.warm.contains(service);
}

bool FleetAgent::has_waited_for(const std::string& service, const Sight& sight) const {
  const Place& place = places_.at(service);
  if (!place.unclaimed_for) return false;
  if (place.failures > 0) {
    const int most =
        place.ends_joiner && sight.has_copies ? kMostDoublingsAtTheCostOfCopies : kMostDoublings;
    Duration deference = kFirstDeference * (1 << std::min(place.failures - 1, most));
    return *place.unclaimed_for >= settings_.grace + deference;
  }
  if (is_warm_for(service, sight)) return true;
  // It still has its image, and needs only the differences. But if it keeps being dropped, it may
  // be the machine that is at fault. And it must compare every page, which a warm spare need not.
  if (runs(sight, service)) {
    const bool may_await_warm = sight.replica->has_standby || sight.replica->epoch < place.epoch;
    if (may_await_warm && place.open_for < kWarmSpareClaimsWithin) return false;
    return origin_ != Origin::kDroppedOften || place.open_for >= settings_.grace + kFirstDeference;
  }
  return place.open_for >= settings_.grace;
}

void FleetAgent::give_order(const Sight& sight) {
  Order order;
  if (claim_) {
    order = *claim_;
  } else if (!is_free(sight)) {
    order = {sight.replica->service};
  } else if (sight.to_revive) {
    order = {*sight.to_revive};
  } else if (founds(sight)) {
    order = {*sight.permit};
  } else if (sight.replica) {
    // A dropped replica keeps its image for as long as its place may still be had.
    const std::string& service = sight.replica->service;
    if (places_.contains(service) || fruitless_for_ < settings_.claim_timeout) order = {service};
  }
  bool new_work = !order.service.empty() && order != plan_.order;
  if (new_work) fruitless_for_ = {};
  plan_.order = order;
}

bool FleetAgent::founds(const Sight& sight) const {
  return sight.permit && sight.services.contains(*sight.permit) && now_ >= found_after_;
}

void FleetAgent::give_up(const std::string& why, bool ended_joiner) {
  if (plan_.order.service.empty()) return;
  plan_.news.push_back(fmt::format("Gave up {}, because {}.", plan_.order.service, why));
  if (auto place = places_.find(plan_.order.service); place != places_.end()) {
    ++place->second.failures;
    place->second.ends_joiner = ended_joiner;
  }
  if (!claim_) found_after_ = now_ + kFoundAgainAfter;
  drop_claim();
}

void FleetAgent::drop_claim() {
  claim_.reset();
  given_up_at_beat_ = registry_.last_beat();
}

void FleetAgent::post(const std::string& key, uint64_t epoch) {
  if (auto change = registry_.post(key, epoch)) plan_.changes.push_back(std::move(*change));
}

void FleetAgent::remove(const std::string& key) { plan_.changes.push_back(registry_.remove(key)); }

}  // namespace abreast::fleet
