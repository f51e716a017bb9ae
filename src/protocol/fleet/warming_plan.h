// Decides which pairs a fleet's spare keeps warm copies for. There is no I/O here.
//
// Nothing is claimed for this. A pair feeds one spare and turns any other away, so two that choose
// alike only lose a few seconds.
//
// A spare can fill one place, and the loss of a host empties one in each pair that it served. So of
// two pairs that share a host, a spare leaves one to any other spare that could take it.
#pragma once

#include <random>

#include "protocol/fleet/overview.h"

namespace abreast::fleet {

class WarmingPlan {
 public:
  struct Sight {
    Copies copies;                    // those that are running
    std::optional<Listing> machines;  // if wants_machines(), and etcd answered
    std::set<std::string> services;   // that this machine has files for; only with `machines`
    uint64_t free_bytes = 0;
    uint64_t total_bytes = 0;
  };

  // `address` is this machine's, as in its Presence. The copies together may take `most_bytes`.
  // `seed` is a random number.
  WarmingPlan(std::string host, std::string address, uint64_t most_bytes, uint64_t seed)
      : host_(std::move(host)),
        address_(std::move(address)),
        most_bytes_(most_bytes),
        lots_(seed) {}

  bool wants_machines(Time now) const { return now >= next_choice_; }
  // Gives the services to have copies of: at most one more than are running.
  std::set<std::string> step(Time now, const Sight& sight);
  // That copy has become the machine's replica, or has made way for it.
  void forget(const std::string& service) { copies_.erase(service); }
  // The machine has taken a place, and has ended its copies.
  void clear() {
    copies_.clear();
    room_bytes_ = 0;
  }
  uint64_t room_bytes() const { return room_bytes_; }  // for one more copy

 private:
  struct Copy {
    uint64_t bytes = 0;  // as the pair's size was when it was chosen
    Time fed_at;
    bool has_its_memory = false;
  };

  // To leave a pair to a spare that then fails chills that pair, so each wait is longer.
  struct Try {
    Duration pause{};
    Time next_at{};
  };
  struct Pair {
    Presence primary;
    std::set<std::string> hosts;
  };
  struct Fleet {
    bool share_host(const std::string& service, const std::string& other) const;
    bool has_fed_spare(const std::string& service) const;
    bool could_take(const Presence& spare, const std::string& service) const;

    std::map<std::string, Pair> pairs;       // those that are protected, by service
    std::map<std::string, Presence> spares;  // those that were seen to write, by name
  };

  void review(Time now, const Sight& sight);
  void measure_room(const Sight& sight);
  Fleet survey(const Listing& machines);
  void choose(Time now, const Sight& sight, const Fleet& fleet);
  bool leaves_to_another(Time now, const std::string& service, const Fleet& fleet);

  const std::string host_;
  const std::string address_;
  const uint64_t most_bytes_;
  std::mt19937_64 lots_;
  std::map<std::string, Copy> copies_;
  std::map<std::string, Time> shunned_until_;
  Listing last_machines_;
  std::map<std::pair<std::string, std::string>, Try> left_to_;  // by service and spare
  uint64_t room_bytes_ = 0;
  Time next_choice_{};
  Time next_eviction_{};
  Time next_move_{};
};

}  // namespace abreast::fleet
