// A client's frame, into the bare parsers. What parses must mean the same when it is built again.
#include <algorithm>

#include "fuzz/entry.h"
#include "protocol/wire/ingress.h"
#include "support/packets.h"

void abreast::fuzz(Bytes input) {
  auto frame = wire::parse_frame(input);
  if (!frame) return;
  if (auto arp = wire::parse_arp(frame->payload)) {
    Buffer built;
    wire::append_arp(built, *arp);
    constexpr uint8_t kIeee802 = 6;  // a hardware type that means the same as Ethernet's
    if (frame->payload[1] == kIeee802) built[1] = kIeee802;
    ABREAST_CHECK(std::ranges::equal(built, frame->payload.first(built.size())));
  }
  wire::Ingress(support::kServiceAddress).take(frame->payload, false, {});
  auto packet = wire::parse_packet(frame->payload);
  if (!packet) return;
  wire::ip_checksum_is_right(*packet);
  wire::tcp_checksum_is_right(*packet);

  Buffer built = support::packet_of(packet->segment);
  wire::Packet again = wire::parse_packet(built).value();
  ABREAST_CHECK(wire::ip_checksum_is_right(again) && wire::tcp_checksum_is_right(again));
  ABREAST_CHECK(support::packet_of(again.segment) == built);
  ABREAST_CHECK(std::ranges::equal(again.segment.payload, packet->segment.payload));
}
