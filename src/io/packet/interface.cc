#include "io/packet/interface.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <fstream>
#include <memory>
#include <sstream>

#include "base/error.h"
#include "io/socket/sockets.h"

namespace abreast::io {
namespace {

struct OwnAddress {
  std::string interface;
  wire::Ipv4Address address;
  uint32_t mask;
};

uint32_t value_of(const sockaddr* address) {
  return ntohl(reinterpret_cast<const sockaddr_in*>(address)->sin_addr.s_addr);
}

std::vector<OwnAddress> machines_addresses() {
  ifaddrs* first = nullptr;
  or_throw(getifaddrs(&first), "list this machine's addresses");
  std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> list(first, freeifaddrs);
  std::vector<OwnAddress> found;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    found.push_back({entry->ifa_name, {value_of(entry->ifa_addr)}, value_of(entry->ifa_netmask)});
  }
  return found;
}

}  // namespace

Interface find_ethernet_interface(const std::string& name) {
  Descriptor control(or_throw(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  auto query = [&](unsigned long what) {
    ifreq request{};
    name.copy(request.ifr_name, IFNAMSIZ - 1);
    or_throw(ioctl(control.get(), what, &request), "use the network interface " + name);
    return request;
  };
  if (query(SIOCGIFHWADDR).ifr_hwaddr.sa_family != ARPHRD_ETHER) {
    throw Error(fmt::format("Cannot use the network interface {}: it is not Ethernet.", name));
  }
  return {name, query(SIOCGIFINDEX).ifr_ifindex, static_cast<size_t>(query(SIOCGIFMTU).ifr_mtu)};
}

void refuse_if_kernel_owns(wire::Ipv4Address service_address) {
  for (const OwnAddress& own : machines_addresses()) {
    if (own.address != service_address) continue;
    throw Error(
        fmt::format("The service address {} must be removed from the interface {}, or "
                    "the kernel would reset the service's connections.",
                    service_address.text(), own.interface));
  }
}

std::vector<wire::Subnet> machines_subnets() {
  std::vector<wire::Subnet> subnets;
  for (const OwnAddress& own : machines_addresses())
    subnets.push_back({{own.address.value & own.mask}, own.mask});
  return subnets;
}

Descriptor open_packet_socket() {
  int fd = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (fd < 0 && errno == EPERM) {
    throw Error("Cannot open a packet socket without being root or having CAP_NET_RAW.");
  }
  return Descriptor(or_throw(fd, "open a packet socket"));
}

void lengthen_receive_queue(int fd, int bytes) {
  if (set_option(fd, SOL_SOCKET, SO_RCVBUFFORCE, bytes) < 0)
    set_option(fd, SOL_SOCKET, SO_RCVBUF, bytes);
}

void bind_packet_socket(const Descriptor& socket, const Interface& interface, uint16_t ether_type) {
  sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(ether_type), .sll_ifindex = interface.index};
  or_throw(bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address),
           "attach to the network interface " + interface.name);
}

int bound_index(const Descriptor& socket) {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  or_throw(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size),
           "look at a packet socket");
  return address.sll_ifindex;
}

// A port's senders are bound to no protocol, unlike a capture's or a DHCP client's socket.
bool has_packet_port(int index) {
  std::ifstream sockets("/proc/thread-self/net/packet");
  for (std::string line; std::getline(sockets, line);) {
    std::string unused;
    std::string protocol;
    int bound_to = 0;
    std::istringstream(line) >> unused >> unused >> unused >> protocol >> bound_to;
    if (protocol == "0000" && bound_to == index) return true;
  }
  return false;
}

}  // namespace abreast::io
