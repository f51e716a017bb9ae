// RSTs that answer packets for no connection. They belong to no stream, but they are output all the
// same: one leaves only if both replicas sent it for the same batch. One that is dropped is asked
// for again by the client's next retransmission, so none is worth a checkpoint.
#pragma once

#include <deque>

#include "protocol/lockstep/connection.h"
#include "protocol/lockstep/fair_queue.h"

namespace abreast::lockstep {

class StrayResets {
 public:
  void take(Side side, uint64_t batch, const Report& report);
  // `side` has consumed `batch`, so what it hasn't matched up to there, it never will.
  void expire(Side side, uint64_t batch);
  void follow_primary();
  // Of a connection whose end was agreed. It needs no twin, and it waits for no room, since its
  // client may be idle and never ask again. Whoever repeats many paces them.
  void repeat(const Report& report);
  void release_repeats(Outlet& outlet);
  // One of the others. Only if it has_output().
  void release_one(Outlet& outlet);
  bool has_output() const { return !agreed_.empty(); }
  bool holding() const { return !waiting_[kPrimary].empty(); }

 private:
  static constexpr size_t kMostWaiting = 4096;

  struct Waiting {
    uint64_t batch = 0;
    Report report;
  };

  void agree(const Report& report);

  std::array<std::deque<Waiting>, 2> waiting_;
  std::vector<Report> repeats_;
  FairQueue<Report> agreed_;
};

}  // namespace abreast::lockstep
