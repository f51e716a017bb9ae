// Clients' packets that reached the other replica around a switchover, and wait here for their
// turn.
#pragma once

#include <deque>

#include "base/bytes.h"
#include "wire/address.h"

namespace abreast::replica {

class RelayedPackets {
 public:
  struct Entry {
    wire::MacAddress next_hop;
    Buffer packet;
  };

  bool empty() const { return entries_.empty(); }

  // Drops it if too much is waiting, as a port would.
  void push(const wire::MacAddress& next_hop, Bytes packet) {
    if (entries_.size() >= kMaxPackets || bytes_ >= kMaxBytes) return;
    bytes_ += packet.size();
    entries_.push_back({next_hop, Buffer(packet.begin(), packet.end())});
  }

  Entry take() {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    bytes_ -= entry.packet.size();
    return entry;
  }

 private:
  static constexpr size_t kMaxPackets = 65536;
  static constexpr size_t kMaxBytes = 32 << 20;

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
};

}  // namespace abreast::replica
