// P8, by trial: while only one machine is faulty, that may be destroyed at any moment, and in some
// runs this class destroys it. Holders checks the same at each release.
#pragma once

#include "sim/world.h"

namespace abreast::sim {

class PairRule {
 public:
  explicit PairRule(World& world) : world_(world) {}

  // Call it every few milliseconds.
  void advance();
  void on_step(Step step);
  // A fault begins, and all earlier ones are over. Null if it isn't one machine's.
  void on_fault(Host* machine);

  // The pair is protected, and has had time to learn that its spare is warm.
  bool spare_is_warm() const;
  bool spare_is_warm_since(Time then) const { return warm_since_ <= then; }
  // The next fault is to wait for that. A network that seems full stops the feed, perhaps for good.
  bool awaits_spare() const;
  // No machine is about to be destroyed, or still down for that.
  bool is_idle() const { return !doom_ && !is_down_; }
  bool has_destroyed() const { return has_destroyed_; }

 private:
  struct Doom {
    std::optional<Step> step;
    Time at;  // if the step doesn't come before
    Duration down_for;
    bool closes_links;  // its process goes first
  };

  Doom choose_doom();
  void destroy(const std::string& moment);

  World& world_;
  bool was_protected_ = false;  // at the last advance(): a node can't be asked in mid-step
  Time warm_since_ = kNever;
  Host* faulty_ = nullptr;  // if it is the only one
  int faults_ = 0;
  std::optional<Doom> doom_;
  bool is_down_ = false;
  bool has_destroyed_ = false;
};

}  // namespace abreast::sim
