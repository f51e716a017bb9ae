// Keeps a SYN that arrived while its tuple's last connection still lived here.
//
// That happens when a client's RST is lost, as in a failover, and it dials from the same port. Its
// SYN is challenged, and it answers with a RST that ends the old connection. It would then wait a
// second or more before it sent the SYN again.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

struct EarlySyn {
  wire::InPacket record;
  std::array<uint8_t, 120> headers;  // of IP and TCP, each at most 60 bytes
  wire::Incarnation challenger;
  int64_t arrived_at_ns;
};

// The SYN must have no payload. Only the latest few thousand are kept.
void keep_early_syn(Connection& challenger, const wire::InPacket& record, Bytes headers);
// The one that this connection has just challenged, or null.
const EarlySyn* find_early_syn(const Connection& challenger);

}  // namespace abreast::guest::tcp
