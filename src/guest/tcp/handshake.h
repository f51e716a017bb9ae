// The SYNs with which a connection begins. It must be in focus.
#pragma once

#include "guest/tcp/connection.h"
#include "guest/tcp/segment.h"

namespace abreast::guest::tcp::handshake {

// Each of these two puts the connection's block in use.
void answer_syn(Connection& connection, const Segment& syn);
void send_syn(Connection& connection);
// Only one that acknowledges that SYN.
void take_syn_ack(Connection& connection, const Segment& syn_ack);

// The most payload that this machine takes in a segment.
uint16_t own_mss();

}  // namespace abreast::guest::tcp::handshake
