#include "sim/faults.h"

#include "sim/arbiter.h"
#include "sim/client.h"
#include "sim/deploys.h"
#include "sim/host.h"
#include "sim/oracle.h"
#include "sim/pair_rule.h"

namespace abreast::sim {

// In the order of Faults::Kind.
constexpr std::array kKindNames = {
    "kill",     "power",   "stop",   "pause",    "g-kill",   "g-hang",  "link",     "one-way",
    "one-link", "reset",   "slow",   "lane",     "g-slow",   "revert",  "mute",     "path",
    "clients",  "arbiter", "flaky",  "wipe",     "rollback", "isolate", "all-cut",  "snapshot",
    "forget",   "split",   "d-slow", "d-broken", "d-wipe",   "d-old",   "blackout", "upgrade"};
static const auto& names_of(Faults::Kind /*any*/) { return kKindNames; }

constexpr Duration kForEver = 1h;
constexpr Duration kWaitForStep = 700ms;
constexpr Duration kMostSetAsideForAFault = 12s;
// On what the arbiter has lost. A write that got no answer is given up only after 2 s.
constexpr Duration kReplicasAgreeWithin = 3s;
constexpr uint64_t kLooksPerClockStep = 200;

Faults::Faults(World& world)
    : world_(world),
      random_(world.random),
      single_(world.scenario.weather == Weather::kSingleFaults),
      stalls_are_limited_(world.scenario.weather != Weather::kOverlapping &&
                          !world.scenario.clients_lose_packets() &&
                          world.scenario.ailment != Ailment::kLoss && !world.scenario.restarts &&
                          !world.scenario.settings.pause_when_alone),
      between_switchovers_(
          world.scenario.strain || world.scenario.ailment
              ? 0s
              : world.script.choose("between_switchovers",
                                    random_.one_of<Duration>({0s, 0s, 100ms, 1s}))) {
  if ((single_ && !world.scenario.ailment) || world.scenario.weather == Weather::kOverlapping)
    left_ = world.script.choose("faults", 1 + random_.below(single_ ? 4 : 12));
}

bool Faults::healed() const {
  return unhealed_ == 0 && lasting_.empty() && world_.pair_rule->is_idle() &&
         std::ranges::none_of(world_.hosts, &Host::stopping);
}

// They are no faults, so they come on top of those, and in calm runs too.
void Faults::plan_switchovers() {
  bool under_way = std::ranges::any_of(world_.hosts, &Host::paused_for_switchover);
  if (under_way && world_.now() < arbiter_seems_well_until_) {
    if (!switchover_is_caught_) world_.count("switchovers that the arbiter's failure caught");
    switchover_is_caught_ = true;
    operator_comes_at_ = std::min(operator_comes_at_, arbiter_fails_until_);
  }
  bool awaited = aim_ && aim_->step >= Step::kSwitchoverAsked && aim_->step <= Step::kRelayed;
  bool due = between_switchovers_ != 0s && world_.now() >= next_switchover_;
  // Each starts the spare's feed anew.
  due &= left_ == 0 || aim_ || !world_.scenario.awaits_spare || !healed();
  if (world_.winding_down || !(awaited || due)) return;
  next_switchover_ = world_.now() + random_.up_to(between_switchovers_);
  world_.hosts[random_.below(world_.hosts.size())]->ask_for_switchover();
}

bool Faults::clients_have_recovered() const {
  return std::ranges::all_of(world_.clients, [&](const auto& client) {
    return client->stalled_for() < 100ms && !(is_blacked_out_ && client->has_backed_off());
  });
}

void Faults::advance() {
  play_operator();
  plan_switchovers();
  world_.deploys->advance(aim_ && aim_->step >= Step::kDeployAsked);
  // Like a switchover, a step of a machine's clock is no fault.
  if (!world_.winding_down && random_.below(kLooksPerClockStep) == 0) {
    world_.count("steps of a machine's clock");
    world_.hosts[random_.below(world_.hosts.size())]->set_wall_clock();
  }
  world_.oracle->watch_seats();
  was_protected_ = world_.oracle->is_protected();
  if (was_protected_) world_.oracle->on_protected();
  if (aim_ && world_.now() >= aim_->at) strike("at random");
  bool recovered = healed() && was_protected_ && clients_have_recovered();
  is_blacked_out_ &= !recovered;
  const Duration elapsed = world_.now() - std::exchange(advanced_at_, world_.now());
  if (is_blacked_out_ || !world_.pair_rule->is_idle() ||
      (recovered && left_ > 0 && !aim_ && world_.scenario.awaits_spare))
    set_aside_ = std::min(set_aside_ + elapsed, struck_ * kMostSetAsideForAFault);
  if (recovered && world_.now() >= arbiter_fails_until_) switchover_is_caught_ = false;
  if (left_ == 0 || aim_ || world_.oracle->record().epoch == 0) return;
  if (world_.pair_rule->awaits_spare()) return;
  if (world_.scenario.only_faulty && struck_ == 0 && !world_.oracle->may_lose_primary()) return;
  if (single_ && recovered) operator_comes_at_ = kNever;  // or the next fault would get help too
  if (!single_ || struck_ == 0 || recovered) aim_ = choose_aim();
}

Faults::Aim Faults::choose_aim() {
  Aim aim = draw_aim();
  Script& script = world_.script;
  script.pin(name_in(struck_ + 1, "step"), aim.step);
  script.pin(name_in(struck_ + 1, "in_join"), aim.in_join);
  aim.at = world_.now() + script.choose(name_in(struck_ + 1, "within"), aim.at - world_.now());
  return aim;
}

Faults::Aim Faults::draw_aim() {
  auto between = [&](Step first, Step last) { return step_between(random_, first, last); };
  Time latest = world_.now() + kWaitForStep;
  bool may_join = (struck_ == 0 && !world_.scenario.awaits_spare) || !single_;
  bool may_part = struck_ != 0 && !single_;
  if (may_part && random_.percent(40)) {
    return {between(Step::kEvictionAsked, Step::kResending), false, latest};
  }
  if (world_.scenario.deploys && random_.percent(70))
    return {between(Step::kDeployAsked, Step::kReleaseAccepted), false, latest};
  if (may_join && random_.percent(25)) {
    return {between(Step::kWelcomeSent, Step::kEnrolmentWritten), true, latest};
  }
  if (world_.scenario.settings.stores && random_.percent(20)) {
    const Step last = single_ ? Step::kSynced : Step::kRecoveryWritten;
    return {between(Step::kAppended, last), false, is_blacked_out_ ? latest + 5s : latest};
  }
  if (world_.scenario.feeds_spare() && random_.percent(40))
    return {between(Step::kFeedOffered, Step::kCopyAdvanced), false, latest};
  if (between_switchovers_ != 0s && random_.percent(50)) {
    return {between(Step::kSwitchoverAsked, Step::kRelayed), false, latest};
  }
  if (random_.percent(single_ ? 60 : 30))
    return {between(Step::kPreparing, Step::kInstalled), false, latest};
  return {std::nullopt, false,
          world_.now() + random_.up_to(random_.one_of<Duration>({20ms, 200ms, kWaitForStep}))};
}

void Faults::on_step(Step step) {
  if (!aim_ || aim_->step != step) return;
  // A feed and a store go on for good, so the first chance would nearly always be early in them.
  if (step >= Step::kFeedApplied && step <= Step::kSynced && random_.percent(75)) return;
  if (step < Step::kPreparing || step > Step::kInstalled) return strike(name_of(step));
  if (aim_->in_join == world_.oracle->record().backup.has_value() || random_.percent(30)) return;
  strike(fmt::format("{}: {}", aim_->in_join ? "join" : "checkpoint", name_of(step)));
}

void Faults::strike(const std::string& moment) {
  aim_.reset();
  --left_;
  ++struck_;
  Kind kind = choose("kind", choose_kind());
  Host& victim = world_.choose_machine(name_in(struck_, "victim"), choose_victim());
  // Often close to one of the timeouts, where the races are.
  Duration length = random_.up_to(random_.one_of<Duration>({40ms, 160ms, 450ms, 1200ms, 2600ms}));
  length = choose("length", length);
  const char* name = kKindNames.at(static_cast<size_t>(kind));
  world_.trace("FAULT {} on {} for {:.1f} ms, {}", name, victim.name(), to_milliseconds(length),
               moment);
  ++world_.coverage.faults_by_step[moment][name];
  // Strain adds up, so the fault before may have had the greater part in a drop.
  world_.true_causes = std::exchange(last_causes_, true_causes_of(kind));
  // Pauses in quick succession are a stutter, for which a backup is dropped.
  if (kind == Kind::kPause) {
    const auto [last, is_first] = woke_at_.try_emplace(victim.index());
    if (!is_first && world_.now() < last->second + 1s && &victim != world_.oracle->primary())
      world_.true_causes.insert(replica::Cause::kBackup);
    last->second = world_.now() + length;
  }
  world_.true_causes.insert(last_causes_.begin(), last_causes_.end());
  // Its successor may have to be loaded first.
  stalls_are_limited_ &=
      was_protected_ || (&victim != world_.oracle->primary() && between_switchovers_ == 0s);
  const bool for_all = kind == Kind::kCutArbiter &&
                       choose("for_all", random_.percent(50) && !world_.scenario.only_faulty);
  const bool is_victims_alone = is_of_one_machine(kind) && !for_all;
  world_.pair_rule->on_fault(is_victims_alone ? &victim : nullptr);
  // A script may name another victim.
  only_one_is_faulty_ &= is_victims_alone && world_.scenario.only_faulty == victim.index();
  if (!only_one_is_faulty_) end_lasting();
  lasts_ = only_one_is_faulty_ && may_last(kind, victim) &&
           choose("lasts", random_.percent(left_ == 0 ? 70 : 20));
  if (lasts_) world_.trace("That fault lasts.");
  inflict(kind, victim, lasts_ ? kForEver : length, for_all || kind != Kind::kCutArbiter);
  lasts_ = false;
  // At once, because what a fault sets off may be over in a millisecond.
  if (!single_ && left_ > 0) aim_ = choose_aim();
}

// Any other fault ends in a silence, a closed link or a replica's own word, or in nothing.
std::set<replica::Cause> Faults::true_causes_of(Kind kind) {
  using replica::Cause;
  switch (kind) {
    case Kind::kHangGuest:
    case Kind::kSlowGuest:
      return {Cause::kPrimary, Cause::kBackup};
    case Kind::kSlowLink:  // its heartbeats are late too
      return {Cause::kNetwork, Cause::kLink};
    case Kind::kBlockLane:
      return {Cause::kLink};
    default:
      return {};
  }
}

bool Faults::is_of_one_machine(Kind kind) {
  return (kind <= Kind::kCutArbiter && kind != Kind::kSlowLink) || kind == Kind::kIsolate ||
         (kind >= Kind::kSlowDisk && kind < Kind::kBlackout);
}

// Not if it is over at once, or the settings say to pause for it, or nothing could show it.
bool Faults::may_last(Kind kind, const Host& victim) const {
  const replica::Settings& settings = world_.scenario.settings;
  // A server that crashes is a fault of another machine's too.
  if (!world_.scenario.faults_may_last || world_.scenario.crash_takes) return false;
  if (settings.pause_when_alone && world_.scenario.machines == 2 && victim.runs_guest())
    return false;
  const bool is_only_one = left_ == 0 && lasting_.empty();
  switch (kind) {
    case Kind::kStop:
    case Kind::kKillGuest:
    case Kind::kResetLink:
    case Kind::kRevert:
    case Kind::kBreakPath:
      return false;
    case Kind::kCutArbiter:
      return !settings.pause_without_arbiter;
    case Kind::kBlockLane:  // its heartbeats may pass, so it must be able to go on by itself
      return !settings.pause_when_alone && is_only_one;
    case Kind::kMute:  // to a primary without a backup, that is like a dead gateway
      return settings.probed_gateway && is_only_one;
    case Kind::kCutClients:
      return settings.probed_gateway.has_value();
    default:
      return true;
  }
}

void Faults::end_lasting() {
  for (Scheduler::Action& heal : std::exchange(lasting_, {})) heal_after({}, std::move(heal));
}

Faults::Kind Faults::choose_kind() {
  Kind kind = draw_kind();
  while (world_.scenario.only_faulty && !is_of_one_machine(kind)) kind = draw_kind();
  return kind;
}

Faults::Kind Faults::draw_kind() {
  if (world_.scenario.settings.stores && random_.percent(35)) {
    return random_.one_of({Kind::kSlowDisk, Kind::kBreakDisk, Kind::kWipeDisk, Kind::kRollBackDisk,
                           Kind::kBlackout, Kind::kBlackout, Kind::kBlackout, Kind::kUpgrade});
  }
  if (!single_) return static_cast<Kind>(random_.below(static_cast<int>(Kind::kSlowDisk)));
  // Until it has heard that its backup is in the record, a primary needs the arbiter.
  Kind last = was_protected_ ? Kind::kIsolate : Kind::kCutClients;
  return static_cast<Kind>(random_.below(static_cast<int>(last) + 1));
}

Host& Faults::choose_victim() {
  if (world_.scenario.only_faulty) return *world_.hosts.at(*world_.scenario.only_faulty);
  Host* primary = world_.oracle->primary();
  Host* backup = world_.oracle->partner();
  const bool spare_primary =
      single_ ? !world_.oracle->may_lose_primary() : backup == nullptr && random_.percent(40);
  if (primary != nullptr && !spare_primary && random_.percent(55)) return *primary;
  if (backup != nullptr && random_.percent(70)) return *backup;
  for (;;) {
    Host& host = *world_.hosts[random_.below(world_.hosts.size())];
    if (&host != primary) return host;
  }
}

// A fault of the arbiter's is `for_all`, or only for the victim.
void Faults::inflict(Kind kind, Host& victim, Duration length, bool for_all) {
  const replica::Settings& settings = world_.scenario.settings;
  size_t index = victim.index();
  const auto restart_if_lasting = [&victim, lasts = lasts_] {
    if (!lasts) return;
    victim.crash(true);
    victim.start();
  };
  switch (kind) {
    case Kind::kKill:
    case Kind::kPowerOff:
      victim.crash(kind == Kind::kKill);
      return heal_after(length, [&victim] { victim.start(); });
    case Kind::kStop:
      victim.stop();
      return heal_after(10ms, [] {});
    case Kind::kPause:
      victim.pause(length, choose("with_guest", random_.percent(50)));
      return heal_after(length, restart_if_lasting);
    case Kind::kKillGuest:
      victim.kill_guest();
      return heal_after(10ms, [] {});
    case Kind::kHangGuest:
      victim.hang_guest_until(world_.now() + length);
      return heal_after(length, restart_if_lasting);
    case Kind::kCutLink:
      return cut_links(victim, true, true, length);
    case Kind::kCutLinkOneWay: {
      bool outwards = choose("outwards", random_.percent(50));
      return cut_links(victim, outwards, !outwards, length);
    }
    case Kind::kCutOneLink: {
      const size_t others = world_.hosts.size() - 1;
      Host* partner =
          &victim == world_.oracle->primary() ? world_.oracle->partner() : world_.oracle->primary();
      Host& any = *world_.hosts.at((index + 1 + random_.below(others)) % (others + 1));
      const bool parts_pair = random_.percent(70) && partner != nullptr;
      const size_t other =
          world_.choose_machine(name_in(struck_, "from"), parts_pair ? *partner : any).index();
      raise_for(world_.link_cuts.at(index).at(other), length);
      return raise_for(world_.link_cuts.at(other).at(index), length);
    }
    case Kind::kResetLink:
      victim.reset_link();
      return heal_after(300ms, [] {});
    case Kind::kRevert:
      choose("is_brief", false) ? victim.revert_briefly() : victim.revert();
      return heal_after(300ms, [] {});
    case Kind::kSlowLink:
      raise_for(world_.slow_links, length);
      return heal_after(length + 300ms, [] {});  // what was slowed is still on its way
    case Kind::kBlockLane:
      return raise_for(
          world_.blocked_lanes.at(index).at(choose("lane", random_.below(kLanes.size()))), length);
    case Kind::kSlowGuest:
      raise_for(world_.slow_guests.at(index), length);
      return heal_after(length + 300ms, [] {});
    case Kind::kMute:
      // A lone primary has nobody to send for it, and only a gateway can show that one is mute.
      stalls_are_limited_ &=
          (&victim == world_.oracle->backup() || (was_protected_ && settings.probed_gateway)) &&
          between_switchovers_ == 0s;
      return raise_for(world_.muted.at(index), 2 * length);  // long enough for a second verdict
    case Kind::kBreakPath:
      // Nobody sends for a primary that is alone, and each switchover begins the search anew.
      stalls_are_limited_ &=
          (&victim != world_.oracle->primary() || was_protected_) && between_switchovers_ == 0s;
      return raise_for(world_.broken_paths.at(index), 2s + length);
    case Kind::kCutClients: {
      // A backup that is cut off must cost a healthy primary nothing, with or without a gateway.
      bool may_lead = &victim == world_.oracle->primary() || between_switchovers_ != 0s;
      stalls_are_limited_ &= settings.probed_gateway.has_value() || !may_lead;
      uint32_t ways = choose("ways", 1 + random_.below(3));
      if ((ways & 1) != 0) raise_for(world_.cuts_to_clients.at(index), length);
      if ((ways & 2) != 0) raise_for(world_.cuts_from_clients.at(index), length);
      return;
    }
    case Kind::kIsolate:
      raise_for(world_.cuts_to_clients.at(index), length);
      raise_for(world_.cuts_from_clients.at(index), length);
      raise_for(world_.arbiter_cuts.at(index), length);
      return cut_links(victim, true, true, length);
    case Kind::kCutEverything:
      for (const auto& host : world_.hosts) {
        raise_for(world_.arbiter_cuts.at(host->index()), length);
        cut_links(*host, true, false, length);
      }
      return;
    case Kind::kRestoreSnapshot:
    case Kind::kMemberForgets:
    case Kind::kSplitArbiter:
      return lose_history(kind, victim, length);
    case Kind::kSlowDisk:
    case Kind::kBreakDisk:
    case Kind::kWipeDisk:
    case Kind::kRollBackDisk:
      return strike_disk(kind, victim, length);
    case Kind::kBlackout:
      return black_out(victim, length);
    case Kind::kUpgrade:
      return heal_after({}, [=, this, &victim] { upgrade(victim, length); });
    case Kind::kCutArbiter: {
      for (size_t other = 0; other < kMaxMachines; ++other) {
        if (for_all || other == index) raise_for(world_.arbiter_cuts.at(other), length);
      }
      break;
    }
    case Kind::kTroubleArbiter:
      raise_for(world_.arbiter_troubles, length);
      break;
    case Kind::kWipeArbiter:
    case Kind::kRollBackArbiter:
      kind == Kind::kWipeArbiter ? world_.arbiter->wipe() : world_.arbiter->roll_back();
      // A healthy pair mends a rollback by itself, unless it went back to before there was a
      // record.
      if (world_.arbiter->is_empty() || !single_ || settings.pause_without_arbiter) {
        operator_comes_at_ = world_.now() + length;
      }
      heal_after(length + 300ms, [] {});
      break;
  }
  stalls_are_limited_ &= !settings.pause_without_arbiter;
  if (!for_all) return;
  arbiter_fails_until_ = world_.now() + length + 300ms;
  // A switchover must not begin without a recent answer, which only a flaky arbiter goes on giving.
  bool misleads = kind == Kind::kTroubleArbiter || !single_;
  arbiter_seems_well_until_ =
      misleads ? arbiter_fails_until_ : world_.now() + 2 * settings.peer_timeout;
}

// These do harm only together with a second fault, so they mostly bring that along.
void Faults::lose_history(Kind kind, Host& victim, Duration length) {
  constexpr Duration kPairPartsWithin = 400ms;
  const Duration down = kind == Kind::kSplitArbiter ? 0s : Arbiter::kRestoringTakes;
  if (kind == Kind::kSplitArbiter) {
    world_.arbiter->split(victim, kPairPartsWithin + length);
    const Duration cut_after = choose("cut_after", random_.up_to(length));
    const Host& companion = world_.choose_machine(name_in(struck_, "companion"), victim);
    heal_after(cut_after, [=, this, &victim, &companion] { cut_off(victim, companion, length); });
    if (const auto wait = choose("revived_after", std::optional<Duration>()))
      heal_after(cut_after + *wait, [&victim] { victim.restore_record(true); });
  } else {
    const Duration away = choose("away", kPairPartsWithin + random_.up_to(down + length));
    const uint32_t way = choose("way", random_.below(4));
    if (way == 0) victim.pause(away, true);
    if (way >= 2) raise_for(world_.arbiter_cuts.at(victim.index()), kPairPartsWithin);
    if (way >= 2) cut_links(victim, true, true, way == 2 ? kPairPartsWithin : away);
    // Those who know better are cut off from it, and from the arbiter.
    heal_after(kPairPartsWithin, [=, this, &victim, name = name_in(struck_, "is_heard")] {
      if (kind != Kind::kMemberForgets || world_.script.choose(name, random_.percent(30))) return;
      cut_links(victim, true, true, down + length);
      for (size_t other = 0; other < kMaxMachines; ++other) {
        if (other != victim.index()) raise_for(world_.arbiter_cuts.at(other), down + length);
      }
    });
    heal_after(kPairPartsWithin, [this] { world_.arbiter->restore_snapshot(); });
  }
  const Duration over = kPairPartsWithin + down + length;
  operator_comes_at_ =
      world_.now() + over + (world_.scenario.needs_no_revival ? kReplicasAgreeWithin : 0s);
  heal_after(over + 300ms, [] {});
}

void Faults::strike_disk(Kind kind, Host& victim, Duration length) {
  if (kind == Kind::kSlowDisk) {
    raise_for(world_.slow_disks.at(victim.index()), 2 * length);
    heal_after(2 * length + 300ms, [] {});
  } else if (kind == Kind::kBreakDisk) {
    const bool is_full = choose("is_full", random_.percent(50));
    victim.disk().set_trouble(1, is_full);
    heal_after(length, [&victim, is_full] { victim.disk().set_trouble(-1, is_full); });
  } else {
    victim.crash(false);
    spoil_disk(kind, victim);
    heal_after(length, [&victim] { victim.start(); });
  }
}

void Faults::spoil_disk(Kind kind, Host& victim) {
  if (kind == Kind::kWipeDisk) victim.wipe_disk();
  if (kind == Kind::kRollBackDisk) victim.put_disk_back();
}

// The arbiter's members lose power too, but nothing that they have confirmed.
void Faults::black_out(Host& victim, Duration length) {
  const size_t disks = world_.oracle->record().disks.size();
  const Kind spoilage = choose("spoilage", random_.one_of({Kind::kBlackout, Kind::kBlackout,
                                                           Kind::kWipeDisk, Kind::kRollBackDisk}));
  const bool strikes = !single_ || world_.oracle->has_begun();
  is_blacked_out_ |= strikes;
  for (const auto& host : world_.hosts) {
    const std::string name = "off." + host->name();
    const Duration off =
        length + choose(name.c_str(), random_.up_to(random_.one_of<Duration>({20ms, 1s, 6s})));
    if (!strikes) continue;
    host->crash(false);
    raise_for(world_.arbiter_cuts.at(host->index()), length);
    heal_after(off, [&host] { host->start(); });
  }
  if (strikes && (!single_ || (disks >= 2 && was_protected_))) spoil_disk(spoilage, victim);
}

// The pair was stopped under a release that had no seats and no keepers. Both its disks have all.
void Faults::upgrade(Host& victim, Duration length) {
  const Oracle& oracle = *world_.oracle;
  const bool is_plain =
      oracle.has_begun() && oracle.is_protected() && oracle.primary()->status().keeper.empty() &&
      std::ranges::none_of(oracle.record().seats, &replica::Seat::keeps) && unhealed_ == 1;
  if (!is_plain) return;
  world_.count("upgrades from a record without seats");
  replica::Record record = oracle.record();
  record.seats.clear();
  record.revision = 0;
  for (const auto& host : world_.hosts) {
    host->crash(true);
    host->disk().forget_seat(host->runs_guest() ? encode_record(record) : "");
  }
  world_.arbiter->begin_with(record);
  world_.oracle->on_upgrade(record);
  black_out(victim, length);
}

void Faults::cut_links(const Host& victim, bool outwards, bool inwards, Duration length) {
  for (size_t other = 0; other < kMaxMachines; ++other) {
    if (outwards) raise_for(world_.link_cuts.at(victim.index()).at(other), length);
    if (inwards) raise_for(world_.link_cuts.at(other).at(victim.index()), length);
  }
}

// Those two, which may be the same, reach only each other.
void Faults::cut_off(const Host& one, const Host& other, Duration length) {
  const auto is_inside = [&](size_t index) {
    return index == one.index() || index == other.index();
  };
  for (size_t from = 0; from < kMaxMachines; ++from) {
    for (size_t to = 0; to < kMaxMachines; ++to) {
      if (is_inside(from) != is_inside(to)) raise_for(world_.link_cuts.at(from).at(to), length);
    }
  }
}

void Faults::raise_for(int& count, Duration length) {
  ++count;
  heal_after(length, [&count] { --count; });
}

void Faults::heal_after(Duration length, Scheduler::Action heal) {
  if (lasts_) return lasting_.push_back(std::move(heal));
  ++unhealed_;
  world_.scheduler.after(length, [this, heal = std::move(heal)] {
    heal();
    if (--unhealed_ == 0) world_.trace("HEALED");
    for (const auto& host : world_.hosts) host->wake_by(world_.now());
  });
}

void Faults::follow_note(Host& host) {
  const std::string note = host.status().note;
  if (note.find("restore-record") != std::string::npos) host.restore_record(false);
  if (note.find("restart this replica") == std::string::npos) return;
  world_.require(&host != world_.oracle->primary() && &host != world_.oracle->partner(),
                 "note: {} asks to be restarted, and is of the latest pair", host.name());
}

// The operator does as the notes say. Where that is not enough, it knows which replica has the
// latest state, and runs `restore-record --revive` there. Only a hasty one helps while two seats
// should manage by themselves.
void Faults::play_operator() {
  if (world_.scenario.only_faulty) return;
  if (!world_.scenario.operator_is_hasty && world_.oracle->has_majority() &&
      world_.oracle->may_lose_primary() && !world_.oracle->given_up().record())
    return;
  // Without a confirmation, the command must be harmless wherever and whenever it is run.
  if (!single_ && !world_.scenario.needs_no_revival && random_.percent(3)) {
    world_.hosts[random_.below(world_.hosts.size())]->restore_record(false);
  }
  // Two seats may only be out of reach.
  if (Host* primary = world_.oracle->primary();
      world_.scenario.operator_is_hasty && !world_.scenario.needs_no_revival &&
      primary != nullptr && random_.percent(1) &&
      primary->status().note.find("serve-alone") != std::string::npos)
    primary->restore_record(true);
  // One who has revived a state in haste stays, since a replica that it leaves behind needs help.
  if (world_.oracle->has_revived() && operator_comes_at_ == kNever)
    operator_comes_at_ = world_.now();
  if (world_.now() < operator_comes_at_) return;
  operator_comes_at_ = world_.now() + 200ms;
  for (const auto& each : world_.hosts) follow_note(*each);
  Host* host = world_.oracle->primary();
  if (host == nullptr) host = world_.oracle->backup();
  if (host == nullptr && !world_.scenario.settings.stores) return;
  // Empty machines can't tell it that an arbiter which has gone back has forgotten no takeover.
  const auto lacks_witness = [&] {
    return !world_.oracle->has_majority() && !world_.scenario.needs_no_revival &&
           host->last_word().value_or(replica::Word{}).stance.doubts_arbiter != 0 &&
           host->status().note.find("serve-alone") != std::string::npos;
  };
  if (host != nullptr && (host->status().record_lost || lacks_witness()))
    host->restore_record(true);
  // One that was left behind can't tell that it was, and keeps its state until it is restarted.
  for (const auto& other : world_.hosts) {
    bool asks_for_help = other->status().record_lost;
    if (!asks_for_help || other.get() == host) continue;
    if (other.get() == world_.oracle->partner()) continue;
    world_.count("replicas restarted by the operator");
    other->crash(true);
    other->start();
  }
}

}  // namespace abreast::sim
