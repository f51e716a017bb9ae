#include "guest/tcp/handshake.h"

#include "guest/core/machine.h"
#include "guest/core/surroundings.h"
#include "guest/tcp/transmit.h"
#include "protocol/wire/ipv4.h"

namespace abreast::guest::tcp::handshake {
namespace {

constexpr uint16_t kAssumedMss = 536;  // RFC 9293, 3.7.1
constexpr int kLeastMss = 48;

uint32_t choose_start(const Connection& connection) {
  return injecting(Inject::kStack)
             ? injected_below(UINT32_MAX)
             : keyed_hash(HashUse::kInitialSequence, connection.incarnation());
}

void open_block(Connection& connection, State state, uint32_t initial) {
  connection.has_pcb = true;
  connection.written_end = initial + 1;
  connection.block = {.state = state,
                      .acknowledged_end = initial,
                      .sent_end = initial,
                      .segments_end = initial,
                      .window_acknowledgement = initial,
                      .recovery_end = initial,
                      .mss = std::min(kAssumedMss, own_mss()),
                      .receive_window = ReceiveWindow::kLeastBytes,
                      .offered_window = ReceiveWindow::kLeastBytes,
                      .offered_window_shift = ReceiveWindow::kShift};
}

void take_syn(Connection& connection, const Segment& syn) {
  ControlBlock& block = connection.block;
  block.received_end = syn.sequence + 1;
  block.window_sequence = syn.sequence - 1;  // so that the next segment's window counts
  block.peer_window = block.widest_peer_window = syn.window();
  const wire::SynOptions options = syn.options().syn;
  block.scales_window = options.window_shift != wire::SynOptions::kNoScaling;
  if (block.scales_window) {
    constexpr uint8_t kMostShift = 14;
    block.peer_window_shift = std::min(options.window_shift, kMostShift);
  }
  const int mss = std::min(options.mss != 0 ? options.mss : kAssumedMss, own_mss());
  block.mss =
      std::max(mss - (connection.has_timestamps ? wire::Timestamps::kPaddedBytes : 0), kLeastMss);
}

}  // namespace

uint16_t own_mss() {
  return std::min<size_t>(kMostMss,
                          surroundings().mtu_bytes - wire::kIpHeaderBytes - kTcpHeaderBytes);
}

void answer_syn(Connection& connection, const Segment& syn) {
  open_block(connection, State::kSynReceived,
             connection.has_shared_tuple ? syn.acknowledgement : choose_start(connection));
  take_syn(connection, syn);
  add_segment(connection, 0, wire::kSyn | wire::kAck);
  send_due(connection);
}

void send_syn(Connection& connection) {
  open_block(connection, State::kSynSent, choose_start(connection));
  connection.block.peer_window = UINT16_MAX;
  add_segment(connection, 0, wire::kSyn);
  send_due(connection);
  // The SYN may wait for ARP or for a checkpoint, which says nothing of the path.
  connection.block.is_timing = false;
}

void take_syn_ack(Connection& connection, const Segment& syn_ack) {
  ControlBlock& block = connection.block;
  take_syn(connection, syn_ack);
  block.state = State::kEstablished;
  block.acknowledged_end = block.recovery_end = block.sent_end;
  drop_acknowledged(connection);
  block.congestion.restart_at(CongestionWindow::kInitialSegments * block.mss);
  send_ack(connection);
}

}  // namespace abreast::guest::tcp::handshake
