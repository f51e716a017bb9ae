#include "protocol/mount/stream.h"

#include <utility>

#include "protocol/wire/mount_address.h"

namespace abreast::mount {
namespace {

// A quarter of the guest's least window, so that it acknowledges without delay.
constexpr size_t kSegmentBytes = 4 << 10;
// A window of 1 MiB is more than the guest ever has in flight.
constexpr wire::SynOptions kOptions{.mss = 1460, .window_shift = 4};

}  // namespace

Stream::Stream(wire::Ipv4Address own, uint16_t own_port, wire::Ipv4Address service,
               wire::Sequence first)
    : header_{.source = own,
              .destination = service,
              .source_port = own_port,
              .destination_port = wire::kFileServerPort,
              .window = UINT16_MAX},
      acknowledged_(first + 1) {}

wire::Segment Stream::segment(uint8_t flags, size_t offset) const {
  wire::Segment segment = header_;
  segment.flags = flags;
  segment.sequence = acknowledged_ + offset;
  segment.ack = expected_;
  return segment;
}

wire::Segment Stream::sign_of_life() const {
  wire::Segment sign = segment(wire::kAck, 0);
  sign.destination_port = wire::kSignOfLifePort;
  return sign;
}

bool Stream::on_segment(const wire::Segment& segment) {
  if (segment.destination_port != header_.source_port ||
      segment.source_port != header_.destination_port || was_reset()) {
    return false;
  }
  if (segment.has(wire::kRst | wire::kFin)) {
    state_ = State::kReset;
    return true;
  }
  if (state_ == State::kDialling) {
    if (!segment.has(wire::kSyn) || segment.ack != acknowledged_) return false;
    state_ = State::kOpen;
    expected_ = segment.sequence + 1;
    resend_at_ = Time::max();
    timeout_ = kFirstTimeout;
  }
  take_ack(segment);
  const size_t known_bytes = expected_.distance_from(segment.sequence);
  owes_ack_ |= known_bytes != 0 || !segment.payload.empty();
  if (known_bytes < segment.payload.size()) {
    received_.append(segment.payload.subspan(known_bytes));
    expected_ = segment.sequence + segment.payload.size();
  }
  return true;
}

// Two machines may release one after the other, so an older ACK may come later.
void Stream::take_ack(const wire::Segment& segment) {
  const size_t count = segment.ack.distance_from(acknowledged_);
  if (count > unacknowledged_.size()) return;
  unacknowledged_.consume(count);
  acknowledged_ = segment.ack;
  sent_bytes_ -= std::min(sent_bytes_, count);
  window_bytes_ = std::max<size_t>(window_bytes_ - std::min(window_bytes_, count), segment.window);
  if (count == 0) return;
  timeout_ = kFirstTimeout;
  if (resend_at_ != Time::min()) resend_at_ = Time::max();
}

void Stream::send_bytes(size_t window_bytes, const SendSegment& send) {
  const size_t end = std::min(window_bytes, unacknowledged_.size());
  while (sent_bytes_ < end) {
    wire::Segment data = segment(wire::kAck | wire::kPush, sent_bytes_);
    data.payload =
        unacknowledged_.bytes().subspan(sent_bytes_, std::min(kSegmentBytes, end - sent_bytes_));
    send(data);
    sent_bytes_ += data.payload.size();
    owes_ack_ = false;
  }
}

Time Stream::advance(Time now, const SendSegment& send) {
  if (was_reset()) return Time::max();
  if (now >= resend_at_) {
    if (resend_at_ != Time::min()) timeout_ = std::min(2 * timeout_, kLongestTimeout);
    resend_at_ = Time::max();
    sent_bytes_ = 0;
    if (state_ == State::kDialling) {
      wire::Segment syn = segment(wire::kSyn, 0);
      syn.sequence = acknowledged_ - 1;
      syn.options = kOptions;
      send(syn);
    } else {
      owes_ack_ = true;
      // The news that the window has opened may have been lost. One byte asks for it.
      if (window_bytes_ == 0) send_bytes(1, send);
      sent_bytes_ = 0;
    }
  }
  if (is_open()) send_bytes(window_bytes_, send);
  if (std::exchange(owes_ack_, false)) send(segment(wire::kAck, sent_bytes_));
  if (resend_at_ == Time::max() && (!is_open() || !unacknowledged_.empty()))
    resend_at_ = now + timeout_;
  return resend_at_;
}

}  // namespace abreast::mount
