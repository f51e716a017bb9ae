#pragma once

#include <cstdint>

#include "guest/core/buffer_pool.h"
#include "guest/core/clock.h"

namespace abreast::guest::tcp {

using ReceivePool = BufferPool<Limit::kReceiveBuffers>;

// Decides how much one connection may hold of what its client sends: the bytes that are unread and
// the window together. A window is a promise, so it is paid for when it is offered, and never taken
// back. It starts at the floor, grows while the client sends in bulk, and shrinks only by being
// used.
class ReceiveWindow {
 public:
  // More than the ten segments with which a client starts.
  static constexpr size_t kLeastBytes = 16 << 10;
  static constexpr size_t kMostBytes = UINT16_MAX;  // of the window alone

  void count_arrival(size_t bytes) {
    constexpr int64_t kPeriodNs = 1 << 28;  // about a quarter of a second
    auto period = static_cast<uint8_t>(now_ns() / kPeriodNs);
    if (period != period_) arrived_bytes_ = 0;
    period_ = period;
    arrived_bytes_ = std::min(arrived_bytes_ + bytes, kMostBytes);
  }

  // A server that is not `reading` gets more than the floor only while memory is plentiful.
  size_t capacity(size_t unread_bytes, size_t most_bytes, bool reading) const {
    // Four times the recent traffic stays ahead of a client in slow start.
    size_t wanted = std::max(size_t{arrived_bytes_} * 4, unread_bytes * 2);
    wanted = beyond(kLeastBytes, std::min({wanted, most_bytes, unread_bytes + kMostBytes}));
    if (wanted == 0) return kLeastBytes;
    size_t share = ReceivePool::share(wanted, reading ? wanted : 0);
    if (reading && share < wanted) ReceivePool::count_refusal();
    return kLeastBytes + share;
  }

 private:
  uint16_t arrived_bytes_ = 0;  // in this period
  uint8_t period_ = 0;
};

}  // namespace abreast::guest::tcp
