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
  // Of the window alone, until the client has proved to upload.
  static constexpr size_t kMostBytes = UINT16_MAX;
  // For new connections. One that an earlier runtime has opened keeps that one's.
  static constexpr uint8_t kShift = 6;
  // An ACK waits for the disks, so even a near upload moves only one window for each sync.
  static constexpr size_t kNearUploadBytes = 8 * kMostBytes;
  static constexpr size_t kMostScaledBytes = kMostBytes << kShift;

  // A leaky bucket. No round trip or pause drains over half of an unscaled window from it, or a
  // client whose ACKs are slow to come could never prove that it needs more.
  void count_arrival(size_t bytes, int64_t round_trip_ns) {
    constexpr int64_t kPeriodNs = 1 << 28;  // about a quarter of a second
    constexpr uint8_t kLongestPause = 32;   // in periods
    const auto period = static_cast<uint8_t>(now_ns() / kPeriodNs);
    const auto passed = static_cast<uint8_t>(period - period_);
    const int64_t periods_to_drain = std::max<int64_t>({2, passed, round_trip_ns / kPeriodNs});
    const size_t leaked = passed * (2 * kLeastBytes) / periods_to_drain;
    arrived_bytes_ = passed <= kLongestPause ? beyond(leaked, arrived_bytes_) : 0;
    period_ = period;
    arrived_bytes_ = std::min(arrived_bytes_ + bytes, 2 * kMostScaledBytes);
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

  // What a scaled window adds to that. Only plentiful memory is lent for it.
  size_t capacity_for_upload(int64_t round_trip_ns) const {
    if (upload_bytes() == 0) return 0;
    const size_t wanted = std::min(
        {2 * upload_bytes(), most_on_path(round_trip_ns), kMostScaledBytes - 2 * kMostBytes});
    return std::max(ReceivePool::share(std::min(upload_bytes(), kNearUploadBytes - kMostBytes), 0),
                    ReceivePool::share_for_long_path(wanted));
  }

  // A scaled window is rounded up whenever `bytes` have arrived, or its edge would go back. Tiny
  // segments would then never shut it, so they get that only up to a limit.
  static bool may_round_up(size_t bytes, size_t unread_bytes) {
    return bytes >= 8U << kShift ||
           unread_bytes < kLeastBytes + ReceivePool::share(2 * kNearUploadBytes, 0);
  }

 private:
  // With a higher threshold the window stands still for some round trips, and BBR takes that for
  // the path's limit.
  size_t upload_bytes() const { return beyond(kMostBytes, arrived_bytes_); }

  uint32_t arrived_bytes_ : 24 = 0;  // the bucket's level
  uint32_t period_ : 8 = 0;
};

}  // namespace abreast::guest::tcp
