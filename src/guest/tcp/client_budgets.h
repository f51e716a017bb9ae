// For each client's address, a budget for the repeats that its own segments draw: a token bucket.
//
// A few small packets can ask for a whole window again and again, and all clients share the network
// and the link. A client that really loses packets goes on to acknowledge them, and so earns back
// what it has spent.
#pragma once

#include <algorithm>
#include <array>

#include "guest/core/clock.h"
#include "guest/core/entropy.h"
#include "protocol/wire/address.h"

namespace abreast::guest::tcp {

class ClientBudgets {
 public:
  static constexpr int kRepeatsEarned = 2;  // by a segment's ACK, as many as slow start sends

  // No more than a whole budget is ever asked for.
  bool can_afford(wire::Ipv4Address client, int64_t segments) const {
    return std::max(full_at_ns_[place_of(client)], now_ns()) +
               std::min(segments, kBurst) * kNsPerRepeat <=
           now_ns() + kBurst * kNsPerRepeat;
  }
  void spend(wire::Ipv4Address client, int64_t segments) {
    int64_t& full_at_ns = full_at_ns_[place_of(client)];
    full_at_ns = std::max(full_at_ns, now_ns()) + segments * kNsPerRepeat;
    all_full_at_ns_ = std::max(all_full_at_ns_, full_at_ns);
  }
  void on_acknowledged(wire::Ipv4Address client, int64_t bytes, int64_t mss) {
    if (all_full_at_ns_ <= now_ns()) [[likely]] {
      return;
    }
    int64_t& full_at_ns = full_at_ns_[place_of(client)];
    if (full_at_ns > now_ns()) full_at_ns -= kRepeatsEarned * bytes * kNsPerRepeat / mss;
  }

 private:
  static constexpr int64_t kNsPerRepeat = kSecond / 1000;
  static constexpr int64_t kBurst = 500;
  static constexpr size_t kPlaces = 1024;

  // Keyed, so that no client can choose whose budget it shares.
  static size_t place_of(wire::Ipv4Address client) {
    return keyed_hash(HashUse::kConnectionTable, client.value) % kPlaces;
  }

  std::array<int64_t, kPlaces> full_at_ns_{};
  int64_t all_full_at_ns_ = 0;
};

}  // namespace abreast::guest::tcp
