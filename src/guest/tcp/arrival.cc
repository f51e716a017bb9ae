#include "guest/tcp/arrival.h"

#include <algorithm>

#include "guest/core/machine.h"
#include "guest/core/surroundings.h"
#include "guest/tcp/transmit.h"

namespace abreast::guest::tcp {
namespace {

using OwedAck = ControlBlock::OwedAck;

constexpr uint32_t kSegmentsPerInjectedAck = 16;
constexpr uint32_t kWindowWorthTellingBytes = 4 * kMostMss;

// The edge moves only by whole segments (RFC 9293, 3.8.6.2.2). Returns how far it will move.
uint32_t update_offer(ControlBlock& block) {
  const uint32_t edge = block.received_end + block.receive_window;
  if (!precedes(edge, block.offered_end + block.mss)) {
    block.offered_window = block.receive_window;
    return edge - block.offered_end;
  }
  const bool is_overrun = precedes(block.offered_end, block.received_end);
  block.offered_window = is_overrun ? 0 : block.offered_end - block.received_end;
  return 0;
}

void take_window(ControlBlock& block, const Segment& segment) {
  const uint32_t window = uint32_t{segment.window()} << block.peer_window_shift;
  const bool is_newer =
      precedes(block.window_sequence, segment.sequence) ||
      (block.window_sequence == segment.sequence &&
       precedes(block.window_acknowledgement, segment.acknowledgement)) ||
      (block.window_acknowledgement == segment.acknowledgement && window > block.peer_window);
  if (!is_newer) return;
  block.peer_window = window;
  block.widest_peer_window = std::max(block.widest_peer_window, window);
  block.window_sequence = segment.sequence;
  block.window_acknowledgement = segment.acknowledgement;
}

bool repeat_oldest(ControlBlock& block) {
  if (!block.unacknowledged.make_oldest_due()) return false;
  block.is_timing = false;
  return true;
}

void take_duplicate_ack(ControlBlock& block) {
  if (!block.congestion.on_duplicate_ack(block.mss) || !repeat_oldest(block)) return;
  block.congestion.on_fast_retransmission(block.peer_window, block.mss);
  block.recovery_end = block.sent_end;
  block.was_rewound = false;
}

void take_progress(Connection& connection, uint32_t acknowledgement) {
  ControlBlock& block = connection.block;
  block.acknowledged_end = acknowledgement;
  drop_acknowledged(connection);
  if (!precedes(acknowledgement, block.recovery_end)) {
    block.recovery_end = acknowledgement;
    block.was_rewound = false;
  }
}

// What it shows to be lost is sent at the flush.
void take_selective_ack(Connection& connection, Download& download, const Segment& segment) {
  ControlBlock& block = connection.block;
  RetransmissionQueue& queue = block.unacknowledged;
  if (precedes(segment.acknowledgement, block.acknowledged_end)) return;
  const uint32_t arrived_bytes = download.scoreboard.take_ack(
      queue, segment.acknowledgement, block.sent_end, segment.options().sack_edges);
  while (queue.next_due() != nullptr && download.scoreboard.has_passed(*queue.next_due()))
    queue.mark_sent();
  download.losses.on_arrival(arrived_bytes);
  download.losses.on_frontier(download.scoreboard.frontier(segment.acknowledgement));
  download.buffer.on_ack(segment.acknowledgement);
  // After a timeout one ACK may cover much that had arrived long before.
  block.congestion.on_arrival(
      block.was_rewound ? std::min(arrived_bytes, 2U * block.mss) : arrived_bytes,
      connection.outstanding(), block.mss);
  if (segment.acknowledgement != block.acknowledged_end)
    take_progress(connection, segment.acknowledgement);
}

void take_ack(Connection& connection, const Segment& segment) {
  ControlBlock& block = connection.block;
  auto edge = [&] { return block.window_acknowledgement + block.peer_window; };
  const uint32_t last_edge = edge();
  take_window(block, segment);
  if (Download* download = connection.download()) [[unlikely]] {
    return take_selective_ack(connection, *download, segment);
  }
  if (precedes(block.acknowledged_end, segment.acknowledgement)) {
    block.congestion.on_progress(segment.acknowledgement - block.acknowledged_end, block.mss,
                                 block.was_rewound);
    return take_progress(connection, segment.acknowledgement);
  }
  const bool is_duplicate = segment.end() == segment.sequence && edge() == last_edge &&
                            segment.acknowledgement == block.acknowledged_end &&
                            block.sent_end != block.acknowledged_end;
  is_duplicate ? take_duplicate_ack(block) : block.congestion.forget_duplicates();
}

// Returns whether the peer must be told at once that something was cut off.
bool trim(const Connection& connection, Segment& segment) {
  const ControlBlock& block = connection.block;
  const uint32_t end = segment.end();
  if (end == segment.sequence) return false;
  const uint32_t window_left = block.received_end + block.receive_window - segment.sequence;
  if (!precedes(block.received_end, segment.sequence)) {
    segment.truncate(window_left);
    return segment.end() != end;
  }
  const bool fits = connection.has_room_out_of_order();
  segment.truncate(fits ? std::min<size_t>(window_left, segment.payload.size()) : 0);
  return segment.payload.empty();  // or else it draws a duplicate ACK anyway
}

// A network card may have merged dozens of segments. Each draws its duplicate ACK, and is kept
// apart: blocks of many sizes would let a client take the pool's worth of each.
void keep_out_of_order(Connection& connection, Segment& segment) {
  do {
    const Segment piece = segment.split_off(std::min<size_t>(segment.payload.size(), kMostMss));
    connection.block.out_of_order.keep(piece.sequence, piece.payload);
    send_ack(connection);
  } while (!segment.payload.empty() && connection.has_room_out_of_order());
}

// The payload starts no later than RCV.NXT, and ends inside the window.
void deliver(Connection& connection, uint32_t sequence, Bytes payload) {
  ControlBlock& block = connection.block;
  const Bytes fresh = payload.last(beyond(block.received_end - sequence, payload.size()));
  if (fresh.empty()) return;
  block.received_end += fresh.size();
  block.receive_window -= fresh.size();
  update_offer(block);
  connection.take_data(fresh);
}

void take_fin(Connection& connection) {
  ControlBlock& block = connection.block;
  ++block.received_end;
  block.out_of_order.clear();
  block.owed_ack = OwedAck::kAtOnce;
  block.state = block.state == State::kEstablished ? State::kCloseWait
                : block.state == State::kFinWait1  ? State::kClosing
                                                   : State::kTimeWait;
  update_offer(block);
  connection.take_fin();
}

void take_in_order(Connection& connection, const Segment& segment) {
  ControlBlock& block = connection.block;
  block.owed_ack = block.owed_ack == OwedAck::kNone ? OwedAck::kDelayed : OwedAck::kAtOnce;
  deliver(connection, segment.sequence, segment.payload);
  if (segment.has(wire::kFin)) take_fin(connection);
  while (KeptSegment* kept = block.out_of_order.first()) {
    if (precedes(block.received_end, kept->sequence)) break;
    deliver(connection, kept->sequence, kept->payload());
    block.out_of_order.drop_first();
  }
}

void take_text(Connection& connection, Segment& segment) {
  ControlBlock& block = connection.block;
  if (segment.end() == segment.sequence || connection.client_finished) {
    if (segment.sequence - block.received_end >= block.receive_window)
      block.owed_ack = OwedAck::kAtOnce;
  } else if (precedes(block.received_end, segment.sequence)) {
    keep_out_of_order(connection, segment);
  } else if (precedes(block.received_end, segment.end())) {
    take_in_order(connection, segment);
  } else {
    send_ack(connection);  // it is all old, so our ACK was lost
  }
}

void take_ack_of_everything(Connection& connection) {
  ControlBlock& block = connection.block;
  if (block.state == State::kSynReceived) {
    block.state = State::kEstablished;
    block.congestion.restart_at(CongestionWindow::kInitialSegments * block.mss);
  } else if (block.state == State::kFinWait1) {
    block.state = State::kFinWait2;
  } else if (block.state == State::kClosing) {
    block.state = State::kTimeWait;
  } else if (block.state == State::kLastAck) {
    block.state = State::kClosed;
    close_block(connection);
  }
}

}  // namespace

void take_segment(Connection& connection, Segment& segment) {
  ControlBlock& block = connection.block;
  // A client that is filling a gap waits to hear of it (RFC 5681).
  if (trim(connection, segment) ||
      (!segment.payload.empty() &&
       (!block.out_of_order.empty() || injected_one_in(kSegmentsPerInjectedAck)))) {
    block.owed_ack = OwedAck::kAtOnce;
  }
  const bool progresses = precedes(block.acknowledged_end, segment.acknowledgement);
  take_ack(connection, segment);
  if (block.unacknowledged.empty()) take_ack_of_everything(connection);
  if (!connection.has_pcb) return;
  take_text(connection, segment);
  send_due(connection);
  // RFC 6582: with the host cutting segments anew, even one lost packet is often two of ours. The
  // repeat waits for the flush, since the next ACK of the batch may show that nothing was lost.
  if (progresses && block.recovery_end != block.acknowledged_end && !block.was_rewound &&
      !connection.has_download)
    repeat_oldest(block);
}

void offer_window(Connection& connection, size_t more_bytes) {
  ControlBlock& block = connection.block;
  block.receive_window += more_bytes;
  if (update_offer(block) < kWindowWorthTellingBytes) return;
  block.owed_ack = OwedAck::kAtOnce;
  send_due(connection);
}

}  // namespace abreast::guest::tcp
