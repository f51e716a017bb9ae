// To the pair, a machine's mount of the volumes is one more TCP client. Its addresses are martians,
// which Ingress drops. So only a machine's own tunnel can bring such a segment, and no client can.
#pragma once

#include "protocol/wire/address.h"

namespace abreast::wire {

// 127.128.0.0/9.
inline constexpr uint32_t kMountNetwork = 0x7f800000;
inline constexpr uint32_t kMountHostBits = 0x007fffff;
inline bool is_mount(Ipv4Address address) {
  return (address.value & ~kMountHostBits) == kMountNetwork;
}

// These ports exist only for mounts, so the server may use the same numbers.
inline constexpr uint16_t kFileServerPort = 1;
// A segment for this one only shows that its mount is alive. TCP never sees it, so no window can
// hold it up.
inline constexpr uint16_t kSignOfLifePort = 2;

}  // namespace abreast::wire
