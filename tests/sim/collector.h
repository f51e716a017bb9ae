// Judges the UDP datagrams that leave. With each advice to the issuer, the guest sends a copy in a
// datagram, as a server does to StatsD.
#pragma once

#include <map>
#include <set>

#include "protocol/wire/ethernet.h"
#include "sim/guest.h"

namespace abreast::sim {

inline constexpr uint16_t kCollectorPort = 8125;

class Collector {
 public:
  explicit Collector(World& world) : world_(world) {}

  void on_made(const Host& host, const Advice& advice);
  // Says whether it was a datagram. Each is answered by a numbered one, which no guest may get
  // twice.
  bool on_frame(const Host& sender, const wire::Frame& frame);
  // Call it once nothing is held.
  void check_none_is_missing();

 private:
  World& world_;
  std::map<uint16_t, Time> made_at_;  // by the primary, for each request
  std::set<uint16_t> seen_;
  uint16_t answers_ = 0;
  // Since when the same machine has released them, and so has known the way.
  Time flowing_since_ = kNever;
};

}  // namespace abreast::sim
