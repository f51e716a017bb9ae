#include "sim/tcp.h"

#include <utility>

#include "protocol/wire/guest_records.h"
#include "sim/scheduler.h"

namespace abreast::sim {
namespace {

using wire::kAck;
using wire::kFin;
using wire::kRst;
using wire::kSyn;

constexpr Duration kTimeWait = 300ms;
constexpr Duration kKeepaliveAfter = 1500ms;
constexpr Duration kChallengeEvery = 100ms;
constexpr Duration kBacklogGrace = 600ms;  // as in the real guest
constexpr Duration kLookAgainEvery = 100ms;
constexpr uint8_t kMostBackoff = 4;

uint8_t shift_of(wire::SynOptions options) {
  return options.window_shift == wire::SynOptions::kNoScaling ? 0 : options.window_shift;
}

}  // namespace

void Tcp::open(State first, const Opening& opening) {
  *this = {};
  state = first;
  initial = opening.initial;
  window_bytes = opening.window_bytes;
  options = opening.options;
  if (opening.keeps_edge) promised_end = 1 + window_bytes;
  resend_at = ack_at = idle_at = kNever;
}

void Tcp::meet(const wire::Segment& syn) {
  peer_initial = syn.sequence;
  peer_options = syn.options;
  if (syn.options.window_shift == wire::SynOptions::kNoScaling) {
    options.window_shift = wire::SynOptions::kNoScaling;
  }
  has_timestamps = syn.timestamps.has_value();
  echo = syn.timestamps.value_or(wire::Timestamps{}).value;
  received = 1;
  peer_window_end = 1 + syn.window;
}

void Tcp::connect(const Opening& opening) { open(State::kSynSent, opening); }

void Tcp::accept(const Opening& opening, const wire::Segment& syn) {
  open(State::kSynReceived, opening);
  meet(syn);
}

uint8_t Tcp::window_shift() const { return received == 0 ? 0 : shift_of(options); }

uint32_t Tcp::window_end() const {
  const uint32_t room_end = 1 + taken + window_bytes;
  if (promised_end == 0) return room_end;
  const uint32_t growth = room_end - std::min(room_end, promised_end);
  return promised_end + (growth >> window_shift() << window_shift());
}

uint8_t Tcp::read() {
  window_reopened = true;
  return incoming[++taken % kBufferBytes];
}

void Tcp::receive(const wire::Segment& segment, TcpHabits& habits) {
  if (state == State::kSynSent) return receive_in_syn_sent(segment, habits);
  uint32_t start = segment.sequence.distance_from(peer_initial);
  if (segment.has(kRst)) {
    if (start == received) {
      state = State::kClosed;
      was_reset = true;
    } else if (start > received && start <= window_end()) {
      challenge(habits);
    }
    return;
  }
  if (segment.has(kSyn) && state == State::kSynReceived && start == 0) {
    next = 0;
    return;
  }
  uint32_t ack = segment.ack.distance_from(initial);
  if (segment.has(kSyn) || start > window_end() + 1 || ack == 0 || ack > highest) {
    return challenge(habits);
  }
  if (state == State::kSynReceived) state = State::kEstablished;
  if (segment.timestamps) echo = segment.timestamps->value;
  take_ack(ack, segment);
  take_data(start, segment, habits);
  if (state == State::kTimeWait) return;
  idle_at = habits.now + kKeepaliveAfter + habits.timer_phase;
  if (fin_received && fin_written && acked == written_end()) {
    state = closed_first ? State::kTimeWait : State::kClosed;
    idle_at = habits.now + kTimeWait + habits.timer_phase;
  }
}

void Tcp::receive_in_syn_sent(const wire::Segment& segment, TcpHabits& habits) {
  if (!segment.has(kAck) || segment.ack != initial + 1) {
    if (auto reset = reset_for(segment)) habits.emit(*reset);
    return;
  }
  if (!segment.has(kSyn)) return;
  meet(segment);
  state = State::kEstablished;
  acked = next = 1;
  backoff = 0;
  resend_at = kNever;
  ack_at = habits.now;
}

void Tcp::take_too_big(const wire::Segment& notice) {
  uint32_t quoted = notice.ack.distance_from(initial);
  uint16_t mss = wire::mss_for_path(notice.window, has_timestamps);
  if (acked == 0 || quoted < acked || quoted >= highest || mss >= peer_options.mss) return;
  peer_options.mss = mss;
  next = acked;
}

void Tcp::take_ack(uint32_t ack, const wire::Segment& segment) {
  uint32_t end = ack + (uint32_t{segment.window} << shift_of(peer_options));
  bool window_was_shut = peer_window_end <= acked;
  if (ack > acked || (window_was_shut && end > acked)) {
    acked = std::max(acked, ack);
    next = std::max(next, acked);
    backoff = duplicate_acks = 0;
    resend_at = kNever;
  } else if (ack == acked && acked < next && segment.payload.empty() && ++duplicate_acks == 3) {
    next = acked;
  }
  peer_window_end = std::max(peer_window_end, end);
}

void Tcp::take_data(uint32_t start, const wire::Segment& segment, TcpHabits& habits) {
  auto end = static_cast<uint32_t>(start + segment.payload.size());
  if (start == end && !segment.has(kFin) && start >= received) return;
  bool expected = start == received && end <= window_end() && !segment.has(kFin);
  if (!fin_received) {
    uint32_t kept_end = std::min(end, window_end());
    for (uint32_t place = std::max(start, received); place < kept_end; ++place) {
      incoming[place % kBufferBytes] = segment.payload[place - start];
      window_reopened = false;
    }
    if (start <= received) {
      received = std::max(received, kept_end);
      if (early_start <= received) received = std::max(received, early_end);
    } else if (start == early_end) {
      early_end = std::max(start, kept_end);
    } else if (early_end <= received && start < kept_end) {
      early_start = start;
      early_end = kept_end;
    }
    if (segment.has(kFin) && end == received) {
      fin_received = true;
      closed_first = fin_written;
      ++received;
    }
    if (promised_end != 0)
      promised_end = window_end() + (received - window_end()) % (1U << window_shift());
  }
  if (!expected) send(plain_ack(), habits);
}

// Rationed, or two ends that disagree would acknowledge each other for ever.
void Tcp::challenge(TcpHabits& habits) {
  if (highest == 0 || habits.now < challenged_at + kChallengeEvery) return;
  challenged_at = habits.now;
  send(plain_ack(), habits);
}

void Tcp::advance(TcpHabits& habits) {
  if (state == State::kTimeWait && habits.now >= idle_at) state = State::kClosed;
  if (state == State::kClosed) return;
  if (habits.now >= resend_at && !holds_back_repeat(habits)) {
    resend_at = kNever;
    backoff = std::min<uint8_t>(backoff + 1, kMostBackoff);
    next = acked;
    probe_due = true;
  }
  if (habits.now >= idle_at) {
    idle_at = habits.now + kKeepaliveAfter;
    wire::Segment keepalive = plain_ack();
    keepalive.sequence = keepalive.sequence - 1;
    if (acked == written_end() && habits.keeps_alive) send(keepalive, habits);
  }
  send_pending(habits);
  if (acked < written_end() && resend_at == kNever) {
    resend_at = habits.now + habits.timeout * (1 << backoff) + habits.timer_phase;
  }
  if (ack_at == kNever && (told_received != received || told_window_end != window_end())) {
    ack_at = habits.now + (habits.random.percent(50) ? habits.ack_delay : 0ms);
  }
  if (habits.now >= ack_at) send(plain_ack(), habits);
}

void Tcp::send_pending(TcpHabits& habits) {
  if (next == 0) {
    wire::Segment syn{.sequence = initial, .flags = kSyn, .options = options};
    syn.window = static_cast<uint16_t>(window_bytes);
    if (state == State::kSynReceived) {
      syn.flags |= kAck;
      syn.ack = peer_initial + 1;
    }
    next = highest = 1;
    send(syn, habits);
  }
  bool probing = std::exchange(probe_due, false) && peer_window_end <= acked;
  if (state != State::kEstablished) return;
  uint32_t limit = std::min(written + 1, probing ? acked + 1 : peer_window_end);
  if (habits.has_loss_window && backoff > 1 && acked < highest) limit = std::min(limit, highest);
  bool fin_fits = fin_written && written + 1 <= peer_window_end;
  while (next < limit || (fin_fits && next == written + 1)) {
    uint32_t count = std::min<uint32_t>(std::max(limit, next) - next, peer_options.mss);
    if (count > 1 && habits.cuts_at_random && habits.random.percent(40)) {
      count = 1 + habits.random.below(count);
    }
    std::array<uint8_t, kBufferBytes> payload;
    count = std::min(count, kBufferBytes);
    for (uint32_t i = 0; i < count; ++i) payload[i] = outgoing[(next + i) % kBufferBytes];
    wire::Segment segment = plain_ack();
    segment.sequence = initial + next;
    segment.payload = Bytes(payload).first(count);
    next += count;
    if (fin_fits && next == written + 1 && (count == 0 || habits.random.percent(50))) {
      segment.flags |= kFin;
      ++next;
    }
    highest = std::max(highest, next);
    send(segment, habits);
  }
  if (probing) next = acked;
}

void Tcp::send(wire::Segment segment, TcpHabits& habits) {
  told_received = received;
  told_window_end = window_end();
  ack_at = kNever;
  habits.emit(segment);
}

wire::SackBlocks Tcp::held_beyond_gap() const {
  wire::SackBlocks sack;
  if (peer_options.permits_sack != 0 && early_start > received)
    sack.add(early_start - received, early_end - received);
  return sack;
}

wire::Segment Tcp::plain_ack() const {
  uint32_t window = window_end() - std::min(window_end(), received);
  return {.sequence = initial + highest,
          .ack = peer_initial + received,
          .flags = kAck,
          .window = static_cast<uint16_t>(window >> shift_of(options))};
}

Time Tcp::next_timer(const TcpHabits& habits) const {
  Time look_at = holds_back_repeat(habits) ? habits.now + kLookAgainEvery : resend_at;
  return state == State::kClosed ? kNever : std::min({look_at, ack_at, idle_at});
}

bool Tcp::holds_back_repeat(const TcpHabits& habits) const {
  return habits.in_backlog && habits.now >= resend_at && habits.now < resend_at + kBacklogGrace;
}

void Tcp::resend_everything() {
  next = acked;
  probe_due = true;
  if (window_reopened) ack_at = Time{};
}

void Tcp::abort(TcpHabits& habits) {
  wire::Segment reset = plain_ack();
  reset.flags |= kRst;
  habits.emit(reset);
  state = State::kClosed;
}

std::optional<wire::Segment> reset_for(const wire::Segment& segment) {
  if (segment.has(kRst) || !segment.has(kAck)) return std::nullopt;
  return wire::Segment{.sequence = segment.ack, .flags = kRst};
}

}  // namespace abreast::sim
