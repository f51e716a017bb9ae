// For each client machine, when the latest segment that it has acknowledged was sent.
//
// It tells a lost segment from a late one as RACK (RFC 8985) does, but across connections, since
// most carry one answer at a time. If something sent later to the same address has been
// acknowledged, a segment is lost. If not, the path to that client may only be slow, which nothing
// else on this machine can see.
//
// It also tells an outage of that path from a queue on it, since a full line goes on delivering.
#pragma once

#include <algorithm>
#include <array>

#include "guest/core/clock.h"
#include "protocol/wire/address.h"

namespace abreast::guest::tcp {

class DeliveryClock {
 public:
  // Call it for each ACK of something new.
  void on_progress(wire::Ipv4Address client) {
    Path& path = paths_[place_of(client)];
    if (now_ns() > path.progressed_ns + kShortestOutageNs) path.came_back_ns = now_ns();
    path.progressed_ns = now_ns();
  }
  void on_acknowledged(wire::Ipv4Address client, int64_t sent_ns) {
    int64_t& latest_ns = paths_[place_of(client)].latest_sent_ns;
    latest_ns = std::max(latest_ns, sent_ns);
  }
  bool has_reached(wire::Ipv4Address client, int64_t sent_ns) const {
    return paths_[place_of(client)].latest_sent_ns >= sent_ns;
  }
  // Whether it has acknowledged something since then, after a long time in which it didn't.
  bool has_come_back(wire::Ipv4Address client, int64_t since_ns) const {
    return paths_[place_of(client)].came_back_ns >= since_ns;
  }

 private:
  struct Path {
    int64_t latest_sent_ns = 0;
    int64_t progressed_ns = 0;
    int64_t came_back_ns = 0;
  };

  static constexpr int64_t kShortestOutageNs = 2 * kSecond;
  // Addresses that share a place can make each other's repeats come early, or hide an outage.
  static constexpr int kPlaceBits = 10;
  static size_t place_of(wire::Ipv4Address client) {
    return client.value * 0x9e37'79b1U >> (32 - kPlaceBits);
  }

  std::array<Path, 1 << kPlaceBits> paths_{};
};

}  // namespace abreast::guest::tcp
