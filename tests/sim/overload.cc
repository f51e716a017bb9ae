#include "sim/overload.h"

#include "sim/host.h"
#include "sim/oracle.h"
#include "sim/pair_rule.h"

namespace abreast::sim {

using replica::Cause;

constexpr Duration kLoadedAfter = 1s;
// That keeps a healthy guest busy for about a third of the time.
constexpr Duration kTimePerPacket = 1500us;
constexpr uint64_t kFaultsPerLook = 100;
constexpr uint64_t kBulkBytesPerMs = 200 << 10;
constexpr int kWritesPerCarried = 4;
// A guest that was held makes up for only so much.
constexpr Duration kMostArrears = 20ms;
constexpr Duration kNoticeableBacklog = 40ms;
// News of a queue must itself pass that queue, both ways and more than once.
constexpr Duration kStatusFollowsWithin = 2s;
constexpr Duration kDrainsWithin = 5s;
constexpr Duration kCrawlerGoesWithin = 1500ms;
constexpr Duration kLongQueue = 150ms;  // there and back
// Clients repeat for the third time at 0.8 s, and that must reach its successor.
constexpr Duration kPrimaryMakesWayWithin = 600ms;
// For a hold and the round trip that a drop takes. Rule 8 allows 1 s, but a primary learns late
// what has left.
constexpr Duration kNearDeadline = 600ms;
// An ACK can be held unseen: for a miscompare, and a checkpoint with missed pages. That and a drop
// take four round trips.
constexpr Duration kRoundTripNearDeadline = 200ms;

Overload::Overload(World& world)
    : world_(world),
      networks_(kMaxMachines, Bottleneck(world)),
      phase_(world.scenario.strain ? Phase::kBefore : Phase::kOver) {
  slowness_.fill(1);
  if (world.scenario.strain) begins_after_ = choose("begins_after", kLoadedAfter);
  if (world.scenario.strain == Strain::kBothCrawl)
    primarys_speed_ = choose("primarys_speed", world.random.one_of({1, 1, 2, 4}));
  if (world.scenario.strain != Strain::kFullNetwork) return;
  for (Bottleneck& network : networks_) network.set_load(world.scenario.network_load);
}

bool Overload::strains(Strain strain) const {
  return phase_ == Phase::kStrained && world_.scenario.strain == strain;
}

bool Overload::stalls_are_limited() const {
  const Scenario& scenario = world_.scenario;
  return scenario.strain != Strain::kFullNetwork && scenario.strain != Strain::kBothCrawl;
}

Duration Overload::time_for(const Host& host, size_t packets) const {
  if (!world_.scenario.strain) return {};
  const bool is_spared = world_.scenario.strain == Strain::kWriteFaults && !host.tracks_writes();
  const Duration usual = duration_cast<Duration>(
      kTimePerPacket * packets / (&host == world_.oracle->primary() ? primarys_speed_ : 1));
  if (phase_ != Phase::kStrained || is_spared) return usual;
  // What is left of the batch when the overload ends goes at the usual speed.
  const double slowness = slowness_.at(host.index());
  const Duration left = std::max(phase_began_ + length_ - world_.now(), Duration{});
  const Duration slowed = std::min(usual, duration_cast<Duration>(left / slowness));
  return usual + duration_cast<Duration>(slowed * (slowness - 1));
}

std::optional<double> Overload::link_rate() const {
  return strains(Strain::kThinLink) ? std::optional(link_rate_) : std::nullopt;
}

void Overload::on_batch(const Host& host) {
  if (&host != world_.oracle->primary()) return;
  const Duration since = world_.now() - std::exchange(wrote_at_, world_.now());
  if (strains(Strain::kWritesOutrunLink))
    bulk_backlog_ += kWritesPerCarried * std::min(since, kMostArrears);
}

bool Overload::writes_outrun_link() const { return bulk_backlog_ > Duration{}; }

void Overload::carry_bulk() {
  const Duration elapsed = world_.now() - std::exchange(carried_at_, world_.now());
  if (writes_outrun_link()) bulk_bytes_ += kBulkBytesPerMs * elapsed / 1ms;
  bulk_backlog_ = std::max(bulk_backlog_ - elapsed, Duration{});
}

Duration Overload::longest_backlog() {
  Duration longest{};
  for (Bottleneck& network : networks_) longest = std::max(longest, network.backlog());
  return longest;
}

// Queues that are draining may be empty by the time that their last parcel arrives.
void Overload::time_passages() {
  Duration queues{};
  for (Bottleneck& network : networks_) queues += network.backlog();
  passages_.emplace_back(world_.now() + queues, queues);
  for (; !passages_.empty() && passages_.front().first <= world_.now(); passages_.pop_front())
    last_passage_ = passages_.front().second;
}

void Overload::advance() {
  if (!world_.scenario.strain) return;
  time_passages();
  judge_status();
  carry_bulk();
  const Duration spent = world_.now() - phase_began_;
  switch (phase_) {
    case Phase::kBefore:
      // Only a backup that has kept up for a while is known to have always been slow.
      if (primarys_speed_ > 1 && !world_.oracle->is_protected()) phase_began_ = world_.now();
      if (spent > begins_after_ && world_.oracle->is_protected()) begin();
      break;
    case Phase::kStrained:
      if (strains(Strain::kWriteFaults)) write_faults_ += kFaultsPerLook;
      world_.require(
          crawler_ == nullptr || world_.oracle->primary() != crawler_ || spent < kCrawlerGoesWithin,
          "sick: a primary whose guest crawls has not gone");
      judge_primarys_queue();
      if (spent > length_) end();
      break;
    case Phase::kDraining:
      world_.require(spent < kDrainsWithin,
                     "collapse: the network is still full, though the load would fit it");
      if (longest_backlog() < 1ms) phase_ = Phase::kOver;
      break;
    case Phase::kOver:
      break;
  }
}

void Overload::begin() {
  Random& random = world_.random;
  Host& primary = *world_.oracle->primary();
  Host& backup = *world_.oracle->backup();
  phase_ = Phase::kStrained;
  phase_began_ = world_.now();
  length_ = choose("length", random.between(500ms, 6s));
  world_.trace("OVERLOAD for {:.0f} ms", to_milliseconds(length_));
  switch (world_.scenario.strain.value()) {
    case Strain::kFullNetwork: {
      const double load = choose("load", random.one_of({1.05, 1.15, 1.5}));
      const uint32_t victims = choose("victims", 1 + random.below(3));
      if ((victims & 1) != 0) network_of(primary.index()).set_load(load);
      if ((victims & 2) != 0) network_of(backup.index()).set_load(load);
      world_.trace("load {} on machines {:b}", load, victims);
      world_.true_causes = {Cause::kNetwork};
      if (choose("kills_backup", random.percent(30))) {
        backup_was_killed_ = true;
        backup.crash(true);
        world_.scheduler.after(
            choose("restart_after", random.up_to(random.one_of<Duration>({100ms, length_}))),
            [&backup] { backup.start(); });
      } else if (victims == 1 && world_.scenario.link_has_own_network &&
                 world_.pair_rule->spare_is_warm()) {
        must_make_way_ = &primary;
      }
      break;
    }
    case Strain::kOneCrawls:
      crawler_ = &world_.choose_machine("overload.victim", random.percent(50) ? primary : backup);
      slowness_.at(crawler_->index()) = choose("slowness", random.one_of({6, 20, 100}));
      world_.trace("{} is {} times slower", crawler_->name(), slowness_.at(crawler_->index()));
      world_.pair_rule->on_fault(world_.hosts.at(crawler_->index()).get());
      may_be_stuck_ = crawler_->name();
      world_.true_causes = {Cause::kPrimary, Cause::kBackup};
      break;
    case Strain::kBothCrawl:
      slowness_.fill(choose("slowness", random.one_of({4, 8})));
      if (choose("is_uneven", random.percent(50))) {
        const Host& slower =
            world_.choose_machine("overload.victim", random.percent(50) ? primary : backup);
        slowness_.at(slower.index()) *= 1.3;
        // One batch here can take longer than the fast profile lets a guest be stuck.
        if (world_.scenario.settings.guest_timeout < replica::kDefaultGuestTimeout)
          may_be_stuck_ = slower.name();
      }
      world_.true_causes = {Cause::kBackup};
      break;
    case Strain::kWriteFaults:
      slowness_.fill(choose("slowness", random.one_of({5, 8})));
      world_.true_causes = {Cause::kTracking};
      break;
    case Strain::kThinLink:
      link_rate_ = choose("link_rate", random.one_of({2e3, 10e3, 50e3}));
      world_.true_causes = {Cause::kLink, Cause::kImage};
      break;
    case Strain::kWritesOutrunLink:
      world_.true_causes = {Cause::kImage};
      break;
  }
}

void Overload::end() {
  world_.trace("OVERLOAD has passed");
  phase_ = Phase::kDraining;
  phase_began_ = world_.now();
  slowness_.fill(1);
  if (world_.scenario.strain != Strain::kFullNetwork) return;
  for (Bottleneck& network : networks_) network.set_load(world_.scenario.network_load);
}

void Overload::judge_status() {
  const Time now = world_.now();
  const Host* primary = world_.oracle->primary();
  const Host* backup = world_.oracle->backup();
  if (primary == nullptr) return;
  Duration one_way = network_of(primary->index()).backlog();
  if (backup != nullptr) one_way += network_of(backup->index()).backlog();
  if (one_way > 1ms) world_.trace("queues: {:.0f} ms", to_milliseconds(one_way));
  if (2 * one_way > kRoundTripNearDeadline ||
      world_.oracle->holds().longest() + 2 * one_way > kNearDeadline) {
    too_late_at_ = now;
  }
  if (longest_backlog() > 1ms) queued_at_ = now;
  // A lone primary has only its gateway's answers to go by, and may get none for seconds.
  const bool is_blind = backup == nullptr && network_of(primary->index()).loses_a_third();
  noticeable_since_ =
      one_way > kNoticeableBacklog && !is_blind ? std::min(noticeable_since_, now) : kNever;

  if (writes_outrun_link() && primary->status().is_protected &&
      primary->status().note.ends_with(std::string(describe(Cause::kImage)) + ".")) {
    world_.reached(Rung::kGuestSlowed);
  }
  if (primary->status().hearing == replica::Hearing::kNoRoom) world_.reached(Rung::kFloodStopped);
  if (primary->status().congested) {
    world_.require(now < queued_at_ + kStatusFollowsWithin, "congested: said of an empty network");
    world_.reached(backup != nullptr ? Rung::kCongestedPair : Rung::kCongestedAlone);
  } else {
    world_.require(now - kStatusFollowsWithin < noticeable_since_,
                   "congested: not said of a full network");
  }
}

void Overload::judge_primarys_queue() {
  if (must_make_way_ == nullptr || world_.oracle->primary() != must_make_way_) return;
  const bool is_long = 2 * network_of(must_make_way_->index()).backlog() > kLongQueue;
  long_since_ = is_long ? std::min(long_since_, world_.now()) : kNever;
  world_.require(world_.now() - kPrimaryMakesWayWithin < long_since_,
                 "queue: a primary stays behind its own long queue, beside two sound machines");
}

void Overload::on_parting(const replica::Record& before, const replica::Record& record) {
  if (!world_.scenario.strain || std::exchange(backup_was_killed_, false)) return;
  const bool is_only_writing = world_.scenario.strain == Strain::kWriteFaults ||
                               world_.scenario.strain == Strain::kWritesOutrunLink;
  world_.require(!is_only_writing, "rule 22: the guest's writes parted the pair, because {}",
                 record.reason);
  const bool takes_over = record.primary != before.primary;
  const replica::Member& gone = takes_over ? before.primary : before.backup.value();
  if (record.standby || record.reason == describe(replica::Health::kLeftOutOnTrial))
    world_.oracle->on_takeover_behind(last_passage_);
  // With a spare, the other two machines are tried, but only once.
  if (record.reason == describe(replica::Health::kLeftOutOnTrial)) {
    return world_.require(world_.scenario.machines > 2 &&
                              (crawler_ == nullptr || gone.name == crawler_->name()) &&
                              !std::exchange(has_tried_others_, true),
                          "swap: {} took over, and can do no better", record.primary.name);
  }
  // Neither replica ever falls silent here, so only the controller has a reason to give.
  const bool is_stuck = may_be_stuck_ == gone.name && takes_over &&
                        record.reason == describe(replica::Health::kGuestStuck);
  world_.require(is_stuck || cause_given_as(record.reason), "blame: \"{}\" is not what happened",
                 record.reason);
  world_.require(crawler_ == nullptr || gone.name == crawler_->name(),
                 "sick: {} went, though its twin crawls", gone.name);
  world_.require(!takes_over || is_stuck || crawler_ != nullptr,
                 "swap: {} took over, and can do no better", record.primary.name);
  world_.require(
      world_.scenario.strain != Strain::kFullNetwork || world_.now() < too_late_at_ + 1500ms,
      "needless: a full network cost a healthy backup, long before the deadline");
  world_.require(world_.scenario.strain != Strain::kBothCrawl || takes_over ||
                     world_.now() < too_late_at_ + 1500ms,
                 "needless: a load that was too much for both guests cost the backup");
}

}  // namespace abreast::sim
