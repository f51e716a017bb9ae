// Cuts what the two streams agree on into segments.
#include <algorithm>
#include <utility>

#include "base/planted.h"
#include "lockstep/connection.h"

namespace abreast::lockstep {

Position Connection::agreed_ack() const {
  return planted(Bug::kAckAheadOfBackup) ? sides_[kPrimary].ack : lesser(&Stream::ack);
}

// Until the backup has caught up, a duplicate would name the wrong byte as the lost one.
bool Connection::repeats_due() const {
  return repeated_acks_ != 0 && agreed_ack() == sides_[kPrimary].ack && !echo_.awaited();
}

bool Connection::ack_due() const {
  return (agreed_ack() > released_.ack || lesser(&Stream::window_end) > released_.window_end) &&
         !echo_.awaited();
}

bool Connection::has_output() const {
  if (released_.reset) return false;
  if (!released_.opened) return agreed(&Stream::opened);
  return agreed_end() > released_.data_end || ack_due() || repeats_due() ||
         (agreed(&Stream::fin) && !released_.fin) || agreed(&Stream::reset);
}

void Connection::release(Outlet& outlet) {
  if (!has_output()) return;
  bool ack_owed = ack_due();
  if (echo_.doubted() && released_.opened && agreed_ack() > released_.ack) [[unlikely]] {
    echo_.await();
  }
  if (!echo_.awaited()) {
    released_.ack = std::max(released_.ack, agreed_ack());
    released_.window_end = std::max(released_.window_end, lesser(&Stream::window_end));
  }
  // A promoted guest may get the answer to its predecessor's SYN before its own has left.
  if (dialled_ && released_.ack != 0) released_.opened = true;
  if (!released_.opened) {
    released_.opened = true;
    send(wire::kSyn, released_.data_end - 1, {}, outlet);
    ack_owed = false;
  }

  Position end = agreed_end();
  bool fin = agreed(&Stream::fin);
  while (released_.data_end < end || (fin && !released_.fin)) {
    size_t count = std::min<size_t>(end - released_.data_end, mss_);
    bool last = released_.data_end + count == end;
    send((last ? wire::kPush : 0) | (last && fin ? wire::kFin : 0), released_.data_end,
         held_.bytes().first(count), outlet);
    held_.consume(count);
    // Kept, it would be cold by the next response. The allocator hands out one that is still warm.
    if (held_.empty()) held_ = {};
    released_.data_end += count;
    released_.fin |= last && fin;
    ack_owed = false;
  }

  Position next = released_.data_end + released_.fin;
  if (agreed(&Stream::reset)) {
    released_.reset = true;
    send(wire::kRst, next, {}, outlet);
    return;
  }
  if (ack_owed && echo_.awaited()) [[unlikely]] {
    return send_keepalive(outlet);
  }
  int acks = (ack_owed ? 1 : 0) + (repeats_due() ? std::exchange(repeated_acks_, 0) : 0);
  while (acks-- > 0) send(0, std::min(next, bare_ack_start_), {}, outlet);
}

bool Connection::ask_again(Outlet& outlet) {
  if (echo_.doubted()) echo_.trust();
  if (!echo_.awaited() || released_.reset) return false;
  send_keepalive(outlet);
  return true;
}

void Connection::send_keepalive(Outlet& outlet) const {
  send(0, released_.data_end + released_.fin - 1, {}, outlet);
}

void Connection::send(uint8_t flags, Position start, Bytes payload, Outlet& outlet) const {
  uint64_t window = released_.window_end - std::min(released_.ack, released_.window_end);
  if ((flags & wire::kSyn) == 0) window >>= window_shift_;
  wire::Segment segment = segment_to(tuple_);
  segment.sequence = wire::sequence_at(start);
  segment.ack = wire::sequence_at(released_.ack);
  segment.flags = flags | (released_.ack != 0 ? wire::kAck : 0);
  segment.window = static_cast<uint16_t>(std::min<uint64_t>(window, UINT16_MAX));
  segment.options = options_;
  segment.timestamps = echo_.timestamps();
  segment.payload = payload;
  outlet.release(next_hop_, segment);
}

bool Connection::finished() const {
  return both(&Stream::closed) && settled() && !has_output() && !echo_.awaited();
}

}  // namespace abreast::lockstep
