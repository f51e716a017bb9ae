// Everything in one run. Its parts find each other through it.
#pragma once

#include <fmt/core.h>

#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "sim/run.h"
#include "sim/rungs.h"
#include "sim/scenario.h"
#include "sim/scheduler.h"
#include "sim/steps.h"

namespace abreast::sim {

// One machine's turn at releasing. They are numbered in the order in which the turns were given.
using Term = uint64_t;
inline constexpr Term kNoTerm = 0;

class Arbiter;
class Client;
class Collector;
class Deploys;
class Faults;
class History;
class Host;
class Issuer;
class Network;
class Oracle;
class Overload;
class PairRule;
class Replays;
class Restarts;
class Sickness;

struct World {
  World(uint64_t seed, Script given, bool with_trace, Coverage& counts);
  ~World();

  Time now() const { return scheduler.now(); }
  void reached(Step step, const Host& host);
  void reached(Rung rung) { rungs_reached.insert(name_of(rung)); }
  // The machine that has the script's place for `name`: "primary", "backup" (or standby), "spare"
  // or "keeper". That is `drawn`, if it has that place or nobody has.
  Host& choose_machine(const std::string& name, Host& drawn);
  void count(const std::string& what, uint64_t times = 1) { coverage.counts[what] += times; }
  void digest(uint64_t value) { result.digest = scramble(result.digest + value); }

  template <typename... Values>
  void trace(fmt::format_string<Values...> format, Values&&... values) {
    if (!tracing) return;
    fmt::print("{:10.3f} {}\n", to_milliseconds(now().time_since_epoch()),
               fmt::format(format, std::forward<Values>(values)...));
  }

  // The run ends after the step in which something is first found wrong.
  template <typename... Values>
  void require(bool holds, fmt::format_string<Values...> format, Values&&... values) {
    if (holds || result.failure || no_evidence_was_left) [[likely]] {
      return;
    }
    result.failure = fmt::format(format, std::forward<Values>(values)...);
    trace("FAILED: {}", *result.failure);
  }

  const bool tracing;
  Coverage& coverage;
  Result result;
  std::set<std::string> rungs_reached;
  Random random;
  Script script;
  const Scenario scenario;
  Scheduler scheduler;

  // What has gone wrong at present. These count, because faults overlap.
  std::array<std::array<int, kMaxMachines>, kMaxMachines> link_cuts{};  // from, to
  std::array<int, kMaxMachines> arbiter_cuts{};
  std::array<int, kMaxMachines> cuts_to_clients{};
  std::array<int, kMaxMachines> broken_paths{};       // its IP reaches all but the first client
  std::array<int, kMaxMachines> muted{};              // only its ARP reaches the clients
  std::array<int, kMaxMachines> deafened{};           // only ARP reaches it
  std::array<uint32_t, kMaxMachines> loss_percent{};  // on the link too
  uint32_t filtered_percent = 100;                    // of the IP of one that is muted or deafened
  std::array<int, kMaxMachines> cuts_from_clients{};
  std::array<std::array<int, 3>, kMaxMachines> blocked_lanes{};  // from, lane
  std::array<int, kMaxMachines> slow_guests{};
  // Either makes the link thin too.
  std::array<int, kMaxMachines> bit_errors{};
  std::array<int, kMaxMachines> slow_cards{};
  std::array<int, kMaxMachines> starved_copiers{};
  std::array<int, kMaxMachines> slow_disks{};
  std::array<int, kMaxMachines> failed_disks{};
  std::array<Time, kMaxMachines> twin_mended_at{};  // by a checkpoint, after its disk had failed it
  bool some_backup_was_unheard = false;
  bool some_writer_has_hung = false;
  int kills_in_trials = 0;
  std::set<uint64_t> evicted_by_one_guest;  // from TIME_WAIT, since its twin had room
  int arbiter_troubles = 0;
  int slow_links = 0;
  // Those of the controller's reasons that would be true of the last two faults, or the overload.
  std::set<replica::Cause> true_causes;
  // A stale replica has gone on, and nothing could have told it not to. The run ends there.
  bool no_evidence_was_left = false;
  // From now on the clients' network is perfect, and the clients finish what they have begun.
  bool winding_down = false;

  std::unique_ptr<Oracle> oracle;
  std::unique_ptr<History> history;
  std::unique_ptr<Arbiter> arbiter;
  std::unique_ptr<Network> network;
  std::unique_ptr<Faults> faults;
  std::unique_ptr<Deploys> deploys;
  std::unique_ptr<Overload> overload;
  std::unique_ptr<PairRule> pair_rule;
  std::unique_ptr<Replays> replays;
  std::unique_ptr<Restarts> restarts;
  std::unique_ptr<Sickness> sickness;
  std::unique_ptr<Issuer> issuer;
  std::unique_ptr<Collector> collector;
  std::vector<std::unique_ptr<Host>> hosts;
  std::vector<std::unique_ptr<Client>> clients;
};

}  // namespace abreast::sim
