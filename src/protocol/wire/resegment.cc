#include "protocol/wire/resegment.h"

#include "protocol/wire/ethernet.h"
#include "protocol/wire/ipv4.h"
#include "protocol/wire/tcp.h"

namespace abreast::wire {
namespace {

bool is_too_long_datagram(const Frame& frame, size_t mtu_bytes) {
  const auto header = frame.type == kEtherTypeIpv4 ? parse_ip_header(frame.payload) : std::nullopt;
  return header && header->protocol == kProtocolUdp && header->total_bytes > mtu_bytes;
}

std::vector<Buffer> frames_of_fragments(const Frame& whole, size_t mtu_bytes) {
  std::vector<Buffer> frames;
  for (const Buffer& piece : fragment(whole.payload, mtu_bytes))
    append_frame(frames.emplace_back(), {whole.destination, whole.source, whole.type, piece});
  return frames;
}

}  // namespace

std::vector<Buffer> resegment(Bytes frame, size_t mtu_bytes) {
  constexpr size_t kPlainHeadersBytes = 40;
  const std::optional<Frame> outer = parse_frame(frame);
  if (outer && is_too_long_datagram(*outer, mtu_bytes))
    return frames_of_fragments(*outer, mtu_bytes);
  const auto packet =
      outer && outer->type == kEtherTypeIpv4 ? parse_packet(outer->payload) : std::nullopt;
  if (!packet || packet->headers().size() >= mtu_bytes) return {};
  const Segment& whole = packet->segment;
  const size_t mss = std::min<size_t>(whole.options.mss, mtu_bytes - kPlainHeadersBytes);
  if (packet->bytes.size() <= mtu_bytes && mss == whole.options.mss) return {};

  Segment piece = whole;
  piece.options.mss = static_cast<uint16_t>(mss);
  piece.may_fragment = (load16(&packet->bytes[6]) & kDontFragment) == 0;
  std::vector<Buffer> frames;
  Bytes left = whole.payload;
  do {
    piece.payload = left.first(std::min(left.size(), mtu_bytes - packet->headers().size()));
    left = left.subspan(piece.payload.size());
    piece.flags = left.empty() ? whole.flags : whole.flags & ~(kFin | kPush);
    append_frame(frames.emplace_back(), {outer->destination, outer->source, outer->type});
    append_packet(frames.back(), piece);
    piece.sequence = piece.sequence + piece.payload.size();
    ++piece.ip_id;
  } while (!left.empty());
  return frames;
}

}  // namespace abreast::wire
