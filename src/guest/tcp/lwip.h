// All that the stack asks of lwIP, in TCP's own terms. lwIP runs the state machine and the
// congestion window, and keeps the segments that are in flight or out of order.
//
// lwIP's own variables are the process's, so only one connection of all stacks can be in focus.
#pragma once

#include "guest/state_records.h"
#include "guest/tcp/segment.h"

namespace abreast::guest::tcp {

class Connection;

// lwIP may be called for a connection only while one of these exists. It makes that connection the
// only one that lwIP knows, and afterwards lets the connection settle. They don't nest.
class Focus {
 public:
  explicit Focus(Connection& connection);
  ~Focus();
  Focus(const Focus&) = delete;
  Focus& operator=(const Focus&) = delete;
};

// All but the first need the connection in focus.
namespace lwip {

void start();

// Each of these two puts the connection's block in use, though the first may decline to.
void answer_syn(Connection& connection, const Segment& syn);
void send_syn(Connection& connection);
// Only one that acknowledges that SYN.
void take_syn_ack(Connection& connection, const Segment& syn_ack);
// Any other that has passed input.h's checks. It is cut to what the connection can hold, and may
// end it.
void take_segment(Connection& connection, Segment& segment);
// Call it once the rest of the connection has caught up with take_segment().
void continue_recovery(Connection& connection, bool was_recovering, bool progressed);
bool is_recovering(const Connection& connection);

// Widens the receive window, and tells the peer if that is worth a segment.
void offer_window(Connection& connection, size_t more_bytes);
void send_delayed_ack(Connection& connection);
void abandon(Connection& connection, bool sends_reset);

// Sends all that the peer's window and the congestion window allow.
void transmit(Connection& connection);
// Takes everything in flight for lost, so that it is sent again.
void rewind(Connection& connection);
// These three follow that. They send a SYN, or a byte into a shut window; or the first segment, in
// slow start; or all that the peer's window allows.
void probe(Connection& connection);
void transmit_after_timeout(Connection& connection);
void transmit_regardless(Connection& connection);

// For a hand-over. The first two need no focus, and restore() puts the block in use.
void describe(Connection& connection, state::Connection& form);
void write_segments(Connection& connection, state::Writer& writer);
void restore(Connection& connection, const state::Connection& form);
void restore_segment(Connection& connection, const state::Segment& form, Bytes payload);

}  // namespace lwip
}  // namespace abreast::guest::tcp
