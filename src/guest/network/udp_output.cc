#include "guest/network/udp_output.h"

#include "guest/core/machine.h"
#include "guest/threads/scheduler.h"
#include "protocol/wire/ipv4.h"
#include "protocol/wire/tcp.h"

namespace abreast::guest::udp {

// In the form of a segment: see wire::kDatagramFlags.
void send_to_host(const wire::Tuple& tuple, Bytes payload) {
  std::array<uint8_t, wire::kIpHeaderBytes> ip{4 << 4 | wire::kIpHeaderBytes / 4};
  std::array<uint8_t, 20> segment{};
  wire::store16(&ip[2], ip.size() + segment.size() + payload.size());
  ip[9] = wire::kProtocolTcp;
  wire::store32(&ip[12], control().service_address);
  wire::store32(&ip[16], tuple.client.value);
  wire::store16(segment.data(), tuple.service_port);
  wire::store16(&segment[2], tuple.client_port);
  segment[12] = segment.size() / 4 << 4;
  segment[13] = wire::kDatagramFlags;
  send_record({bytes_of(wire::OutPacket{.batches_ahead = batches_ahead()}), ip, segment, payload});
}

}  // namespace abreast::guest::udp
