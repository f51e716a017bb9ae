// One connection's part of the protocol: RFC 9293's transmission control block.
#pragma once

#include <cstdint>
#include <optional>

#include "guest/tcp/congestion_window.h"
#include "guest/tcp/reassembly_queue.h"
#include "guest/tcp/retransmission_queue.h"

namespace abreast::guest::tcp {

// The unit of a round trip.
inline constexpr int64_t kTickNs = 10'000'000;

using State = state::Connection::State;

struct ControlBlock {
  struct TimedSegment {
    uint32_t sequence = 0;
    uint32_t sent_tick = 0;
  };
  // In ticks.
  struct RoundTrip {
    uint16_t eight_means = 0;
    uint16_t four_deviations = 0;
  };
  enum class OwedAck : uint8_t { kNone, kDelayed, kAtOnce };

  bool is_syn_sent() const { return state == State::kSynSent; }
  bool is_syn_received() const { return state == State::kSynReceived; }
  bool in_handshake() const { return is_syn_sent() || is_syn_received(); }
  bool is_synchronized() const { return state >= State::kEstablished; }
  bool in_time_wait() const { return state == State::kTimeWait; }
  bool has_queued_fin() const { return state > State::kEstablished && state != State::kCloseWait; }
  // What it repeats is a SYN, or a probe of a shut window.
  bool only_probes() const { return in_handshake() || peer_window == 0; }
  bool delays_ack() const { return owed_ack == OwedAck::kDelayed; }

  // For an empty segment. After a probe the next number is beyond a shut window, and the client
  // would ignore a segment there.
  uint32_t acceptable_sequence() const {
    const uint32_t window_end = acknowledged_end + peer_window;
    return precedes(window_end, sent_end) ? window_end : sent_end;
  }

  // Our window and its offer, to multiples of 1 << `shift`.
  void round_windows_up(uint8_t shift) {
    receive_window += -receive_window % (1U << shift);
    const uint32_t more_offered = -offered_window % (1U << shift);
    offered_window += more_offered;
    offered_end += more_offered;
  }

  // See round_trip.h.
  std::optional<TimedSegment> timed_segment() const {
    return is_timing ? std::optional(timed) : std::nullopt;
  }

  [[no_unique_address]] RetransmissionQueue unacknowledged;
  State state = State::kClosed;
  uint32_t acknowledged_end = 0;  // SND.UNA
  uint32_t sent_end = 0;          // SND.NXT, which a repeat doesn't move back
  uint32_t segments_end = 0;      // of all that has been cut into segments
  uint32_t peer_window = 0;
  uint32_t widest_peer_window = 0;
  uint32_t window_sequence = 0;         // SND.WL1
  uint32_t window_acknowledgement = 0;  // SND.WL2
  // How far had been sent when a loss was noticed. Once that is acknowledged, it follows SND.UNA.
  uint32_t recovery_end = 0;
  [[no_unique_address]] CongestionWindow congestion;
  uint16_t mss = 0;
  RoundTrip round_trip;
  TimedSegment timed;

  ReassemblyQueue out_of_order;
  uint32_t received_end = 0;  // RCV.NXT
  uint32_t offered_end = 0;   // the edge of the window, as the peer last heard it
  uint32_t receive_window = 0;
  uint32_t offered_window = 0;  // which lags behind that until the edge can move by an MSS
  uint8_t peer_window_shift = 0;
  OwedAck owed_ack = OwedAck::kNone;
  uint8_t offered_window_shift : 4 = 0;  // in our SYN, and so for life
  bool scales_window : 1 = false;
  bool is_timing : 1 = false;
  bool was_rewound : 1 = false;  // for the loss that is being recovered, so all is sent again
};

}  // namespace abreast::guest::tcp
