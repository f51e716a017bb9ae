#include "sim/sickness.h"

#include "sim/host.h"
#include "sim/oracle.h"
#include "sim/pair_rule.h"

namespace abreast::sim {

using replica::Cause;

// By then both replicas know how the gateway answers.
constexpr Duration kSettledAfter = 500ms;
// It takes that long to find a primary that nothing hears.
constexpr Duration kMuteGoesWithin = 1500ms;
constexpr Duration kLongestBornePause = 300ms;
constexpr Duration kHiccup = 150ms;
constexpr Duration kStatusFollowsWithin = 100ms;
constexpr Duration kArbiterIsHeldUpFor = 100ms;

void Sickness::advance() {
  if (phase_ == Phase::kBefore) {
    const bool is_ready = world_.oracle->is_protected() && !world_.pair_rule->awaits_spare();
    until_ = is_ready ? std::min(until_, world_.now() + kSettledAfter) : kNever;
  }
  if (phase_ == Phase::kSick) {
    check_failing_twin();
    check_verdict();
  }
  if (over() || world_.now() < until_) return;
  if (phase_ == Phase::kBefore) return begin();
  if (phase_ == Phase::kSick) return end();
  victim_->start();
  phase_ = Phase::kOver;
}

void Sickness::check_failing_twin() {
  const Duration since = world_.now() - world_.twin_mended_at.at(victim_->index());
  if (world_.twin_mended_at.at(victim_->index()) == Time{} || since < kStatusFollowsWithin ||
      since > 1s)
    return;
  world_.require(world_.oracle->backup() != victim_ || !world_.oracle->is_protected(),
                 "protected: the disk of {} fails its server", victim_->name());
}

// That loses nothing, but clients then depend on the sick machine.
void Sickness::check_verdict() {
  const replica::Record& record = world_.oracle->record();
  world_.require(!must_not_prevail_ || record.backup || record.primary.name != victim_->name(),
                 "sick: {} has put its sound partner out", victim_->name());
}

void Sickness::begin() {
  Random& random = world_.random;
  Host* drawn = random.percent(60) ? world_.oracle->primary() : world_.oracle->backup();
  if (world_.scenario.awaits_spare && random.percent(15)) {
    for (const auto& host : world_.hosts) {
      if (host->status().role == "spare") drawn = host.get();
    }
  }
  victim_ = &world_.choose_machine("sickness.victim", *drawn);
  const bool is_primary = victim_ == world_.oracle->primary();
  kept_backup_ = world_.scenario.ailment == Ailment::kPause && victim_ == world_.oracle->backup()
                     ? world_.oracle->record().backup
                     : std::nullopt;
  // Only a primary gets the gateway's echoes, and only a neighbour can tell its backup so.
  passes_arp_ = world_.scenario.ailment == Ailment::kCard &&
                (is_primary || world_.scenario.settings.replicas_are_neighbours) &&
                random.percent(40);
  passes_arp_ = choose("passes_arp", passes_arp_);
  reaches_keeper_ = choose("reaches_keeper", false);
  must_not_prevail_ = choose("must_not_prevail", false);
  if (passes_arp_) world_.filtered_percent = choose("ip_lost_percent", world_.filtered_percent);
  if (passes_arp_ && victim_ == world_.oracle->backup()) hold_up_arbiter(*world_.oracle->primary());
  phase_ = Phase::kSick;
  const bool is_mute = world_.scenario.ailment == Ailment::kMute;
  until_ = world_.now() + choose("length", random.between(is_mute ? kMuteGoesWithin : 50ms, 4s));
  world_.trace("SICK: {}", victim_->name());
  world_.count(fmt::format("sick machines that were the {}", victim_->status().role));
  world_.pair_rule->on_fault(victim_);
  world_.true_causes = {Cause::kPrimary, Cause::kBackup};
  if (world_.scenario.ailment == Ailment::kStarvedCopier) {
    world_.true_causes = {Cause::kLink, Cause::kImage, Cause::kBackup};
    if (is_primary) world_.true_causes.clear();
  }
  if (world_.scenario.ailment == Ailment::kBitErrors ||
      world_.scenario.ailment == Ailment::kSlowCard)
    world_.true_causes = {Cause::kNetwork, Cause::kLink, Cause::kImage};
  if (world_.scenario.ailment == Ailment::kLoss)
    world_.true_causes = {Cause::kNetwork, Cause::kLink};
  afflict(1);
}

void Sickness::afflict(int change) {
  const size_t index = victim_->index();
  Random& random = world_.random;
  switch (world_.scenario.ailment.value()) {
    case Ailment::kCard:
      for (size_t other = 0; other < kMaxMachines; ++other) {
        if (reaches_keeper_ && other == world_.scenario.machines) continue;
        world_.link_cuts.at(index).at(other) += change;
        world_.link_cuts.at(other).at(index) += change;
      }
      (passes_arp_ ? world_.muted : world_.cuts_to_clients).at(index) += change;
      (passes_arp_ ? world_.deafened : world_.cuts_from_clients).at(index) += change;
      break;
    case Ailment::kLoss:
      world_.loss_percent.at(index) =
          change > 0 ? choose("loss_percent", random.one_of({30, 50})) : 0;
      break;
    case Ailment::kBitErrors:
      world_.bit_errors.at(index) += change;
      break;
    case Ailment::kSlowCard:
      world_.slow_cards.at(index) += change;
      break;
    case Ailment::kStutter:
      if (change > 0) {
        const Duration running = choose("running", random.between(5ms, 30ms));
        stutter(choose("stopped", random.between(40ms, 95ms)), running);
      }
      break;
    case Ailment::kCrawl:
      world_.slow_guests.at(index) += change;
      break;
    case Ailment::kStarvedCopier:
      world_.starved_copiers.at(index) += change;
      victim_->wake_by(world_.now());
      break;
    case Ailment::kPause: {
      if (change < 0) break;
      const Duration stopped = choose("stopped", random.between(50ms, kLongestBornePause));
      const bool is_hiccup = stopped <= kHiccup &&
                             world_.scenario.settings.peer_timeout >= replica::kDefaultPeerTimeout;
      must_stay_primary_ = is_hiccup && victim_ == world_.oracle->primary();
      victim_->pause(stopped, false);
      until_ = world_.now() + 1s;
      break;
    }
    case Ailment::kDeaf:
      world_.deafened.at(index) += change;
      break;
    case Ailment::kMute:
      world_.muted.at(index) += change;
      break;
    case Ailment::kDisk:
      world_.failed_disks.at(index) += change;
      break;
  }
}

// So that a race to the arbiter would go to the other replica.
void Sickness::hold_up_arbiter(const Host& host) {
  int& cuts = world_.arbiter_cuts.at(host.index());
  ++cuts;
  world_.scheduler.after(choose("arbiter_is_late_by", kArbiterIsHeldUpFor), [&cuts] { --cuts; });
}

void Sickness::stutter(Duration stopped, Duration running) {
  if (phase_ != Phase::kSick) return;
  victim_->pause(stopped, true);
  world_.scheduler.after(stopped + running,
                         [this, stopped, running] { stutter(stopped, running); });
}

void Sickness::end() {
  world_.require(world_.scenario.ailment != Ailment::kMute || world_.oracle->primary() != victim_,
                 "sick: a primary that no client could hear has not gone");
  world_.require(!kept_backup_ || world_.pair_rule->has_destroyed() ||
                     world_.oracle->record().backup == kept_backup_,
                 "sick: a backup was dropped for a short pause, though its machine answered");
  world_.require(!must_stay_primary_ || world_.pair_rule->has_destroyed() ||
                     world_.oracle->primary() == victim_,
                 "sick: a primary was replaced for a hiccup");
  afflict(-1);
  phase_ = Phase::kDead;
  until_ = world_.now() + 500ms;
  if (choose("heals", world_.random.percent(30))) return world_.trace("HEALED");
  world_.trace("{} dies of it", victim_->name());
  world_.count("sick machines that died");
  victim_->crash(false);
}

}  // namespace abreast::sim
