// A peer's frame, into UDP's parser. What parses must come through Ingress unchanged, however it is
// fragmented on the way.
#include "fuzz/entry.h"
#include "protocol/wire/ingress.h"
#include "protocol/wire/udp.h"
#include "support/packets.h"

void abreast::fuzz(Bytes input) {
  const std::vector<wire::Destination> everybody{{{{0}, 0}}};
  const auto frame = wire::parse_frame(input);
  if (!frame) return;
  wire::Ingress(support::kServiceAddress, {}, &everybody).take(frame->payload, true, {});
  const size_t mtu_bytes = 68 + input.front();
  wire::fragment(frame->payload, mtu_bytes);
  wire::parse_datagram(frame->payload, false);
  auto datagram = wire::parse_datagram(frame->payload, true);
  if (!datagram || datagram->payload.size() > wire::kMaxDatagramBytes) return;

  datagram->source = support::kClientAddress;
  datagram->destination = support::kServiceAddress;
  wire::Ingress ingress(support::kServiceAddress, {}, &everybody);
  std::optional<wire::Packet> taken;
  for (const Buffer& piece : wire::fragment(wire::make_udp_packet(*datagram), mtu_bytes)) {
    ABREAST_CHECK(!taken && piece.size() <= mtu_bytes);
    taken = ingress.take(piece, false, {});
  }
  ABREAST_CHECK(taken && taken->segment.is_datagram() &&
                std::ranges::equal(taken->segment.payload, datagram->payload));
}
