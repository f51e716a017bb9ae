// Takes the two streams in, and compares them. What leaves is in connection_release.cc.
#include "lockstep/connection.h"

#include <algorithm>
#include <utility>

namespace abreast::lockstep {
namespace {

constexpr uint16_t kLeastMss = 48;
constexpr uint16_t kMostMss = 1460;
constexpr uint8_t kMostRepeatedAcks = 8;
constexpr uint32_t kBeyondAnyWindowBytes = 1 << 20;

}  // namespace

Connection::Connection(const Report& first)
    : tuple_(first.tuple),
      echo_(first.has_timestamps != 0, first.echo),
      next_hop_(first.next_hop),
      mss_(std::clamp(first.client_mss, kLeastMss, kMostMss)),
      options_(first.options),
      window_shift_(first.window_shift),
      dialled_(wire::is_dialled(first.incarnation)) {
  bool under_way = !first.has(wire::kSyn);
  released_.opened = under_way;
  released_.data_end = wire::first_position(first.sequence) + (under_way ? 0 : 1);
  released_.ack = first.has(wire::kAck) ? wire::first_position(first.ack) : 0;
  released_.window_end = released_.ack + (under_way ? first.window_bytes : 0);
  sides_ = {released_, released_};
}

Connection::Connection(const Summary& summary)
    : released_{.data_end = summary.data_end,
                .written_end = summary.written_end,
                .ack = summary.ack,
                .window_end = summary.window_end,
                .opened = (summary.flags & wire::kSyn) != 0,
                .fin = (summary.flags & wire::kFin) != 0,
                .reset = (summary.flags & wire::kRst) != 0},
      bare_ack_start_(summary.bare_ack_start),
      tuple_(summary.tuple),
      echo_(summary.has_timestamps != 0, summary.echo),
      next_hop_(summary.next_hop),
      mss_(std::clamp(summary.mss, kLeastMss, kMostMss)),
      options_(summary.options),
      window_shift_(summary.window_shift),
      dialled_(wire::is_dialled(summary.incarnation)) {
  sides_ = {released_, released_};
}

Summary Connection::summary(Incarnation name) const {
  const Stream& stream = sides_[kPrimary];
  int flags = (stream.opened ? wire::kSyn : 0) | (stream.fin ? wire::kFin : 0) |
              (stream.reset ? wire::kRst : 0);
  return {.incarnation = name,
          .data_end = stream.data_end,
          .written_end = stream.written_end,
          .ack = stream.ack,
          .window_end = stream.window_end,
          .bare_ack_start = bare_ack_start_,
          .tuple = tuple_,
          .next_hop = next_hop_,
          .mss = mss_,
          .options = options_,
          .window_shift = window_shift_,
          .flags = static_cast<uint8_t>(flags),
          .has_timestamps = static_cast<uint8_t>(echo_.negotiated()),
          .echo = echo_.value()};
}

void Connection::take(Side side, const Report& report, Bytes payload, Outlet& outlet) {
  Stream& stream = sides_[side];
  if (stream.closed || (diverged_ && side == kBackup)) return;
  if (report.kind == Report::Kind::kClosed) {
    stream.closed = true;
    return;
  }
  if (report.has(wire::kRst)) {
    stream.reset = true;
    return;
  }
  bool syn = report.has(wire::kSyn);
  bool fin = report.has(wire::kFin);
  if (syn) take_syn(side, report);
  if (!stream.opened) return;
  if (stream.ack == 0 && report.has(wire::kAck)) [[unlikely]] {
    take_answer(side, report);
    if (stream.ack == 0) return;
  }

  Position start = wire::unwrap(report.sequence, stream.data_end);
  bool empty = payload.empty() && !syn && !fin;
  bool bare = empty && report.kind == Report::Kind::kSegment;
  stream.written_end = wire::unwrap(report.written_end, stream.data_end);
  take_ack(side, report, bare);
  if (!empty && !syn) take_data(side, start, payload, fin);

  if (side == kBackup) return;
  next_hop_ = report.next_hop;
  echo_.take_guests(report.echo);
  if (report.kind == Report::Kind::kSegment) bare_ack_start_ = bare ? start : UINT64_MAX;
  if (!released_.opened) return;
  if (syn) {
    options_ = report.options;
    send(wire::kSyn, start, {}, outlet);
  } else if (!empty) {
    resend(start, payload, fin, outlet);
  }
}

void Connection::take_syn(Side side, const Report& report) {
  if (sides_[side].opened) return;
  Connection theirs(report);
  bool same = theirs.opening() == opening();
  // A checkpoint will make the primary's word stand, so nothing of the backup's may be left.
  if (!same && side == kPrimary) *this = std::move(theirs);
  sides_[side].opened = true;
  if (!same) diverge(Cause::kOpening);
}

// A guest acknowledges a SYN-ACK at once, so twins that took the same one give the same number.
void Connection::take_answer(Side side, const Report& report) {
  sides_[side].ack = wire::first_position(report.ack);
  if (side == kPrimary) {
    mss_ = std::clamp(report.client_mss, kLeastMss, kMostMss);
    window_shift_ = report.window_shift;
  }
  Position theirs = sides_[other(side)].ack;
  if (theirs == 0 || theirs == sides_[side].ack) return;
  sides_[kBackup] = released_;
  diverge(Cause::kOpening);
}

void Connection::take_ack(Side side, const Report& report, bool bare) {
  Stream& stream = sides_[side];
  Position ack = report.has(wire::kAck) ? wire::unwrap(report.ack, stream.ack) : 0;
  Position window_end = ack + report.window_bytes;
  if (side == kPrimary && bare && ack == stream.ack && window_end <= stream.window_end) {
    repeated_acks_ = std::min<uint8_t>(repeated_acks_ + 1, kMostRepeatedAcks);
  }
  stream.ack = std::max(stream.ack, ack);
  stream.window_end = std::max(stream.window_end, window_end);
}

void Connection::take_data(Side side, Position start, Bytes payload, bool fin) {
  Stream& stream = sides_[side];
  const Stream& twin = sides_[other(side)];
  // After a gap nothing can be compared. TCP will send it all again.
  if (stream.fin || start > stream.data_end || start + payload.size() < stream.data_end) return;
  Bytes fresh = payload.subspan(stream.data_end - start);

  if (!diverged_ && twin.data_end > stream.data_end) {
    Bytes theirs = held_.bytes().subspan(stream.data_end - released_.data_end);
    size_t overlap = std::min(fresh.size(), theirs.size());
    size_t same = overlap;
    if (overlap != 0 && std::memcmp(fresh.data(), theirs.data(), overlap) != 0) {
      same = std::ranges::mismatch(fresh, theirs).in1 - fresh.begin();
    }
    stream.data_end += same;
    fresh = fresh.subspan(same);
    if (same < overlap || (fin && twin.data_end > stream.data_end)) {
      diverge(same < overlap ? Cause::kBytes : Cause::kClosing);
    }
  }
  if (!diverged_ && twin.fin && !fresh.empty()) diverge(Cause::kClosing);
  if (diverged_ && side == kBackup) return;
  held_.append(fresh);
  stream.data_end += fresh.size();
  stream.fin = fin;
}

void Connection::resend(Position start, Bytes payload, bool fin, Outlet& outlet) const {
  // A promoted replica may count a FIN that was sent before its time as one more position.
  Position end = std::min(start + payload.size(), released_.data_end);
  bool with_fin = fin && (released_.fin || start + payload.size() < released_.data_end);
  if (start > end || (start == end && !with_fin)) return;
  send(wire::kPush | (with_fin ? wire::kFin : 0), start, payload.first(end - start), outlet);
}

void Connection::hear(const wire::Segment& segment) {
  Sequence earliest = wire::sequence_at(released_.ack) - kBeyondAnyWindowBytes;
  bool genuine = segment.sequence.distance_from(earliest) < 2 * kBeyondAnyWindowBytes;
  if (genuine && segment.timestamps) echo_.hear(segment.timestamps->value);
}

void Connection::diverge(Cause cause) {
  diverged_ = true;
  cause_ = cause;
  Stream& backup = sides_[kBackup];
  backup.data_end = lesser(&Stream::data_end);
  backup.fin = released_.fin;
  held_.keep_first(sides_[kPrimary].data_end - released_.data_end);
}

Position Connection::reach(Side side) const {
  const Stream& stream = sides_[side];
  if (stream.reset) return kReset;
  return stream.opened ? stream.data_end + stream.fin : 0;
}

void Connection::expect(Side side, Position position) {
  if (diverged_ || std::max(sides_[side].written_end, reach(side)) >= position) return;
  Cause cause = side == kBackup ? Cause::kOnlyPrimaryWrote : Cause::kOnlyBackupWrote;
  diverge(position == kReset ? Cause::kResetting : cause);
}

void Connection::follow_primary() {
  held_.keep_first(sides_[kPrimary].data_end - released_.data_end);
  // What only the backup opened, the restored backup has never heard of.
  if (!sides_[kPrimary].opened) sides_[kPrimary].closed = true;
  sides_[kBackup] = sides_[kPrimary];
  diverged_ = false;
}

bool Connection::settled() const {
  if (diverged_ || differ(&Stream::closed) || differ(&Stream::reset)) return false;
  if (both(&Stream::closed)) return true;
  const Stream& primary = sides_[kPrimary];
  const Stream& backup = sides_[kBackup];
  // Windows often differ a little for good. That matters only when the client may be waiting.
  bool client_waits_for_window = primary.window_end > backup.window_end &&
                                 backup.window_end < primary.ack + 2 * size_t{kMostMss};
  return reach(kPrimary) == reach(kBackup) && primary.ack <= backup.ack && !client_waits_for_window;
}

uint64_t Connection::progress() const {
  bool level = reach(kPrimary) == reach(kBackup);
  return lesser(&Stream::data_end) + (level ? lesser(&Stream::ack) : 0);
}

}  // namespace abreast::lockstep
