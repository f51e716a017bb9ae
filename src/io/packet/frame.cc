#include "io/packet/frame.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include <cstring>

#include "protocol/wire/big_endian.h"

namespace abreast::io {
namespace {

constexpr uint16_t kVlanBits = 0x0fff;

// Says whether that left no tag.
bool remove_priority_tags(MutableBytes& frame) {
  constexpr size_t kTypeAt = 2 * ETH_ALEN;
  constexpr size_t kTagBytes = 4;
  for (; frame.size() >= ETH_HLEN + kTagBytes; frame = frame.subspan(kTagBytes)) {
    const uint16_t type = wire::load16(&frame[kTypeAt]);
    if (type != ETH_P_8021Q && type != ETH_P_8021AD) break;
    if ((wire::load16(&frame[ETH_HLEN]) & kVlanBits) != 0) return false;
    std::memmove(&frame[kTagBytes], frame.data(), kTypeAt);
  }
  return true;
}

}  // namespace

Frame make_frame(MutableBytes bytes, uint32_t status, uint16_t outer_tag, Duration arrived_at) {
  const bool in_vlan = ((status & TP_STATUS_VLAN_VALID) != 0 && (outer_tag & kVlanBits) != 0) ||
                       !remove_priority_tags(bytes);
  return {.bytes = bytes,
          .checksum_trusted = (status & (TP_STATUS_CSUMNOTREADY | TP_STATUS_CSUM_VALID)) != 0,
          .arrived_at = arrived_at,
          .vlan_tagged = in_vlan};
}

}  // namespace abreast::io
