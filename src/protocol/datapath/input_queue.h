// Clients' packets that wait here for their turn, ahead of those at the port. They reached the
// other replica around a switchover, come from the ReplayLog, or are part of a backlog.
//
// A backlog merges here. A segment joins the one that its connection has waiting, and a repeat of
// that adds nothing. So the queue has about one packet for each connection however long it lasts,
// connections take turns, and the longer they wait the less each request costs.
//
// But a busy connection gets only a window through in each turn, and the rest of its backlog waits
// unseen at its client. So those that have the most waiting share the guest evenly with those that
// have waited longest.
#pragma once

#include <algorithm>
#include <deque>
#include <set>
#include <utility>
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
    uint32_t merged = 0;  // see wire::Packet
  };

  bool empty() const { return entries_.empty(); }
  bool has_room() const {
    return entries_.size() < kMaxPackets &&
           std::max(bytes_, (entries_.size() + merged_) * kLeastBytesPerSegment) < most_bytes_;
  }
  // One that has been taken out of turn is still among them, with no packet.
  const std::deque<Entry>& entries() const { return entries_; }
  void make_room_for(size_t connections) {
    most_bytes_ = std::clamp(connections * kBytesPerConnection, kLeastBytes, kMaxBytes);
  }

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
  // Of an entry among those of its connection.
  struct Place {
    uint64_t previous = 0;
    uint32_t full_before = 0;
  };

  bool is_waiting(uint64_t number) const;
  void hasten_busiest();
  Entry take(uint64_t number);
  bool append_entry(const wire::MacAddress& next_hop, Bytes packet, Time arrived_at);
  bool extend(Entry& entry, const wire::Segment& last, const wire::Segment& next);

  // With the port's, enough for all that the main load's clients send in a minute's outage.
  static constexpr size_t kMaxPackets = 1 << 19;
  static constexpr size_t kLeastBytes = 48 << 20;
  // Each may draw an answer, however small it is, and though it has merged.
  static constexpr size_t kLeastBytesPerSegment = 192;
  // A client whose packet is dropped backs off for several times its wait. So each may have about
  // as much waiting as it sends before its first ACK.
  static constexpr size_t kBytesPerConnection = 8 << 10;
  static constexpr size_t kMaxBytes = 256 << 20;
  // A short backlog keeps its order.
  static constexpr size_t kFirstBytesInTurn = 64 << 10;

  std::deque<Entry> entries_;  // the first is always waiting
  std::deque<Place> places_;
  size_t bytes_ = 0;
  size_t merged_ = 0;
  size_t most_bytes_ = kLeastBytes;
  std::set<std::pair<uint32_t, uint64_t>> busy_;  // `full_before`, and that entry's number
  std::vector<uint64_t> hastened_;                // the next is last
  size_t owed_bytes_ = kFirstBytesInTurn;         // to those that have waited longest
  // Entries are numbered from 1.
  uint64_t taken_ = 0;
  uint64_t sealed_ = 0;           // nothing may overtake this one, whose connection isn't known
  std::vector<uint64_t> latest_;  // by a hash of the connection. A collision only loses a merge
  Time parted_at_{};
  Buffer payload_;
};

}  // namespace abreast::replica
