// Decides which of a fleet's services a machine works for. There is no I/O here.
//
// A agent shares out work, and has no part in any promise: only a pair's own record says who may
// serve or take over, and a replica that has state ignores the order to leave. So its timeouts can
// cost time, but never an answer.
//
// It acts on what the registry shows, and never on what became of its own changes. A change that is
// lost, refused or applied late is thus no special case. For one thread.
#pragma once

#include <random>
#include <set>
#include <vector>

#include "base/time.h"
#include "protocol/fleet/vacancy_view.h"

namespace abreast::fleet {

// What this machine's replica says of itself.
struct Report {
  enum class Role {
    kSilent,  // starting, or stalled: it may have state
    kSpare,
    kJoining,
    kMember,  // the primary or the backup
  };

  std::string service;
  Role role = Role::kSilent;
  uint64_t epoch = 0;
  bool wants_backup = false;
  bool has_standby = false;  // so its primary holds all output, for a warm spare
  bool is_needed = false;    // though it be a spare, its service may have to come back through it
};

// It is joining, or a member. No sooner does the machine give up its copies of other services.
bool is_placed(const std::optional<Report>& replica);

struct Sight {
  std::optional<Report> replica;
  bool replica_failed = false;  // since the last step it has ended, or not started, unasked
  std::optional<VacancyRegistry> registry;  // unless it wasn't wanted, or etcd didn't answer
  // With a registry: the services that this machine has files for, and the one that it may start
  // empty.
  std::set<std::string> services;
  std::optional<std::string> permit;
  std::optional<std::string> to_revive;  // from its keeper, as an operator is asking just now
  std::set<std::string> warm;            // the services that it has warm copies of
  bool has_copies = false;               // warm or not
};

// What the replica should be.
struct Order {
  std::string service;      // empty for no replica
  uint64_t join_epoch = 0;  // the only epoch in which it may dial the primary

  bool operator==(const Order&) const = default;
};

struct Plan {
  Order order;
  std::vector<Change> changes;
  std::vector<std::string> news;  // sentences for the log
  Duration pause{};               // until the next step
  // It is getting no place, so the machine may begin copies beside it.
  bool replica_is_idle = false;
  // The machine has failed at this place before, so a join is no reason yet to end its copies.
  bool doubts_join = false;
};

class FleetAgent {
 public:
  struct Settings {
    std::string machine;
    std::string host;
    Duration grace = kDefaultGrace;
    Duration claim_timeout = kDefaultClaimTimeout;
  };

  // `incarnation` is a random number.
  FleetAgent(Settings settings, uint64_t incarnation);

  // A member of a protected pair has no use for the registry, and so costs etcd no reads.
  bool wants_registry(const std::optional<Report>& replica) const;
  // What the keys that it needs start with. If every lone primary and joiner read the whole
  // registry, the loss of many machines would cost etcd the square of their number.
  static std::string registry_part(const std::optional<Report>& replica);
  Plan step(Time now, const Sight& sight);

 private:
  // Ages count only while etcd answers and this process runs.
  struct Place {
    uint64_t epoch = 0;
    Duration open_for{};
    std::optional<Duration> unclaimed_for;
    int failures = 0;          // of this machine's, to fill it
    bool ends_joiner = false;  // the last came in mid-join, as for a file that the machine lacks
    uint64_t lot = 0;          // so that spares which see the same places try different ones
  };

  // Where the replica has its image from.
  enum class Origin { kNothing, kWarmCopy, kDropped, kDroppedOften };

  void follow_replica(const Sight& sight);
  void find_places(Duration elapsed);
  void keep_offer(const std::optional<Report>& replica);
  void review_claim(const Sight& sight, Duration elapsed);
  void keep_claims(const Sight& sight);
  void look_for_place(const Sight& sight);
  bool has_better_place(const Sight& sight) const;
  std::pair<int, bool> rank_of(const std::string& service, const Sight& sight) const;
  bool may_fill(const std::string& service, const Sight& sight) const;
  bool is_warm_for(const std::string& service, const Sight& sight) const;
  bool has_waited_for(const std::string& service, const Sight& sight) const;
  void give_order(const Sight& sight);
  bool founds(const Sight& sight) const;
  void give_up(const std::string& why, bool ended_joiner = false);
  void drop_claim();

  void post(const std::string& key, uint64_t epoch);
  void remove(const std::string& key);

  const Settings settings_;
  VacancyView registry_;
  std::mt19937_64 lots_;
  Time now_{};
  Time read_at_{};
  Plan plan_;

  std::map<std::string, Place> places_;  // those with a live offer, by service

  std::optional<Order> claim_;     // the one that it acts on, once the registry has shown it
  Duration fruitless_for_{};       // under the present order, with the replica not even joining
  uint64_t given_up_at_beat_ = 0;  // no claim that was written by then is taken up again
  Time found_after_{};
  std::optional<Time> joining_since_;
  bool was_member_ = false;
  std::optional<Time> dropped_at_;
  Origin origin_ = Origin::kNothing;
};

}  // namespace abreast::fleet
