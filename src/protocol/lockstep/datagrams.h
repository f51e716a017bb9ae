// The UDP datagrams that the guests send. One leaves when both replicas have made the same one, or
// a checkpoint covers it, and they leave in the primary's order. The backup's order doesn't count,
// since threads that share a socket race.
//
// Nothing tells a receiver that a datagram is a repeat, so each is released at most once: what a
// replica can't be sure of is dropped. journal/udp-leaves-at-most-once.md has the reasons.
#pragma once

#include <deque>

#include "protocol/lockstep/connection.h"

namespace abreast::lockstep {

class Datagrams {
 public:
  // For each side. Any more are dropped, as by a full queue in the network.
  static constexpr size_t kMostHeldBytes = 32 << 20;

  void take(Side side, uint64_t batch, const wire::Tuple& tuple, Bytes payload);
  bool empty() const { return queues_[kPrimary].empty() && queues_[kBackup].empty(); }
  // Both sides have consumed `batch`, so what they haven't matched up to there, they never will.
  // Gives where the twins have come to differ, once until follow_primary().
  std::optional<wire::Tuple> expire(uint64_t batch);
  void follow_primary();

  bool has_output() const { return agreed_ > 0; }
  // Only if it has_output().
  void release_one(Outlet& outlet);
  // Some of the primary's wait for their twins.
  bool holding() const { return agreed_ < queues_[kPrimary].size(); }
  bool differ() const { return differ_; }

 private:
  // A twin that is further out of order than this costs a checkpoint.
  static constexpr size_t kFurthestSearch = 256;

  struct Datagram {
    uint64_t batch = 0;
    wire::Tuple tuple;
    Buffer payload;
    bool has_twin = false;
  };

  // Pairs it with one of that side's, if there is one.
  bool match(Side side, const wire::Tuple& tuple, Bytes payload);
  void pop(Side side);

  std::array<std::deque<Datagram>, 2> queues_;
  std::array<size_t, 2> held_bytes_{};
  size_t agreed_ = 0;  // so many at the front of the primary's queue may leave
  bool differ_ = false;
};

}  // namespace abreast::lockstep
