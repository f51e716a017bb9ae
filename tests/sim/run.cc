#include "sim/run.h"

#include "sim/arbiter.h"
#include "sim/client.h"
#include "sim/collector.h"
#include "sim/deploys.h"
#include "sim/faults.h"
#include "sim/host.h"
#include "sim/issuer.h"
#include "sim/network.h"
#include "sim/oracle.h"
#include "sim/overload.h"
#include "sim/pair_rule.h"
#include "sim/replays.h"
#include "sim/restarts.h"
#include "sim/sickness.h"

namespace abreast::sim {
namespace {

constexpr Duration kLookEvery = 10ms;
constexpr Duration kLongestFalseProtection = 1500ms;
constexpr Duration kLongestStall = 2s;
constexpr Duration kLongestHold = 1s;
// Far more than any recovery takes, even with the clients' timers backed off all the way.
constexpr Duration kPatience = 20s;

// Takes a world through a run's phases, and checks what is promised of each.
class Director {
 public:
  explicit Director(World& world)
      : world_(world), alarm_(world.scheduler.add_alarm([this] { looking_ = true; })) {}

  // Whether the run went through every phase.
  bool direct() {
    Faults& faults = *world_.faults;
    if (!go_until("the faults were over",
                  [&] { return faults.over() || faults.only_lasting_are_left(); }))
      return false;
    if (!(faults.over() ? serve_after_healing() : serve_beside_faults())) return false;
    auto advised = [&] {
      return world_.oracle->has_revived() || world_.history->advices_are_complete();
    };
    if (!go_until("the issuer had heard of every request", advised)) return false;
    if (!go_until("the tables had drained", [&] { return is_protected() && drained(); }))
      return false;
    auto on_time = [&] { return world_.oracle->time_of_day_is_right(); };
    if (!go_until("both guests had the primary's time of day", on_time)) return false;
    world_.oracle->check_no_time_was_lost();
    world_.oracle->check_resets_have_left();
    world_.collector->check_none_is_missing();
    world_.restarts->check_each_was_obeyed();
    judge_counts();
    return true;
  }

 private:
  bool calm() const { return world_.scenario.weather == Weather::kCalm; }

  bool serve_after_healing() {
    if (!go_until("the sickness was over",
                  [&] { return world_.sickness->over() && world_.pair_rule->is_idle(); }))
      return false;
    if (!go_until("the overload was over", [&] { return world_.overload->over(); })) return false;
    if (!pass(world_.random.up_to(calm() ? 3s : 500ms))) return false;
    // With the clients still at work, so that a join must succeed under load.
    return go_until("the pair was protected again", [&] { return is_protected(); }) &&
           serve_to_the_end("the clients had finished", "the inquiry was answered");
  }

  // P8: the other two serve, though one machine stays faulty.
  bool serve_beside_faults() {
    constexpr const char* kServed = "the other machines served beside one that stayed faulty";
    // Every lease has run out by then.
    if (!pass(world_.random.between(1s, 3s)) || !serve_to_the_end(kServed, kServed)) return false;
    world_.count("runs that were served beside a lasting fault");
    world_.faults->end_lasting();
    return go_until("the faults were over", [&] { return world_.faults->over(); });
  }

  bool pass(Duration time) {
    const Time until = world_.now() + time;
    return go_until("time had passed", [&] { return world_.now() >= until; });
  }

  bool serve_to_the_end(const char* finished, const char* answered) {
    world_.winding_down = true;
    if (!go_until("the restart was carried out", [&] { return !world_.restarts->is_ordered(); }))
      return false;
    if (!go_until(finished, [&] { return clients_finished(); })) return false;
    world_.clients[0]->inquire();
    if (!go_until(answered, [&] { return clients_finished(); })) return false;
    world_.history->judge_by_inquiry();
    return true;
  }

  // False if the run is over, for better or worse.
  template <typename Condition>
  bool go_until(const char* what, Condition condition) {
    const Time deadline = world_.now() + kPatience;
    const Duration set_aside_before = world_.faults->time_set_aside();
    while (!condition()) {
      world_.require(world_.now() < deadline + world_.faults->time_set_aside() - set_aside_before,
                     "recovery: it was never so that {}", what);
      alarm_.ring_by(world_.now() + kLookEvery);
      for (looking_ = false; !looking_ && !world_.result.failure;) {
        world_.scheduler.step();
        world_.digest(world_.now().time_since_epoch().count());
      }
      world_.pair_rule->advance();
      world_.faults->advance();
      world_.restarts->advance();
      world_.overload->advance();
      world_.sickness->advance();
      check_stalls();
      check_holds();
      check_protection();
      check_hearing();
      check_alarm();
      check_nobody_is_alone();
      if (world_.result.failure || world_.no_evidence_was_left || state_is_lost()) return false;
      if (only_uncompared_log_is_left()) return false;
    }
    world_.trace("PHASE {}", what);
    return true;
  }

  void check_stalls() {
    if (!world_.faults->stalls_are_limited() || !world_.overload->stalls_are_limited()) return;
    for (const auto& client : world_.clients) {
      Duration stall = client->stalled_for();
      world_.coverage.longest_stall = std::max(world_.coverage.longest_stall, stall);
      world_.require(stall + kLookEvery <= kLongestStall, "P3: a client stalled for 2 s");
    }
  }

  // Rule 8. It takes a primary that runs, reaches the clients, and gets answers from the arbiter.
  void check_holds() {
    Holds& holds = world_.oracle->holds();
    const Host* primary = world_.oracle->primary();
    if (primary == nullptr || primary->is_stopped() || !world_.faults->stalls_are_limited() ||
        world_.arbiter_troubles + world_.arbiter_cuts[primary->index()] > 0) {
      return holds.excuse();
    }
    world_.coverage.longest_hold = std::max(world_.coverage.longest_hold, holds.longest());
    world_.require(holds.longest() < kLongestHold, "held: output has waited for 1 s");
  }

  // Rule 13. A pair with neither a gateway nor a common Ethernet may have nobody to ask.
  void check_protection() {
    const replica::Settings& settings = world_.scenario.settings;
    const Host* backup = world_.oracle->backup();
    if (backup == nullptr || world_.scenario.weather != Weather::kSingleFaults) return;
    size_t index = backup->index();
    bool cut_off = world_.cuts_to_clients[index] + world_.cuts_from_clients[index] > 0 &&
                   (settings.probed_gateway || settings.replicas_are_neighbours);
    bool useless = (cut_off || world_.arbiter_cuts[index] > 0) && is_protected();
    falsely_protected_since_ = useless ? std::min(falsely_protected_since_, world_.now()) : kNever;
    world_.require(!useless || world_.now() < falsely_protected_since_ + kLongestFalseProtection,
                   "protected: {} could not take over", backup->name());
  }

  // The status must say whether the backup hears the clients, and soon be right about it.
  void check_hearing() {
    const Scenario& scenario = world_.scenario;
    if (!scenario.settings.shared_mac) return;
    const Host* primary = world_.oracle->primary();
    const Host* backup = world_.oracle->backup();
    bool is_wrong = false;
    if (is_protected()) {
      const replica::Status status = primary->status();
      const bool says_so = status.hearing == replica::Hearing::kAll;
      world_.require(!says_so || !status.congested, "hearing: a full network is being flooded");
      const bool is_blocked = scenario.unflooded_machine == primary->index() ||
                              scenario.unflooded_machine == backup->index();
      world_.require(!says_so || !is_blocked, "hearing: the status says that {} hears the clients",
                     backup->name());
      is_wrong = !says_so && status.hearing != replica::Hearing::kNoRoom && !is_blocked &&
                 scenario.settings.probed_gateway && !scenario.clients_lose_packets() &&
                 !scenario.strain && world_.faults->healed() && world_.sickness->over();
    }
    falsely_deaf_since_ = is_wrong ? std::min(falsely_deaf_since_, world_.now()) : kNever;
    world_.require(!is_wrong || world_.now() < falsely_deaf_since_ + kLongestFalseProtection,
                   "hearing: the status says that the backup doesn't hear the clients");
  }

  // Loss, hostile clients, a full network and other faults must not pass for a backup that is mute.
  void check_alarm() {
    const Host* primary = world_.oracle->primary();
    const bool was_raised = std::exchange(
        alarm_is_raised_,
        primary != nullptr && primary->status().obstacle == replica::Obstacle::kBackupUnheard);
    if (was_raised || !alarm_is_raised_) return;
    world_.count("backups that clients were found not to hear");
    world_.require(world_.some_backup_was_unheard || world_.faults->may_overlap(),
                   "alarm: a backup that clients could hear was said to be unheard");
  }

  // No operator here allows that.
  void check_nobody_is_alone() {
    const Host* primary = world_.oracle->primary();
    world_.require(primary == nullptr || primary->status().released_alone_bytes == 0,
                   "P8: the primary says that it has released alone");
  }

  // A lost service is watched a little longer, since nobody may bring it back from older state.
  bool state_is_lost() {
    const Oracle& oracle = *world_.oracle;
    if (oracle.record().epoch == 0 || oracle.can_recover()) {
      lost_at_ = kNever;
      return false;
    }
    world_.require(world_.scenario.weather == Weather::kOverlapping,
                   "P6: a single fault lost the service's state");
    lost_at_ = std::min(lost_at_, world_.now());
    if (world_.now() < lost_at_ + 3s) return false;
    world_.history->judge(oracle.last_ledger());
    world_.count("runs in which overlapping faults took both replicas");
    return true;
  }

  // With unseen draws, the primary's log may end in output that never left and that no replay
  // matches. Only the backup's disk knows that.
  bool only_uncompared_log_is_left() {
    if (!world_.scenario.settings.logs_input || world_.scenario.reports_draws) return false;
    const replica::Record& record = world_.oracle->record();
    const auto is_of_no_use = [&](const auto& host) {
      if (record.disk_of(host->name()) == nullptr) return true;
      return host->name() == record.primary.name
                 ? host->status().note.find("replay does not match") != std::string::npos
                 : !host->disk().is_intact();
    };
    if (record.disks.size() < 2 || record.disk_of(record.primary.name) == nullptr ||
        !std::ranges::all_of(world_.hosts, is_of_no_use))
      return false;
    world_.history->judge(world_.oracle->last_ledger());
    world_.count("runs in which only a primary's log was left, and a draw was unseen");
    return true;
  }

  bool is_protected() const { return world_.oracle->is_protected(); }

  bool clients_finished() const {
    return std::ranges::all_of(world_.clients,
                               [](const auto& client) { return client->finished(); });
  }

  bool drained() const {
    return std::ranges::all_of(world_.hosts, [](const auto& host) {
      replica::Status status = host->status();
      return status.connections + status.offsets + status.held_bytes == 0;
    });
  }

  void judge_counts() {
    replica::Status status = world_.oracle->primary()->status();
    world_.count("checkpoints by the last primary", status.checkpoints);
    world_.count("miscompares at the last primary", status.miscompares);
    if (world_.some_writer_has_hung || world_.scenario.restarts)
      return;  // then the pair had to part
    world_.require(!calm() || !world_.oracle->has_parted(),
                   "calm: the pair came apart for no reason");
    if (!world_.scenario.must_agree()) return;
    world_.count("runs in which the twins had to agree throughout");
    world_.require(
        status.miscompares == 0 && status.forced_checkpoints <= world_.evicted_by_one_guest.size(),
        "calm: twins that agree had {} miscompares and {} forced checkpoints", status.miscompares,
        status.forced_checkpoints);
  }

  World& world_;
  Scheduler::Alarm& alarm_;
  bool looking_ = false;
  bool alarm_is_raised_ = false;
  Time falsely_protected_since_ = kNever;
  Time falsely_deaf_since_ = kNever;
  Time lost_at_ = kNever;
};

void trace_state(World& world, const Host& host) {
  replica::Status status = host.status();
  world.trace("{} ends as {}, with {} connections, {} offsets and {} bytes held. {}", host.name(),
              status.role, status.connections, status.offsets, status.held_bytes, status.note);
  if (host.state() == nullptr) return;
  for (const GuestMemory::Connection& connection : host.state()->connections) {
    if (connection.incarnation == 0) continue;
    const Tcp& tcp = connection.tcp;
    world.trace("  {:x} port {}: written to {}, sent to {}, acknowledged to {}; received to {}",
                connection.incarnation, connection.tuple.client_port, tcp.written_end(),
                tcp.highest, tcp.acked, tcp.received);
  }
}

}  // namespace

World::World(uint64_t seed, Script given, bool with_trace, Coverage& counts)
    : tracing(with_trace),
      coverage(counts),
      random(seed),
      script(std::move(given)),
      scenario(random, script) {
  if (tracing) trace("seed {}\n{}", seed, script.text());
  oracle = std::make_unique<Oracle>(*this);
  history = std::make_unique<History>(*this);
  arbiter = std::make_unique<Arbiter>(*this);
  network = std::make_unique<Network>(*this);
  faults = std::make_unique<Faults>(*this);
  deploys = std::make_unique<Deploys>(*this);
  overload = std::make_unique<Overload>(*this);
  pair_rule = std::make_unique<PairRule>(*this);
  replays = std::make_unique<Replays>(*this);
  restarts = std::make_unique<Restarts>(*this);
  sickness = std::make_unique<Sickness>(*this);
  issuer = std::make_unique<Issuer>(*this);
  collector = std::make_unique<Collector>(*this);
  for (size_t index = 0; index < scenario.hosts(); ++index) {
    Host* host = hosts.emplace_back(std::make_unique<Host>(*this, index)).get();
    scheduler.after(index == 0 ? 0ms : random.up_to(600ms), [host] { host->start(); });
  }
  for (size_t index = 0; index < scenario.clients; ++index) {
    clients.push_back(std::make_unique<Client>(*this, index));
  }
}

World::~World() = default;

void World::reached(Step step, const Host& host) {
  trace("{}: [{}]", host.name(), name_of(step));
  if (step == Step::kTakeoverWritten) count("takeovers");
  if (step == Step::kEvictionWritten) count("evictions that kept a standby");
  if (step == Step::kClaimWritten) count("claims by a standby");
  if (step == Step::kRecoveryWritten) count("recoveries from a disk");
  if (step == Step::kAloneWritten) count("epochs that a primary renewed");
  if (step == Step::kEnrolmentWritten) count("joins");
  if (step == Step::kExchangeWritten) count("switchovers");
  pair_rule->on_step(step);
  faults->on_step(step);
}

Host& World::choose_machine(const std::string& name, Host& drawn) {
  auto place_of = [&](const Host& host) -> std::string {
    return &host == oracle->primary()   ? "primary"
           : &host == oracle->partner() ? "backup"
           : host.runs_guest()          ? "spare"
                                        : "keeper";
  };
  const std::string place = script.choose(name, place_of(drawn));
  if (place != "primary" && place != "backup" && place != "spare" && place != "keeper")
    throw std::invalid_argument(fmt::format("`{}` can't be `{}`.", name, place));
  if (place == place_of(drawn)) return drawn;
  const auto found =
      std::ranges::find_if(hosts, [&](const auto& host) { return place_of(*host) == place; });
  return found == hosts.end() ? drawn : **found;
}

void Coverage::add(const Coverage& other) {
  for (const auto& [what, count] : other.counts) counts[what] += count;
  for (const auto& [step, faults] : other.faults_by_step) {
    for (const auto& [fault, count] : faults) faults_by_step[step][fault] += count;
  }
  longest_stall = std::max(longest_stall, other.longest_stall);
  longest_hold = std::max(longest_hold, other.longest_hold);
}

Result run(uint64_t seed, const Script& script, bool trace, Coverage& coverage) {
  World world(seed, script, trace, coverage);
  const bool is_complete = Director(world).direct();
  if (const auto unused = world.script.unused_name(); unused && is_complete)
    throw std::invalid_argument(fmt::format("This run has no `{}` to choose.", *unused));
  world.result.script = fmt::format("seed = {}\n{}", seed, world.script.text());
  for (const auto& host : world.hosts) trace_state(world, *host);
  for (const std::string& rung : world.rungs_reached) world.count(rung);
  world.count("simulated seconds", (world.now().time_since_epoch() + 500ms) / 1s);
  return world.result;
}

}  // namespace abreast::sim
