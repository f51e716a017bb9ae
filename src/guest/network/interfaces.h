// The network interfaces that the server is shown. They are the same on every machine.
#pragma once

#include <net/if.h>

#include <string_view>

#include "protocol/wire/address.h"

namespace abreast::guest {

struct Interface {
  int index;
  std::string_view name;  // a zero follows it
  unsigned flags;
  uint16_t hardware_type;
  wire::MacAddress mac;
  int mtu_bytes;
  wire::Ipv4Address address;
  uint8_t prefix_bits;

  bool is_loopback() const { return (flags & IFF_LOOPBACK) != 0; }
};

// The loopback, which also has ::1, and one with the service's address.
std::array<Interface, 2> interfaces();

// For ioctl() on a socket. Nothing if the request is no question about interfaces.
std::optional<long> describe_interfaces(unsigned request, void* argument);

}  // namespace abreast::guest
