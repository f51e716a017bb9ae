// Cuts what the server has written into segments, and sends them as the windows allow. Sender and
// Timers decide when. The connection must be in focus, and have its block in use.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

// Sends all that the peer's window and the congestion window allow.
void transmit(Connection& connection);
// The same, but only segments that have been cut already; or else an ACK, if one can't wait.
void send_due(Connection& connection);
void send_ack(Connection& connection);

// Takes everything in flight for lost, so that it is sent again.
void rewind(Connection& connection);
// These three follow that. They send a SYN, or a byte into a shut window; or the first segment, in
// slow start; or all that the peer's window allows.
void probe(Connection& connection);
void transmit_after_timeout(Connection& connection);
void transmit_regardless(Connection& connection);

// Queues the next segment. The caller fills its payload.
KeptSegment& add_segment(Connection& connection, size_t payload_bytes, uint8_t flags);
// Call it when SND.UNA has moved.
void drop_acknowledged(Connection& connection);
// Frees the segments, and takes the block out of use.
void close_block(Connection& connection);

}  // namespace abreast::guest::tcp
