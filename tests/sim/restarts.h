// An operator who now and then orders `abreast restart`, and what must hold of that. The server's
// books stand for its files, so P2's judgement shows that a new server has all that was answered.
#pragma once

#include "protocol/membership/record.h"
#include "sim/world.h"

namespace abreast::sim {

class Restarts {
 public:
  explicit Restarts(World& world) : world_(world) {}

  // Call it every few milliseconds.
  void advance();
  // The record has yet to count the last order.
  bool is_ordered() const;
  // Gives the number of a server that `host` starts on the last one's files.
  uint64_t start_server(const Host& host);
  // A frame leaves, from a replica of the latest record.
  void on_heard(const Host& sender);
  void check_each_was_obeyed() const;

 private:
  World& world_;
  std::optional<replica::RestartOrder> order_;
  Time next_order_at_{};
  std::array<Time, kMaxMachines> next_read_at_{};
  uint64_t orders_ = 0;
  uint64_t started_ = 0;
  uint64_t served_ = 0;  // of those
  uint64_t serving_ = 0;
};

}  // namespace abreast::sim
