#include "protocol/lockstep/connection.h"

#include <algorithm>
#include <utility>

namespace abreast::lockstep {
namespace {

constexpr uint16_t kLeastMss = 48;
constexpr uint16_t kMostMss = 1460;
constexpr uint8_t kMostRepeatedAcks = 8;
constexpr uint8_t kDuplicatesThatTellOfLoss = 3;  // RFC 5681
constexpr uint8_t kMostWindowShift = 14;          // RFC 7323

// A connection's own queue would be cold by its next response, and the allocator keeps only a few
// blocks at hand. So emptied queues wait here.
constexpr size_t kMostSpareQueues = 4096;
constexpr size_t kMostSpareQueueBytes = 1024;
thread_local std::vector<ByteQueue> spare_queues;

void take_spare(ByteQueue& queue) {
  if (queue.capacity() != 0 || spare_queues.empty()) return;
  queue = std::move(spare_queues.back());
  spare_queues.pop_back();
}

void give_up(ByteQueue emptied) {
  if (emptied.capacity() != 0 && emptied.capacity() <= kMostSpareQueueBytes &&
      spare_queues.size() < kMostSpareQueues)
    spare_queues.push_back(std::move(emptied));
}

}  // namespace

Connection::Connection(const Report& first)
    : tuple_(first.tuple),
      echo_(first.has_timestamps != 0, first.echo),
      next_hop_(first.next_hop),
      mss_(std::clamp(first.client_mss, kLeastMss, kMostMss)),
      options_(first.options),
      window_shift_(std::min(first.window_shift, kMostWindowShift)),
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
      window_shift_(std::min(summary.window_shift, kMostWindowShift)),
      dialled_(wire::is_dialled(summary.incarnation)) {
  sides_ = {released_, released_};
}

Summary Connection::summary(Incarnation name) const {
  ABREAST_CHECK(held_.empty() && !diverged_);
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
          .flags = static_cast<uint8_t>(flags),
          .has_timestamps = static_cast<uint8_t>(echo_.negotiated()),
          .window_shift = window_shift_,
          .echo = echo_.value()};
}

void Connection::take(Side side, const Report& report, Bytes payload, Outlet& outlet) {
  Stream& stream = sides_[side];
  stream.awaits_room = report.awaits_room != 0;
  if (diverged_) note_answer(side, report);
  stream.closed |= report.kind == Report::Kind::kClosed;
  if (stream.closed || (diverged_ && side == kBackup)) return;
  if (report.has(wire::kRst)) {
    stream.reset = true;
    if (side == kPrimary) bare_ack_start_ = wire::unwrap(report.sequence, stream.data_end);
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

  // It falls with the path's MTU. Until a dial is answered, a guest has only a guess.
  if (stream.ack != 0) mss_ = std::clamp(report.client_mss, kLeastMss, mss_);

  Position start = wire::unwrap(report.sequence, stream.data_end);
  bool empty = payload.empty() && !syn && !fin;
  bool bare = empty && report.kind == Report::Kind::kSegment;
  Position written_from = std::max(stream.written_end, stream.data_end);
  stream.written_end = wire::unwrap(report.written_end, stream.data_end);
  bool small = stream.written_end > written_from && stream.written_end - written_from <= mss_ + 1U;
  if (side == kPrimary && small) small_writes_.add(written_from, stream.written_end);
  take_ack(side, report, bare);
  if (!empty && !syn) take_data(side, start, payload, fin);

  if (side == kBackup) return;
  next_hop_ = report.next_hop;
  window_shift_ = std::min(report.window_shift, kMostWindowShift);
  echo_.take_guests(report.echo);
  if (report.kind == Report::Kind::kSegment) bare_ack_start_ = bare ? start : UINT64_MAX;
  if (!released_.opened) return;
  if (syn) {
    options_ = report.options;
    owes_syn_ack_ |= !dialled_ && report.is_drawn == 0 && released_.data_end == start + 1;
    if (dialled_ && report.is_drawn == 0) outlet.repeat(next_hop_, segment(wire::kSyn, start, {}));
  } else if (!empty && report.is_drawn == 0) {
    if (auto part = released_part(report, payload))
      repeats_.add(part->start, part->payload, part->fin, mss_);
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
  if (side == kPrimary) mss_ = std::clamp(report.client_mss, kLeastMss, kMostMss);
  Position theirs = sides_[other(side)].ack;
  if (theirs == 0 || theirs == sides_[side].ack) return;
  const bool closed = sides_[kBackup].closed;
  sides_[kBackup] = released_;
  sides_[kBackup].closed = closed;
  diverge(Cause::kOpening);
}

void Connection::take_ack(Side side, const Report& report, bool bare) {
  Stream& stream = sides_[side];
  Position ack = report.has(wire::kAck) ? wire::unwrap(report.ack, stream.ack) : 0;
  Position window_end = ack + report.window_bytes;
  if (side == kPrimary && bare && ack == stream.ack && window_end <= stream.window_end) {
    repeated_acks_ = std::min<uint8_t>(repeated_acks_ + 1, kMostRepeatedAcks);
  }
  if (ack >= stream.ack) stream.sack = report.sack;
  stream.ack = std::max(stream.ack, ack);
  stream.window_end = std::max(stream.window_end, window_end);
}

void Connection::take_data(Side side, Position start, Bytes payload, bool fin) {
  Stream& stream = sides_[side];
  const Stream& twin = sides_[other(side)];
  // After a gap nothing can be compared. TCP will send it all again.
  if (stream.fin || start > stream.data_end || start + payload.size() < stream.data_end) return;
  Bytes fresh = payload.subspan(stream.data_end - start);
  if (!fresh.empty()) stream.blocked = false;

  if (!diverged_ && twin.data_end > stream.data_end) {
    ABREAST_CHECK(twin.data_end - released_.data_end == held_.size());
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
  if (!fresh.empty()) take_spare(held_);
  held_.append(fresh);
  stream.data_end += fresh.size();
  stream.fin = fin;
}

void Connection::resend(const Report& report, Bytes payload, Outlet& outlet) {
  if (report.has(wire::kSyn)) {
    owes_syn_ack_ = false;
    // Once anything more has left, the client has shown that it got the first.
    const Position start = wire::unwrap(report.sequence, released_.data_end);
    if (released_.opened && !released_.reset && released_.data_end == start + 1 &&
        wire::sequence_at(released_.ack) == report.ack) {
      outlet.repeat(next_hop_, segment(wire::kSyn, start, {}));
    }
  } else if (auto part = released_part(report, payload)) {
    send_again(*part, outlet);
  }
}

std::optional<Connection::Repeat> Connection::released_part(const Report& report,
                                                            Bytes payload) const {
  if (!released_.opened || released_.reset) return std::nullopt;
  Position start = wire::unwrap(report.sequence, sides_[kPrimary].data_end);
  const bool fin = report.has(wire::kFin);
  // A promoted replica may count a FIN that was sent before its time as one more position.
  Position end = std::min(start + payload.size(), released_.data_end);
  bool with_fin = fin && (released_.fin || start + payload.size() < released_.data_end);
  if (start > end || (start == end && !with_fin)) return std::nullopt;
  return Repeat{start, payload.first(end - start), with_fin};
}

void Connection::send_again(Repeat repeat, Outlet& outlet) {
  auto [start, left, with_fin] = repeat;
  // A primary that has just gone alone doesn't know how much its backup had acknowledged or
  // offered.
  catch_up(!echo_.doubted() && !echo_.awaited());
  // A guest sends a segment again as it first cut it, which may have been for a larger MTU.
  for (; left.size() > mss_; left = left.subspan(mss_), start += mss_) {
    outlet.repeat(next_hop_, segment(0, start, left.first(mss_)));
  }
  outlet.repeat(next_hop_, segment(wire::kPush | (with_fin ? wire::kFin : 0), start, left));
}

void Connection::hear(const wire::Segment& segment) {
  Sequence earliest = wire::sequence_at(released_.ack) - wire::kBeyondAnyWindowBytes;
  bool genuine = segment.sequence.distance_from(earliest) < 2 * wire::kBeyondAnyWindowBytes;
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
  Stream& stream = sides_[side];
  stream.owes_answer = position != kReset && stream.opened && !stream.closed && !has_unsent(side);
}

void Connection::note_answer(Side side, const Report& report) {
  Stream& stream = sides_[side];
  stream.awaits_room = report.awaits_room != 0;
  if (report.kind == Report::Kind::kClosed || report.has(wire::kRst) ||
      wire::unwrap(report.written_end, stream.data_end) > reach(side)) {
    stream.owes_answer = false;
  }
}

void Connection::follow_primary() {
  held_.keep_first(sides_[kPrimary].data_end - released_.data_end);
  // What only the backup opened, the restored backup has never heard of.
  if (!sides_[kPrimary].opened) sides_[kPrimary].closed = true;
  sides_[kPrimary].owes_answer = false;
  sides_[kBackup] = sides_[kPrimary];
  diverged_ = false;
}

void Connection::promote_backup() {
  const bool closed = sides_[kBackup].closed;
  sides_[kPrimary] = released_;
  sides_[kPrimary].closed = closed;
  small_writes_ = {};
  repeats_ = {};
  bare_ack_start_ = UINT64_MAX;
  repeated_acks_ = 0;
  owes_syn_ack_ = false;
  follow_primary();
}

bool Connection::settled() const {
  if (diverged_ || differ(&Stream::closed) || differ(&Stream::reset)) return false;
  if (both(&Stream::closed)) return true;
  const Stream& primary = sides_[kPrimary];
  const Stream& backup = sides_[kBackup];
  // Windows often differ a little for good. That matters only when the client may be waiting.
  bool client_waits_for_window = primary.window_end > backup.window_end &&
                                 backup.window_end < primary.ack + 2 * size_t{kMostMss};
  bool sack_waits =
      !primary.sack.empty() && primary.ack == backup.ack && primary.sack != backup.sack;
  return reach(kPrimary) == reach(kBackup) && primary.ack <= backup.ack &&
         !client_waits_for_window && !sack_waits;
}

uint64_t Connection::progress() const {
  bool level = reach(kPrimary) == reach(kBackup);
  return lesser(&Stream::data_end) + (level ? lesser(&Stream::ack) : 0);
}

Position Connection::releasable_end() const {
  Position end = agreed_end();
  const Stream& primary = sides_[kPrimary];
  const Stream& backup = sides_[kBackup];
  bool final = (primary.data_end == end &&
                (primary.blocked || primary.fin || primary.reset || primary.closed)) ||
               (backup.data_end == end && backup.blocked && !diverged_);
  return final ? end : std::max(small_writes_.round_down(end), released_.data_end);
}

Position Connection::agreed_ack() const { return keep_edge(lesser(&Stream::ack)); }

// A scaled window can end only a multiple of its scale beyond the ACK. Each guest's does, but the
// lesser edge may be one guest's and the lesser ACK the other's. The last few bytes then wait to be
// acknowledged until the twins are level, so that the edge is not rounded back.
Position Connection::keep_edge(Position ack) const {
  if (sides_[kPrimary].ack == sides_[kBackup].ack || released_.ack == 0) return ack;
  const Position excess = (ack - lesser(&Stream::window_end)) % (1U << window_shift_);
  return std::max(ack - excess, std::min(ack, released_.ack));
}

// Until the backup has caught up, a duplicate would name the wrong byte as the lost one.
bool Connection::repeats_due() const {
  return repeated_acks_ != 0 && agreed_ack() == sides_[kPrimary].ack && !echo_.awaited();
}

bool Connection::ack_due() const {
  return (agreed_ack() > released_.ack || lesser(&Stream::window_end) > released_.window_end) &&
         !echo_.awaited();
}

// Counted from agreed_ack().
wire::SackBlocks Connection::agreed_sack() const {
  const auto& [primary, backup] = sides_;
  const Position base = agreed_ack();
  wire::SackBlocks common;
  for (auto [start, end] : primary.sack.blocks) {
    for (auto [twins_start, twins_end] : backup.sack.blocks) {
      common.add(std::max(primary.ack + start, backup.ack + twins_start) - base,
                 std::min(primary.ack + end, backup.ack + twins_end) - base);
    }
  }
  return common;
}

bool Connection::sack_due() const {
  if (sides_[kPrimary].sack.empty() || echo_.awaited()) [[likely]] {
    return false;
  }
  const wire::SackBlocks sack = agreed_sack();
  return !sack.empty() && (agreed_ack() > released_.ack || sack != released_.sack);
}

bool Connection::has_output() const {
  if (released_.reset) return false;
  if (!released_.opened) return agreed(&Stream::opened);
  return releasable_end() > released_.data_end || ack_due() || repeats_due() || sack_due() ||
         (agreed(&Stream::fin) && !released_.fin) || agreed(&Stream::reset) || !repeats_.empty();
}

void Connection::catch_up(bool with_ack) {
  if (with_ack && agreed_ack() > released_.ack) {
    released_.ack = agreed_ack();
    released_.sack = {};
  }
  released_.window_end = std::max(released_.window_end, lesser(&Stream::window_end));
}

// New bytes go in the same segment if all of them fit, which saves a frame and its ACK.
void Connection::release_repeats(Outlet& outlet) {
  const size_t count = releasable_end() - released_.data_end;
  if (count != 0 && repeats_.has_room_at(released_.data_end, count, mss_)) {
    repeats_.add(released_.data_end, held_.bytes().first(count), false, mss_);
    count_as_released(count);
    small_writes_.forget_through(released_.data_end);
  }
  for (const auto& [start, payload, fin] : repeats_.take())
    send_again({start, payload, fin}, outlet);
}

void Connection::count_as_released(size_t bytes) {
  held_.consume(bytes);
  if (held_.empty()) give_up(std::exchange(held_, {}));
  released_.data_end += bytes;
  may_end_in_probe_ = bytes == 1;
}

void Connection::release(Outlet& outlet) {
  if (!repeats_.empty()) [[unlikely]] {
    release_repeats(outlet);
  }
  if (!has_output()) return;
  // After a fault the first may never have left.
  if (std::exchange(owes_syn_ack_, false)) [[unlikely]] {
    outlet.repeat(next_hop_, segment(wire::kSyn, released_.data_end - 1, {}));
  }
  bool ack_owed = ack_due();
  if (echo_.doubted() && released_.opened && agreed_ack() > released_.ack) [[unlikely]] {
    echo_.await();
  }
  catch_up(!echo_.awaited());
  // A promoted guest may get the answer to its predecessor's SYN before its own has left.
  if (dialled_ && released_.ack != 0) released_.opened = true;
  if (!released_.opened) {
    // Under a flood the guests forget handshakes, and the queue for the outlet must keep up.
    const bool is_forgotten = has_only_syn_ack() && both(&Stream::closed);
    released_.opened = true;
    if (!is_forgotten) send(wire::kSyn, released_.data_end - 1, {}, outlet);
    ack_owed = false;
  }

  Position end = releasable_end();
  // What has left was produced by both, and all that either has produced beyond it is held.
  ABREAST_CHECK(released_.data_end <= end && end - released_.data_end <= held_.size());
  bool fin = agreed(&Stream::fin);
  while (released_.data_end < end || (fin && !released_.fin)) {
    size_t count = std::min<size_t>(end - released_.data_end, mss_);
    bool last = released_.data_end + count == end;
    if (Position whole = small_writes_.round_down(released_.data_end + count);
        !last && whole > released_.data_end) {
      count = whole - released_.data_end;
    }
    send((last ? wire::kPush : 0) | (last && fin ? wire::kFin : 0), released_.data_end,
         held_.bytes().first(count), outlet);
    count_as_released(count);
    released_.fin |= last && fin;
    ack_owed = false;
  }

  Position next = released_.data_end + released_.fin;
  small_writes_.forget_through(next);
  if (agreed(&Stream::reset)) {
    released_.reset = true;
    send(wire::kRst, std::min(next, bare_ack_start_), {}, outlet);
    return;
  }
  if (ack_owed && echo_.awaited()) [[unlikely]] {
    return send_keepalive(outlet);
  }
  // Blocks go only on bare ACKs, so that they take no room from any payload.
  const bool has_news = sack_due();
  if (has_news) released_.sack = agreed_sack();
  int acks = (ack_owed ? 1 : 0) + (repeats_due() ? std::exchange(repeated_acks_, 0) : 0);
  if (has_news) acks = std::max(acks, 1);
  Position start = std::min(next, bare_ack_start_);
  // A duplicate may answer a client that has repeated itself because it isn't hearing us.
  if (!ack_owed && acks-- > 0) outlet.repeat(next_hop_, segment(0, start, {}));
  while (acks-- > 0) send(0, start, {}, outlet);
}

void Connection::drop_needless_duplicates() {
  if (agreed_ack() > released_.ack && repeated_acks_ < kDuplicatesThatTellOfLoss)
    repeated_acks_ = 0;
}

bool Connection::ask_again(Outlet& outlet) {
  if (echo_.doubted()) echo_.trust();
  if (!echo_.awaited() || released_.reset) return false;
  send_keepalive(outlet);
  return true;
}

bool Connection::ask(Outlet& outlet) const {
  const bool is_open = released_.opened && released_.ack != 0 && !released_.fin && !released_.reset;
  if (!is_open) return false;
  wire::Segment question = keepalive();
  question.ack = question.ack - kQuestionLagBytes;
  question.sack = {};
  outlet.release(next_hop_, question);
  return true;
}

bool Connection::is_reply(const wire::Segment& segment) const {
  const Sequence expected = wire::sequence_at(sides_[kPrimary].ack);
  if (segment.flags == wire::kRst) return segment.sequence == expected - kQuestionLagBytes;
  return segment.flags == wire::kAck && segment.payload.empty() &&
         segment.sequence.distance_from(expected) < wire::kBeyondAnyWindowBytes;
}

// A client replies only if this starts before all that it has yet to take.
wire::Segment Connection::keepalive() const {
  return segment(0, released_.data_end + released_.fin - (may_end_in_probe_ ? 2 : 1), {});
}

wire::Segment Connection::segment(uint8_t flags, Position start, Bytes payload) const {
  uint64_t window = released_.window_end - std::min(released_.ack, released_.window_end);
  window >>= window_shift_;
  // A SYN's is not scaled, but may offer no more than the next segment can say.
  if ((flags & wire::kSyn) != 0) window <<= window_shift_;
  wire::Segment segment = segment_to(tuple_);
  segment.sequence = wire::sequence_at(start);
  segment.ack = wire::sequence_at(released_.ack);
  segment.flags = flags | (released_.ack != 0 ? wire::kAck : 0);
  segment.window = static_cast<uint16_t>(std::min<uint64_t>(window, UINT16_MAX));
  segment.options = options_;
  segment.timestamps = echo_.timestamps();
  segment.payload = payload;
  if (payload.empty()) segment.sack = released_.sack;
  segment.may_fragment = mss_ <= wire::kLeastPathMss;
  return segment;
}

bool Connection::finished() const {
  return both(&Stream::closed) && settled() && !has_output() && !echo_.awaited();
}

}  // namespace abreast::lockstep
