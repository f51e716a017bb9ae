// UDP, to and from the peers in outbound.allow, and within the server.
#pragma once

#include "base/bytes.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest::udp {

// Gives a descriptor. `type` is that of socket(), for its flags.
[[nodiscard]] long open_socket(int family, int type);

// Call it before the batch's packets are taken.
void begin_batch(const wire::Batch& batch);
// A datagram from the network, or else an ICMP error about one. See wire::kDatagramFlags.
void receive(const wire::Tuple& tuple, Bytes payload, int error);

}  // namespace abreast::guest::udp
