// The mount's end of its TCP connection to the file server.
//
// Its segments travel in a tunnel that loses nothing, unless the pair's roles change. So it needs
// no congestion control, keeps nothing that is out of order, and can be told when to send again.
// The kernel's TCP could not be, and would need an interface with a martian address.
#pragma once

#include <functional>

#include "base/byte_queue.h"
#include "base/time.h"
#include "protocol/wire/tcp.h"

namespace abreast::mount {

using SendSegment = std::function<void(const wire::Segment&)>;

class Stream {
 public:
  Stream(wire::Ipv4Address own, uint16_t own_port, wire::Ipv4Address service, wire::Sequence first);

  // Its owner bounds both queues.
  void write(Bytes bytes) { unacknowledged_.append(bytes); }
  size_t unacknowledged_bytes() const { return unacknowledged_.size(); }
  ByteQueue& received() { return received_; }

  // Says whether it was for this connection.
  bool on_segment(const wire::Segment& segment);
  // Another machine is the primary now, and may lack what is unacknowledged.
  void resend() { resend_at_ = Time::min(); }
  // Sends what is due, and says when more will be.
  Time advance(Time now, const SendSegment& send);

  bool is_open() const { return state_ == State::kOpen; }
  bool was_reset() const { return state_ == State::kReset; }
  wire::Segment sign_of_life() const;
  wire::Segment reset() const { return segment(wire::kRst, sent_bytes_); }

 private:
  enum class State { kDialling, kOpen, kReset };
  static constexpr Duration kFirstTimeout = 100ms;
  static constexpr Duration kLongestTimeout = 400ms;

  wire::Segment segment(uint8_t flags, size_t offset) const;
  void take_ack(const wire::Segment& segment);
  void send_bytes(size_t window_bytes, const SendSegment& send);

  wire::Segment header_;
  State state_ = State::kDialling;
  ByteQueue unacknowledged_;
  wire::Sequence acknowledged_;  // where that queue begins
  size_t sent_bytes_ = 0;        // of that queue, since it was last sent from its start
  size_t window_bytes_ = 0;      // likewise counted from there
  ByteQueue received_;
  wire::Sequence expected_;
  bool owes_ack_ = false;
  Duration timeout_ = kFirstTimeout;
  Time resend_at_ = Time::min();
};

}  // namespace abreast::mount
