#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/heap.h"
#include "guest/tcp/connection.h"
#include "guest/tcp/connection_block.h"

namespace abreast::guest::tcp {

// Reminds its owner to look at connections.
//
// A reminder is appended to a slot and never cancelled or moved, and taking it out writes nothing
// to the connection. So a timer that is set and then not needed, as nearly all are, dirties no page
// of any connection. In return a reminder may come early or needlessly: the owner checks the real
// deadline, and asks again.
template <int64_t kSlotNs, int64_t WheelTicks::*kPendingTick>
class TimerWheel {
 public:
  void remind_by(Connection& connection, int64_t time_ns) {
    if (time_ns == kNever) return;
    int64_t tick = std::clamp((time_ns + kSlotNs - 1) / kSlotNs, tick_ + 1, tick_ + kSlots - 1);
    int64_t& pending = connection.wheel_ticks.*kPendingTick;
    if (pending > tick_ && pending <= tick) return;
    noted(pending) = tick;
    earliest_ = std::min(earliest_, tick);
    Block*& block = slots_[tick % kSlots];
    if (block == nullptr || block->is_full()) {
      auto* added = new Block;
      added->next = std::exchange(block, added);
    }
    block->add(connection);
  }

  int64_t next_ns() const { return earliest_ == kNever ? kNever : earliest_ * kSlotNs; }

  // However far the clock has jumped, each reminder comes once.
  template <typename Look>
  void advance(Look look) {
    for (Block* block = take_due(); block != nullptr; delete std::exchange(block, block->next)) {
      std::span due = block->entries();
      for (const Connection* connection : due) connection->prefetch_timers();
      for (Connection* connection : due) {
        bool superseded = connection->wheel_ticks.*kPendingTick > tick_;
        if (connection->has_pcb && !superseded) look(*connection);
      }
    }
  }

 private:
  static constexpr int64_t kSlots = 1024;

  using Block = ConnectionBlock;

  Block* take_due() {
    int64_t horizon = tick_ + kSlots;
    tick_ = now_ns() / kSlotNs;
    Block* due = nullptr;
    Block** end = &due;
    for (; earliest_ < horizon; ++earliest_) {
      Block*& slot = slots_[earliest_ % kSlots];
      if (slot == nullptr) continue;
      if (earliest_ > tick_) return due;
      for (*end = std::exchange(slot, nullptr); *end != nullptr;) end = &(*end)->next;
    }
    earliest_ = kNever;
    return due;
  }

  std::array<Block*, kSlots> slots_{};
  int64_t tick_ = 0;  // every tick up to this one has been taken
  int64_t earliest_ = kNever;
};

}  // namespace abreast::guest::tcp
