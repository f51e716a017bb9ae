// One connection's part of the protocol, which is lwIP's. Nothing outside the lwip*.cc files knows
// how it is laid out. See lwip.h for all that may send, or take a segment.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/wire/tcp_options.h"

namespace abreast::guest::tcp {

// Whether sequence number `first` comes before `second`.
inline bool precedes(uint32_t first, uint32_t second) {
  return static_cast<int32_t>(first - second) < 0;
}

inline constexpr uint16_t kMostMss = 1460;
// The unit of a round trip.
inline constexpr int64_t kTickNs = 10'000'000;

class ControlBlock {
 public:
  struct TimedSegment {
    uint32_t sequence;
    uint32_t sent_tick;
  };
  // In ticks.
  struct RoundTrip {
    int eight_means;
    int four_deviations;
  };

  ControlBlock();

  // RFC 9293's states.
  bool is_syn_sent() const;
  bool is_syn_received() const;
  bool in_handshake() const { return is_syn_sent() || is_syn_received(); }
  bool is_synchronized() const;  // the handshake is over
  bool in_time_wait() const;

  uint32_t acknowledged_end() const;  // SND.UNA
  uint32_t sent_end() const;          // SND.NXT
  uint32_t peer_window() const;
  uint32_t widest_peer_window() const;
  uint16_t mss() const;
  void set_mss(uint16_t bytes);
  int unacknowledged_segments() const;

  uint32_t received_end() const;  // RCV.NXT
  uint32_t receive_window() const;
  bool scales_window() const;
  uint32_t offered_window() const;  // which may lag behind that
  // The peer learns of it from the next segment.
  void widen_receive_window(size_t bytes);
  // Both of those, to multiples of 1 << `shift`.
  void round_windows_up(uint8_t shift);
  bool delays_ack() const;

  // Of what is kept beyond a gap.
  size_t out_of_order_segments() const;
  std::optional<uint32_t> out_of_order_end() const;
  wire::SackBlocks out_of_order_blocks() const;

  // One is chosen whenever a segment leaves and none is being timed. The rest is round_trip.h's.
  std::optional<TimedSegment> timed_segment() const;
  void stop_timing();
  RoundTrip round_trip() const;
  void set_round_trip(RoundTrip estimate);

  // For Lookahead: the first two are its steps, and need a block that is in use.
  void prefetch_oldest_segment() const;
  void prefetch_oldest_segments_bytes() const;
  void prefetch_acknowledged_end() const;

 private:
  friend struct Lwip;

  alignas(8) std::byte storage_[296];
};

}  // namespace abreast::guest::tcp
