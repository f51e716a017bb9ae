// What a connection needs to fill a long path. It gets this once it has much to send to a client
// that has SACK, so the others pay nothing for it. See journal/bulk-transfers-on-long-paths.md.
#pragma once

#include <algorithm>
#include <utility>

#include "guest/core/buffer_pool.h"
#include "guest/core/clock.h"
#include "guest/tcp/scoreboard.h"

namespace abreast::guest::tcp {

// How large a send buffer the path can use. The server can see that, so it follows only from what
// twins agree on: when bytes were written, and when they were acknowledged.
class SendBufferGauge {
 public:
  // Call it before `written_end` moves.
  void on_write(uint32_t acknowledged_end, uint32_t written_end) {
    if (written_ns_ != kNever) return;
    written_ns_ = now_ns();
    timed_byte_ = written_end;
    acknowledged_then_ = acknowledged_end;
  }
  void on_ack(uint32_t acknowledgement) {
    if (written_ns_ == kNever || !precedes(timed_byte_, acknowledgement)) return;
    const int64_t took_ns = std::max<int64_t>(now_ns() - written_ns_, 1);
    written_ns_ = kNever;
    quickest_ns_ = std::min({quickest_ns_, took_ns, kSecond});
    const size_t path_bytes = (acknowledgement - acknowledged_then_) * quickest_ns_ / took_ns;
    wanted_bytes_ = std::max(wanted_bytes_ - wanted_bytes_ / 16, kRoundTripsHeld * path_bytes);
  }
  size_t wanted_bytes() const { return std::min(wanted_bytes_, most_bytes()); }
  size_t most_bytes() const { return quickest_ns_ == kNever ? 0 : most_on_path(quickest_ns_); }

 private:
  // A byte whose repeat is lost too stays for three, and the rate must have room to double.
  static constexpr size_t kRoundTripsHeld = 6;

  int64_t written_ns_ = kNever;
  int64_t quickest_ns_ = kNever;
  uint32_t timed_byte_ = 0;
  uint32_t acknowledged_then_ = 0;
  size_t wanted_bytes_ = 0;
};

// Tells the losses of a full path from those of a noisy one, much as TCP Veno does. A full path has
// a queue, which makes every round trip longer, or else it loses a large share.
class LossJudge {
 public:
  // One segment at a time is timed until the frontier passes it. Its ACK may wait for a hole.
  void on_first_sent(uint32_t sequence) {
    if (sent_ns_ != kNever) return;
    sent_ns_ = now_ns();
    timed_sequence_ = sequence;
  }
  void on_frontier(uint32_t frontier) {
    if (sent_ns_ == kNever || !precedes(timed_sequence_, frontier)) return;
    const int64_t took_ns = now_ns() - std::exchange(sent_ns_, kNever);
    shortest_ns_ = std::min(shortest_ns_, took_ns);
    // One long round trip may be the pair's own pause.
    has_queue_ = std::min(took_ns, latest_ns_) > 2 * shortest_ns_ + kJitterNs;
    latest_ns_ = took_ns;
  }
  void on_arrival(uint32_t bytes) {
    arrived_bytes_ += bytes;
    for (; arrived_bytes_ > kRememberedBytes; arrived_bytes_ /= 2) lost_bytes_ /= 2;
  }
  // Says whether the loss shows congestion.
  bool on_loss(uint32_t bytes) {
    lost_bytes_ += bytes;
    return has_queue_ || lost_bytes_ > kChanceBytes + arrived_bytes_ / kArrivalsPerLoss;
  }

 private:
  static constexpr int64_t kJitterNs = 10 * kMillisecond;  // output waits for the disks
  static constexpr uint64_t kRememberedBytes = 2 << 20;
  static constexpr uint64_t kChanceBytes = 6 * uint64_t{kMostMss};  // a packet may be two
  static constexpr uint64_t kArrivalsPerLoss = 16;

  int64_t sent_ns_ = kNever;
  uint32_t timed_sequence_ = 0;
  int64_t shortest_ns_ = kNever;
  int64_t latest_ns_ = 0;
  uint64_t arrived_bytes_ = 0;
  uint64_t lost_bytes_ = 0;
  bool has_queue_ = false;
};

struct Download : heap::Allocated {
  static constexpr size_t kLeastBytes = 64 << 10;  // outstanding, for a connection to get one
  static constexpr size_t kMostBytes = 4 << 20;    // in flight, and of a buffer that grows

  SendBufferGauge buffer;
  Scoreboard scoreboard;
  LossJudge losses;
};

}  // namespace abreast::guest::tcp
