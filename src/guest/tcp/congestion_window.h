#pragma once

#include <algorithm>
#include <utility>

#include "guest/state_records.h"
#include "guest/tcp/kept_segment.h"
#include "guest/tcp/socket.h"

namespace abreast::guest::tcp {

// Reno (RFC 5681), counting bytes (RFC 3465). A Download grows and shrinks by shares instead, as
// Scalable TCP does, since one segment for each round trip would take minutes to fill a long path.
class CongestionWindow {
 public:
  static constexpr uint32_t kInitialSegments = 10;

  uint32_t bytes() const { return bytes_; }
  void raise_to(uint32_t bytes) { bytes_ = std::max(bytes_, bytes); }

  // After a timeout one ACK may cover much that had arrived long before, so it counts for less.
  void on_progress(uint32_t acknowledged_bytes, uint32_t mss, bool follows_timeout) {
    duplicates_ = 0;
    if (std::exchange(is_inflated_, false)) restart_at(threshold_);
    if (bytes_ < threshold_)
      return grow(std::min(acknowledged_bytes, follows_timeout ? mss : 2 * mss));
    credit_ += acknowledged_bytes;
    if (credit_ < bytes_) return;
    credit_ -= bytes_;
    grow(mss);
  }

  // Says whether a fast retransmission is due.
  bool on_duplicate_ack(uint32_t mss) {
    if (duplicates_ < kDuplicatesOfLoss) {
      ++duplicates_;
    } else {
      grow(mss);
    }
    return duplicates_ == kDuplicatesOfLoss && !is_inflated_;
  }
  // For an ACK that is neither of those.
  void forget_duplicates() { duplicates_ = 0; }

  void on_fast_retransmission(uint32_t peer_window, uint32_t mss) {
    halve_threshold(std::min(bytes_, peer_window), mss);
    bytes_ = threshold_ + kDuplicatesOfLoss * mss;
    is_inflated_ = true;
  }

  // These three are for a Download.
  void prolong_slow_start(uint32_t bytes) {
    if (threshold_ == kSendBufferBytes) threshold_ = bytes;
  }
  // It grows no further than twice what there is to send.
  void on_arrival(uint32_t arrived_bytes, uint32_t outstanding_bytes, uint32_t mss) {
    if (bytes_ / 2 >= outstanding_bytes) return;
    if (bytes_ < threshold_) return grow(std::min(arrived_bytes, threshold_ - bytes_));
    const uint32_t price = std::min(bytes_, kArrivalsPerGrowth * mss);
    credit_ += arrived_bytes;
    grow(credit_ / price * mss);
    credit_ %= price;
  }
  void on_congestion(uint32_t flight_bytes, uint32_t mss) {
    threshold_ = std::max(std::min(bytes_, flight_bytes) / 10 * 7, 2 * mss);
    restart_at(threshold_);
  }

  void halve_threshold(uint32_t flight_bytes, uint32_t mss) {
    threshold_ = std::max(flight_bytes / 2, 2 * mss);
  }
  void restart_at(uint32_t bytes) {
    bytes_ = bytes;
    credit_ = 0;
  }
  void leave_recovery() {
    duplicates_ = 0;
    is_inflated_ = false;
  }

  void describe(state::Connection& form) const {
    form.congestion_window = is_inflated_ ? threshold_ : bytes_;
    form.slow_start_threshold = threshold_;
  }
  void restore(const state::Connection& form) {
    bytes_ = form.congestion_window;
    threshold_ = form.slow_start_threshold;
  }

 private:
  static constexpr uint8_t kDuplicatesOfLoss = 3;
  static constexpr uint32_t kArrivalsPerGrowth = 16;
  static constexpr uint32_t kMostBytes = 1 << 30;  // TCP's widest window

  void grow(uint32_t bytes) { bytes_ = std::min(bytes_ + bytes, kMostBytes); }

  uint32_t bytes_ = 0;  // until the handshake is over
  uint32_t threshold_ = kSendBufferBytes;
  uint32_t credit_ = 0;  // acknowledged since the window last grew, beyond the threshold
  uint8_t duplicates_ = 0;
  bool is_inflated_ = false;  // by duplicates, since a fast retransmission
};

}  // namespace abreast::guest::tcp
