// A frame that a PacketPort has received.
#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace abreast::io {

struct Frame {
  // From the Ethernet header on, and valid until the next receive(). Offloads make frames of 64
  // KiB.
  Bytes bytes;
  // The TCP checksum is not to be checked: the device has done so, or it was never filled in
  // because the frame never left this machine.
  bool checksum_trusted = false;
  Duration arrived_at{};  // since 1970, by the wall clock
  // It belongs to some VLAN, and so not to this interface. A tag for VLAN 0 only gives a priority:
  // as in Linux, any number of those count for nothing, and `bytes` has none of them.
  bool vlan_tagged = false;
};

// By TP_STATUS_* and the outer tag, which the kernel has taken out.
Frame make_frame(MutableBytes bytes, uint32_t status, uint16_t outer_tag, Duration arrived_at);

}  // namespace abreast::io
