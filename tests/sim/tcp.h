// One end of a TCP connection, for guests and clients alike. It is plain data, so that it can live
// in a guest's image, and all zeros is a closed one.
//
// Places in a stream are offsets from its initial sequence number: the SYN is 0, the first byte 1.
#pragma once

#include <array>
#include <functional>

#include "protocol/wire/tcp.h"
#include "sim/random.h"

namespace abreast::sim {

// What differs from machine to machine, and is in no image.
struct TcpHabits {
  Random& random;
  std::function<void(wire::Segment)> emit;  // addresses are left for it to fill in
  Time now{};
  Duration timeout = 200ms;
  Duration ack_delay{};
  Duration timer_phase{};
  bool cuts_at_random = false;
  bool keeps_alive = true;
  // After a timeout, new bytes wait until something is acknowledged: RFC 5681's loss window. The
  // first repeat doesn't count, since in Linux it is a tail loss probe.
  bool has_loss_window = false;
  bool in_backlog = false;  // see wire::Batch::kBacklog
};

struct Tcp {
  static constexpr uint32_t kBufferBytes = 1024;

  enum class State : uint8_t { kClosed, kSynSent, kSynReceived, kEstablished, kTimeWait };
  struct Opening {
    wire::Sequence initial;
    uint32_t window_bytes;  // at most kBufferBytes
    wire::SynOptions options;
    bool keeps_edge = false;  // as the real guest does, by rounding a scaled window up
  };

  void connect(const Opening& opening);
  void accept(const Opening& opening, const wire::Segment& syn);
  void receive(const wire::Segment& segment, TcpHabits& habits);
  void take_too_big(const wire::Segment& notice);
  // Fires the timers that are due, and sends what may be sent.
  void advance(TcpHabits& habits);
  Time next_timer(const TcpHabits& habits) const;
  // Its timer has run out, but the ACK is probably just late.
  bool holds_back_repeat(const TcpHabits& habits) const;
  // Whatever the peer may have missed goes out with the next advance().
  void resend_everything();
  void abort(TcpHabits& habits);
  wire::Segment plain_ack() const;

  uint32_t writable() const { return kBufferBytes - (written + 1 - std::max(acked, 1U)); }
  void write(uint8_t byte) { outgoing[++written % kBufferBytes] = byte; }
  uint32_t readable() const { return received == 0 ? 0 : received - 1 - fin_received - taken; }
  uint8_t read();
  bool at_end() const { return fin_received && readable() == 0; }
  uint32_t written_end() const { return 1 + written + fin_written; }
  wire::SackBlocks held_beyond_gap() const;
  uint32_t window_end() const;
  uint8_t window_shift() const;

  State state;
  bool fin_written;
  bool fin_received;
  bool was_reset;
  bool closed_first;
  bool window_reopened;
  bool probe_due;
  bool has_timestamps;
  uint8_t backoff;
  uint8_t duplicate_acks;
  wire::SynOptions options;
  wire::SynOptions peer_options;
  wire::Sequence initial;
  wire::Sequence peer_initial;

  uint32_t echo;  // the latest timestamp from the peer

  uint32_t written;  // bytes
  uint32_t acked;
  uint32_t next;
  uint32_t highest;
  uint32_t peer_window_end;

  uint32_t window_bytes;
  uint32_t taken;  // bytes
  uint32_t received;
  uint32_t early_start;  // one run of bytes that came out of order
  uint32_t early_end;
  uint32_t promised_end;  // the window's edge as data last came, or 0 unless it keeps_edge
  uint32_t told_received;
  uint32_t told_window_end;

  Time resend_at;
  Time ack_at;
  Time idle_at;  // for a keepalive, or the end of TIME_WAIT
  Time challenged_at;

  std::array<uint8_t, kBufferBytes> outgoing;
  std::array<uint8_t, kBufferBytes> incoming;

 private:
  void open(State first, const Opening& opening);
  void meet(const wire::Segment& syn);
  void receive_in_syn_sent(const wire::Segment& segment, TcpHabits& habits);
  void take_ack(uint32_t ack, const wire::Segment& segment);
  void take_data(uint32_t start, const wire::Segment& segment, TcpHabits& habits);
  void challenge(TcpHabits& habits);
  void send_pending(TcpHabits& habits);
  void send(wire::Segment segment, TcpHabits& habits);
};

// What a host with no such connection answers, if anything. Addresses are left out.
std::optional<wire::Segment> reset_for(const wire::Segment& segment);

}  // namespace abreast::sim
