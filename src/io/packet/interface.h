// Kernel network interfaces, and packet sockets on them. All of this throws Error.
#pragma once

#include <string>
#include <vector>

#include "base/descriptor.h"
#include "protocol/wire/destination.h"

namespace abreast::io {

struct Interface {
  std::string name;
  int index = 0;
  size_t mtu = 0;
};

Interface find_ethernet_interface(const std::string& name);

// The kernel would answer the service's clients itself, with resets.
void refuse_if_kernel_owns(wire::Ipv4Address service_address);

// Those of the addresses that its interfaces have now.
std::vector<wire::Subnet> machines_subnets();

// A non-blocking socket that receives nothing until it is bound with an `ether_type` other than 0.
Descriptor open_packet_socket();
// Without CAP_NET_ADMIN the queue is as long as the machine's settings let it be.
void lengthen_receive_queue(int fd, int bytes);
void bind_packet_socket(const Descriptor& socket, const Interface& interface, uint16_t ether_type);
// The index of its interface, or -1 once that has been deleted.
int bound_index(const Descriptor& socket);
// Whether any process, this one included, has a PacketPort on it.
bool has_packet_port(int index);

}  // namespace abreast::io
