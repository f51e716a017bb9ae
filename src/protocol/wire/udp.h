// UDP as it is on the clients' network. Everywhere else a datagram has the form of a segment: see
// kDatagramFlags.
#pragma once

#include "protocol/wire/tcp.h"

namespace abreast::wire {

// Gives nothing for anything but a whole, unfragmented datagram with sound lengths and, unless that
// is trusted, a right checksum or none. The IP header's checksum is not looked at.
std::optional<Segment> parse_datagram(Bytes packet, bool checksum_trusted);

// A whole IPv4 packet, checksums included. It may be fragmented.
Buffer make_udp_packet(const Segment& datagram);

}  // namespace abreast::wire
