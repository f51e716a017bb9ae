// Clients' packets that wait here for their turn, ahead of those at the port. They reached the
// other replica around a switchover, come from the ReplayLog, or are part of a backlog.
//
// A backlog merges here. A segment joins the one that its connection has waiting, and a repeat of
// that adds nothing. So the queue has about one packet for each connection however long it lasts,
// connections take turns, and the longer they wait the less each request costs.
#pragma once

#include <deque>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

class InputQueue {
 public:
  struct Entry {
    wire::MacAddress next_hop;
    Buffer packet;
    Time arrived_at;
  };

  bool empty() const { return entries_.empty(); }
  bool has_room() const { return entries_.size() < kMaxPackets && bytes_ < kMaxBytes; }
  const std::deque<Entry>& entries() const { return entries_; }

  // Drops it if too much is waiting, as a port would, and then returns false.
  bool push(const wire::MacAddress& next_hop, Bytes packet, Time arrived_at);
  // The same, unless it can become part of its connection's last entry.
  void merge(const wire::MacAddress& next_hop, const wire::Packet& packet, Time arrived_at);
  Entry take();
  // What arrives from then on joins nothing older. So it is known to be newer, as RtoRecovery
  // needs, and overtakes nothing that waited for a takeover.
  void part_at(Time time) {
    if (time <= parted_at_) return;
    parted_at_ = time;
    sealed_ = taken_ + entries_.size();
  }

 private:
  bool append_entry(const wire::MacAddress& next_hop, Bytes packet, Time arrived_at);
  bool extend(Entry& entry, const wire::Segment& last, const wire::Segment& next);

  // With the port's, enough for all that the main load's clients send in a minute's outage.
  static constexpr size_t kMaxPackets = 1 << 18;
  static constexpr size_t kMaxBytes = 48 << 20;

  std::deque<Entry> entries_;
  size_t bytes_ = 0;
  // Entries are numbered from 1.
  uint64_t taken_ = 0;
  uint64_t sealed_ = 0;           // nothing may overtake this one, whose connection isn't known
  std::vector<uint64_t> latest_;  // by a hash of the connection. A collision only loses a merge
  Time parted_at_{};
  Buffer payload_;
};

}  // namespace abreast::replica
