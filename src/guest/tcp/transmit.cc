// A segment is cut only when it can leave at once, to fit the windows exactly. So those that wait
// in the queue are repeats, or a FIN.
#include "guest/tcp/transmit.h"

#include <algorithm>

#include "guest/core/machine.h"
#include "guest/core/surroundings.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {
namespace {

// Tiny segments cost far more memory than the bytes that they count for.
constexpr int kMaxSegmentsInFlight = 176;  // full ones make about kSendBufferBytes
constexpr size_t kManySegments = 1 << 18;
constexpr int kMaxSegmentsInFlightAmongMany = 4;
constexpr uint32_t kSegmentsPerInjectedCut = 16;

// How much of the peer's window the segment needs.
uint32_t reach_of(const ControlBlock& block, const KeptSegment& segment) {
  return segment.payload_end() - block.acknowledged_end;
}

// How far beyond SND.UNA the congestion window reaches.
uint32_t congestion_reach(const Connection& connection) {
  const Download* download = connection.download();
  return connection.block.congestion.bytes() +
         (download != nullptr ? download->scoreboard.departed_bytes() : 0);
}

uint32_t usable_window(const Connection& connection) {
  return std::min(connection.block.peer_window, congestion_reach(connection));
}

bool may_add_segment(const Connection& connection) {
  const int most = connection.has_download
                       ? std::clamp<int>(connection.outstanding() / 1024, kMaxSegmentsInFlight,
                                         Scoreboard::kMostSegments)
                       : kMaxSegmentsInFlight;
  return connection.block.unacknowledged.size() <
         (connection.stack().segment_count < kManySegments ? most : kMaxSegmentsInFlightAmongMany);
}

size_t room_to_send(const Connection& connection) {
  const ControlBlock& block = connection.block;
  if (!may_add_segment(connection)) return 0;
  const size_t allowance = connection.stack().flight_budget.allowance(connection);
  return beyond(block.segments_end - block.acknowledged_end,
                std::min<size_t>(usable_window(connection), allowance));
}

void cut_segment(Connection& connection, size_t bytes) {
  connection.unsent.peek(add_segment(connection, bytes, wire::kAck | wire::kPush).payload());
  connection.unsent.drop(bytes);
}

void note_ack_sent(ControlBlock& block) {
  block.offered_end = block.received_end + block.offered_window;
  block.owed_ack = ControlBlock::OwedAck::kNone;
}

// Unless `first_bytes` is 0, it leaves as two packets this once.
void send_next_due(Connection& connection, size_t first_bytes = 0) {
  ControlBlock& block = connection.block;
  KeptSegment& segment = *block.unacknowledged.next_due();
  Output& output = connection.stack().output;
  const Bytes payload = segment.payload();
  round_trip::note_sent(connection, segment.sequence);
  if (first_bytes != 0)
    output.send_segment(connection, segment.sequence, segment.flags, payload.first(first_bytes));
  output.send_segment(connection, segment.sequence + first_bytes, segment.flags,
                      payload.subspan(first_bytes));
  if (precedes(block.sent_end, segment.end())) block.sent_end = segment.end();
  block.unacknowledged.mark_sent();
  note_ack_sent(block);
}

// Sends what is due of the first `window` bytes that are unacknowledged.
void send_due_within(Connection& connection, uint32_t window) {
  const ControlBlock& block = connection.block;
  while (const KeptSegment* due = block.unacknowledged.next_due()) {
    if (reach_of(block, *due) > window) break;
    send_next_due(connection);
  }
}

// One repeat may always be on its way, or a window that has shrunk would keep a gap open.
void repeat_lost(Connection& connection, Download& download) {
  ControlBlock& block = connection.block;
  const KeptSegment* due = block.unacknowledged.due_tail();
  const uint32_t sent_bytes =
      (due != nullptr ? due->end() : block.sent_end) - block.acknowledged_end;
  while (!download.scoreboard.has_repeat_in_flight() || sent_bytes < congestion_reach(connection)) {
    KeptSegment* lost = download.scoreboard.take_lost(block.sent_end, block.mss);
    if (lost == nullptr) return;
    // What left before the window last shrank says nothing of its present size.
    if (download.losses.on_loss(lost->bytes) && !precedes(lost->sequence, block.recovery_end)) {
      block.congestion.on_congestion(sent_bytes, block.mss);
      block.recovery_end = block.sent_end;
    }
    round_trip::note_sent(connection, lost->sequence);
    connection.stack().output.send_segment(connection, lost->sequence, lost->flags,
                                           lost->payload());
  }
}

// With nothing in flight, no ACK would come to make room for a segment that the windows have shrunk
// below.
void fit_oldest_segment(Connection& connection) {
  ControlBlock& block = connection.block;
  RetransmissionQueue& queue = block.unacknowledged;
  if (queue.empty() || queue.has_any_in_flight() || block.peer_window == 0) return;
  const uint32_t reach = reach_of(block, *queue.oldest());
  // One that was cut before the MSS fell may be more than the whole congestion window.
  block.congestion.raise_to(reach);
  if (reach <= block.peer_window) return;
  // A client could have each byte made a segment. It can as well trim this one by itself.
  if (!may_add_segment(connection)) return send_due_within(connection, reach);
  queue.split_oldest(block.acknowledged_end + block.peer_window - queue.oldest()->sequence);
  ++connection.stack().segment_count;
}

void queue_fin(Connection& connection) {
  ControlBlock& block = connection.block;
  // Only one twin's FIN may have been held up until after the client's. Both go by what the server
  // did, so that both end in TIME_WAIT.
  block.state = block.state != State::kCloseWait   ? State::kFinWait1
                : connection.server_finished_first ? State::kClosing
                                                   : State::kLastAck;
  if (KeptSegment* last = block.unacknowledged.newest_if_due()) {
    noted(*last).flags |= wire::kFin;
    ++block.segments_end;
  } else {
    add_segment(connection, 0, wire::kAck | wire::kFin);
  }
  send_due(connection);
}

}  // namespace

KeptSegment& add_segment(Connection& connection, size_t payload_bytes, uint8_t flags) {
  ControlBlock& block = connection.block;
  KeptSegment& segment = KeptSegment::make(block.segments_end, payload_bytes, flags);
  block.unacknowledged.append(segment);
  block.segments_end = segment.end();
  ++connection.stack().segment_count;
  return segment;
}

void drop_acknowledged(Connection& connection) {
  RetransmissionQueue& queue = connection.block.unacknowledged;
  const int before = queue.size();
  queue.drop_acknowledged(connection.block.acknowledged_end);
  connection.stack().segment_count -= before - queue.size();
}

void close_block(Connection& connection) {
  connection.stack().segment_count -= connection.block.unacknowledged.size();
  connection.block.unacknowledged.clear();
  connection.block.out_of_order.clear();
  connection.end_download();
  connection.has_pcb = false;
}

void send_ack(Connection& connection) {
  connection.stack().output.send_empty_segment(connection, EmptySegment::kAck);
  note_ack_sent(connection.block);
}

void send_due(Connection& connection) {
  send_due_within(connection, usable_window(connection));
  if (connection.block.owed_ack == ControlBlock::OwedAck::kAtOnce) send_ack(connection);
}

void transmit(Connection& connection) {
  const ControlBlock& block = connection.block;
  Download* download = connection.download();
  if (download != nullptr) [[unlikely]] {
    repeat_lost(connection, *download);
  }
  fit_oldest_segment(connection);
  send_due(connection);
  while (!connection.unsent.empty() && block.unacknowledged.next_due() == nullptr) {
    size_t bytes =
        std::min({connection.unsent.size(), size_t{block.mss}, room_to_send(connection)});
    if (bytes == 0) break;
    size_t cut = injected_one_in(kSegmentsPerInjectedCut) ? bytes - injected_below(bytes) : bytes;
    // The host passes on a retransmission as it comes, so a small write must be kept whole.
    const bool whole = bytes == connection.unsent.size();
    if (download != nullptr) download->losses.on_first_sent(block.segments_end);
    cut_segment(connection, whole ? bytes : cut);
    send_next_due(connection, whole && cut < bytes ? cut : 0);
  }
  if (connection.server_finished && connection.unsent.empty() && !block.has_queued_fin())
    queue_fin(connection);
}

// The first transmission goes on being timed. On a slow path that is the only sample there will be.
void rewind(Connection& connection) {
  ControlBlock& block = connection.block;
  block.unacknowledged.make_all_due();
  block.congestion.leave_recovery();
  // A client may throw away what it has SACKed.
  if (Download* download = connection.download()) download->scoreboard.clear();
  block.recovery_end = block.sent_end;
  block.was_rewound = !block.unacknowledged.empty();
}

void probe(Connection& connection) {
  const ControlBlock& block = connection.block;
  if (block.unacknowledged.empty() && !connection.unsent.empty()) cut_segment(connection, 1);
  if (const KeptSegment* oldest = block.unacknowledged.oldest())
    send_due_within(connection, reach_of(block, *oldest));
}

void transmit_after_timeout(Connection& connection) {
  ControlBlock& block = connection.block;
  if (connection.retransmissions == 0)
    block.congestion.halve_threshold(block.sent_end - block.acknowledged_end, block.mss);
  block.congestion.restart_at(block.mss);
  transmit(connection);
}

void transmit_regardless(Connection& connection) {
  ControlBlock& block = connection.block;
  block.congestion.raise_to(CongestionWindow::kInitialSegments * block.mss);
  fit_oldest_segment(connection);
  send_due_within(connection, block.peer_window);
  transmit(connection);
}

}  // namespace abreast::guest::tcp
