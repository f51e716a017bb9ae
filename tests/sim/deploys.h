// An operator who deploys again and again, with builds of which many are faulty.
#pragma once

#include "protocol/deploy/deploy.h"
#include "sim/signals.h"
#include "sim/world.h"

namespace abreast::sim {

// What a deploy meets with. All but the first do all the harm that they can before they fail.
enum class Fate { kSound, kOldNeverEnds, kOldStoresNothing, kNewExits, kNewHangs };
inline Fate fate_of(const replica::Release& release) { return static_cast<Fate>(release.cores); }

class Deploys {
 public:
  explicit Deploys(World& world) : world_(world), signals_(world) {}

  // Call it every few milliseconds. A fault may be waiting for a step of a deploy.
  void advance(bool is_awaited);
  // A primary has told its operator that this release is accepted.
  void on_accepted(const replica::Release& release);
  // No rollback crosses that point.
  void check_serves(const Host& host) const;

 private:
  World& world_;
  Signals signals_;
  Time next_at_{};
  int asked_ = 0;  // each release's command is its number
  int accepted_ = 0;
};

}  // namespace abreast::sim
