#include "protocol/wire/ethernet.h"

#include <algorithm>

#include "protocol/wire/big_endian.h"

namespace abreast::wire {
namespace {

// Ethernet hardware, IPv4, and the lengths of their addresses.
constexpr std::array<uint8_t, 6> kArpPreamble = {0, 1, 8, 0, 6, 4};
constexpr uint16_t kEthernet = 1;
constexpr uint16_t kIeee802 = 6;  // which Linux takes for the same (RFC 2225)
constexpr uint16_t kArpRequest = 1;
constexpr uint16_t kArpReply = 2;

MacAddress load_mac(const uint8_t* at) {
  MacAddress mac;
  std::copy_n(at, mac.size(), mac.begin());
  return mac;
}

}  // namespace

std::optional<Frame> parse_frame(Bytes bytes) {
  if (bytes.size() < kEthernetHeaderBytes) return std::nullopt;
  return Frame{.destination = load_mac(&bytes[0]),
               .source = load_mac(&bytes[6]),
               .type = load16(&bytes[12]),
               .payload = bytes.subspan(kEthernetHeaderBytes)};
}

void append_frame(Buffer& out, const Frame& frame) {
  std::array<uint8_t, kEthernetHeaderBytes> header;
  std::ranges::copy(frame.destination, &header[0]);
  std::ranges::copy(frame.source, &header[6]);
  store16(&header[12], frame.type);
  append(out, header);
  append(out, frame.payload);
}

std::optional<Arp> parse_arp(Bytes payload) {
  if (payload.size() < kArpBytes) return std::nullopt;
  const uint16_t hardware = load16(payload.data());
  if ((hardware != kEthernet && hardware != kIeee802) ||
      !std::ranges::equal(payload.subspan(2, 4), Bytes(kArpPreamble).subspan(2))) {
    return std::nullopt;
  }
  uint16_t operation = load16(&payload[6]);
  if (operation != kArpRequest && operation != kArpReply) return std::nullopt;
  return Arp{.is_reply = operation == kArpReply,
             .sender_mac = load_mac(&payload[8]),
             .sender = {load32(&payload[14])},
             .target_mac = load_mac(&payload[18]),
             .target = {load32(&payload[24])}};
}

void append_arp(Buffer& out, const Arp& arp) {
  std::array<uint8_t, kArpBytes> bytes;
  std::ranges::copy(kArpPreamble, &bytes[0]);
  store16(&bytes[6], arp.is_reply ? kArpReply : kArpRequest);
  std::ranges::copy(arp.sender_mac, &bytes[8]);
  store32(&bytes[14], arp.sender.value);
  std::ranges::copy(arp.target_mac, &bytes[18]);
  store32(&bytes[24], arp.target.value);
  append(out, bytes);
}

}  // namespace abreast::wire
