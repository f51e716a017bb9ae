// Matches the datagrams that the primary streams to a backup with the copies that the backup hears
// itself. A copy may come late, when the backup has become the primary, and must not be taken then.
//
// Equal datagrams are only counted. So where a copy was lost, an equal datagram is lost in its
// place.
#pragma once

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <climits>

#include "base/keyed_hasher.h"
#include "base/time.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

class DatagramCopies {
 public:
  // Clients choose the tables' keys, so the hasher's key must be one that they can't guess.
  explicit DatagramCopies(KeyedHasher hasher) : newer_(0, hasher), older_(newer_) {}

  void on_streamed(const wire::Segment& datagram, Time now) { count(datagram, now, 1, INT_MIN); }
  // Says whether it is the copy of one that was streamed.
  bool on_heard(const wire::Segment& datagram, Time now, bool may_be_streamed_yet) {
    return count(datagram, now, -1, may_be_streamed_yet ? INT_MIN : 0) > 0;
  }

 private:
  // How many more were streamed than heard. Two datagrams with one hash only count as equal.
  using Balances = boost::unordered_flat_map<uint64_t, int, KeyedHasher>;

  static constexpr Duration kAwaitedFor = 5s;
  static constexpr size_t kMaxUnmatched = 1 << 19;

  // Returns the balance from before.
  int count(const wire::Segment& datagram, Time now, int change, int least) {
    if (now >= aged_at_ + kAwaitedFor || newer_.size() == kMaxUnmatched) {
      if (now >= aged_at_ + 2 * kAwaitedFor) newer_.clear();
      older_.clear();
      older_.swap(newer_);
      aged_at_ = now;
    }
    uint64_t key =
        wire::Tuple{datagram.source, datagram.source_port, datagram.destination_port}.packed();
    boost::hash_range(key, datagram.payload.data(),
                      datagram.payload.data() + datagram.payload.size());
    int balance = 0;
    for (Balances* each : {&older_, &newer_}) {
      if (const auto found = each->find(key); found != each->end()) balance = found->second;
      each->erase(key);
    }
    if (const int next = std::max(balance + change, least); next != 0) newer_[key] = next;
    return balance;
  }

  Balances newer_;
  Balances older_;
  Time aged_at_{};
};

}  // namespace abreast::replica
