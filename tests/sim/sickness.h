// In place of other faults, makes one machine of a protected pair sick. Then it may die, which must
// not cost the state: the director holds these runs to what it does any with single faults.
#pragma once

#include "protocol/membership/record.h"
#include "sim/world.h"

namespace abreast::sim {

class Sickness {
 public:
  explicit Sickness(World& world)
      : world_(world), phase_(world.scenario.ailment ? Phase::kBefore : Phase::kOver) {}

  // Call it every few milliseconds.
  void advance();
  bool over() const { return phase_ == Phase::kOver; }

 private:
  enum class Phase { kBefore, kSick, kDead, kOver };

  template <typename T>
  T choose(const std::string& name, T drawn) {
    return world_.script.choose("sickness." + name, drawn);
  }
  void check_failing_twin();
  void check_verdict();
  void begin();
  void afflict(int change);
  void hold_up_arbiter(const Host& host);
  void stutter(Duration stopped, Duration running);
  void end();

  World& world_;
  Phase phase_;
  Time until_ = kNever;  // the phase's end
  Host* victim_ = nullptr;
  bool must_stay_primary_ = false;
  bool must_not_prevail_ = false;
  bool passes_arp_ = false;                     // though its card has failed
  bool reaches_keeper_ = false;                 // likewise, so that it could get a vote
  std::optional<replica::Member> kept_backup_;  // if the sickness must not cost it its place
};

}  // namespace abreast::sim
