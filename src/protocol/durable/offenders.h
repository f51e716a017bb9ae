// The clients that CrashTrial has convicted. One that keeps crashing the server is barred.
//
// Partners tell each other all that they know, so a count and a bar follow the service.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "protocol/environment/clocks.h"
#include "protocol/link/messages.h"

namespace abreast::replica {

class Offenders {
 public:
  // `clocks` must outlive it.
  explicit Offenders(const Clocks& clocks) : clocks_(clocks) {}

  // False if it is known: a switchover or a power cut may have come before its sentence, too.
  bool add(const Conviction& conviction);
  std::vector<Conviction> convictions() const;
  uint64_t added() const { return added_; }

  // Its new connections are ignored for this much longer.
  Duration bar_of(wire::Ipv4Address client) const;
  bool bars(wire::Ipv4Address client) const { return bar_of(client) > Duration{}; }
  // So many have lately been reset that the fault may be the state's. Only an operator can tell.
  bool keep_coming() const;

 private:
  // By their times. Never empty.
  using Crashes = std::multimap<Time, Conviction, std::greater<>>;

  const Clocks& clocks_;
  std::map<uint32_t, Crashes> by_address_;
  uint64_t added_ = 0;
};

}  // namespace abreast::replica
