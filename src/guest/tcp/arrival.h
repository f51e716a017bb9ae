// What a segment does to its connection (RFC 9293, 3.10.7.4), and the window that invites the next.
// The connection must be in focus, and have its block in use.
#pragma once

#include "guest/tcp/connection.h"
#include "guest/tcp/segment.h"

namespace abreast::guest::tcp {

// One with an ACK, and neither SYN nor RST, that has passed input.h's checks. It is cut to what the
// connection can hold, and may end the connection.
void take_segment(Connection& connection, Segment& segment);

// Widens the receive window, and tells the peer if that is worth a segment.
void offer_window(Connection& connection, size_t more_bytes);

}  // namespace abreast::guest::tcp
