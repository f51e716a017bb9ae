// Whether the backup hears the clients, and so could replay what a failed primary takes with it.
// Only the length of a stall depends on that, and no promise does.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/flow/tuning.h"

namespace abreast::replica {

enum class Hearing : uint8_t {
  kNotAsked,  // service.both_hear is off, or there is no backup
  kAll,
  kPart,  // the backup hears the shared MAC address, but the primary gets more than comes there
  kBackupDeaf,
  kPrimaryDeaf,  // so it has the clients send to its own address
  kNoRoom,       // likewise
};

// What to tell an operator. Null if nothing is wrong.
inline const char* advice_on(Hearing hearing) {
  switch (hearing) {
    case Hearing::kPart:
      return "The backup hears only part of what clients send, so a failover may stall them for "
             "longer. Check that their routers believe gratuitous ARP, and that the network does "
             "not limit flooding.";
    case Hearing::kBackupDeaf:
      return "The backup does not hear the clients, so a failover would stall them for longer. "
             "Check that it has service.both_hear, that the gateway answers, and that the switch "
             "floods unknown unicast to it, or that `abreast overlay --machine` names it.";
    case Hearing::kPrimaryDeaf:
      return "The backup does not hear the clients, because frames for the shared MAC address "
             "miss the primary. Check that the switch floods unknown unicast to the primary, or "
             "that `abreast overlay --machine` names it.";
    case Hearing::kNoRoom:
      return "The backup does not hear the clients for now, because the network has lately been "
             "full, or has lost flooded frames. If that keeps happening, lift any limit on "
             "flooding, or turn off service.both_hear.";
    default:
      return nullptr;
  }
}

// Compares how much of the clients' streams the backup has heard with how much the primary has
// sent it. It counts bytes, since two network cards may merge the same segments differently.
class HearingCheck {
 public:
  void on_heard(uint32_t length) { heard_ += length; }
  void on_streamed(uint32_t length) { streamed_ += length; }

  void advance(Time now) {
    if (now < period_began_at_ + tuning::kHearingPeriod) return;
    bool missed =
        static_cast<double>(heard_) < tuning::kHearsAllAt * static_cast<double>(streamed_);
    bad_periods_ = missed ? std::min(bad_periods_ + 1, tuning::kBadHearingPeriods) : 0;
    heard_ = streamed_ = 0;
    period_began_at_ = now;
  }

  bool misses_some() const { return bad_periods_ >= tuning::kBadHearingPeriods; }

 private:
  Time period_began_at_ = Time::min();
  uint64_t heard_ = 0;
  uint64_t streamed_ = 0;
  int bad_periods_ = 0;  // in a row
};

}  // namespace abreast::replica
