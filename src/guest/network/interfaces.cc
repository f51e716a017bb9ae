#include "guest/network/interfaces.h"

#include <net/if_arp.h>
#include <sys/ioctl.h>

#include "guest/core/machine.h"
#include "guest/network/endpoint.h"

namespace abreast::guest {
namespace {

sockaddr as_sockaddr(uint32_t address) {
  return std::bit_cast<sockaddr>(Endpoint{{address}}.in_family(AF_INET).ipv4);
}

// Says whether it knows the request.
bool answer(unsigned request, const Interface& interface, ifreq& form) {
  switch (request) {
    case SIOCGIFNAME:
      form.ifr_name[interface.name.copy(form.ifr_name, IFNAMSIZ)] = 0;
      return true;
    case SIOCGIFINDEX:
      form.ifr_ifindex = interface.index;
      return true;
    case SIOCGIFFLAGS:
      form.ifr_flags = static_cast<short>(interface.flags);
      return true;
    case SIOCGIFMTU:
      form.ifr_mtu = interface.mtu_bytes;
      return true;
    case SIOCGIFMETRIC:
    case SIOCGIFTXQLEN:
      form.ifr_metric = 0;
      return true;
    case SIOCGIFADDR:
    case SIOCGIFDSTADDR:
      form.ifr_addr = as_sockaddr(interface.address.value);
      return true;
    case SIOCGIFBRDADDR:
      form.ifr_broadaddr = as_sockaddr(INADDR_ANY);
      return true;
    case SIOCGIFNETMASK:
      form.ifr_netmask = as_sockaddr(UINT32_MAX << (32 - interface.prefix_bits));
      return true;
    case SIOCGIFHWADDR:
      form.ifr_hwaddr = {.sa_family = interface.hardware_type};
      copy_bytes(interface.mac, form.ifr_hwaddr.sa_data);
      return true;
    default:
      return false;
  }
}

long list(ifconf& room) {
  int bytes = 0;
  for (const Interface& interface : interfaces()) {
    ifreq form{};
    answer(SIOCGIFNAME, interface, form);
    answer(SIOCGIFADDR, interface, form);
    if (room.ifc_buf != nullptr) {
      if (room.ifc_len < bytes + int{sizeof form}) break;
      std::memcpy(room.ifc_buf + bytes, &form, sizeof form);
    }
    bytes += sizeof form;
  }
  room.ifc_len = bytes;
  return 0;
}

}  // namespace

std::array<Interface, 2> interfaces() {
  constexpr unsigned kWorks = IFF_UP | IFF_RUNNING;
  const wire::Ipv4Address service{control().service_address};
  wire::MacAddress mac{0x02};  // locally administered. No frame has it
  wire::store32(&mac[2], service.value);
  return {{{1, "lo", kWorks | IFF_LOOPBACK, ARPHRD_LOOPBACK, {}, 65536, kLoopback, 8},
           {2, "eth0", kWorks, ARPHRD_ETHER, mac, 1500, service, 32}}};
}

std::optional<long> describe_interfaces(unsigned request, void* argument) {
  if (request == SIOCGIFCONF) return list(*static_cast<ifconf*>(argument));
  if (ifreq scratch{}; !answer(request, interfaces().front(), scratch)) return std::nullopt;
  ifreq& form = *static_cast<ifreq*>(argument);
  for (const Interface& interface : interfaces()) {
    const bool is_meant = request == SIOCGIFNAME
                              ? form.ifr_ifindex == interface.index
                              : std::strncmp(form.ifr_name, interface.name.data(), IFNAMSIZ) == 0;
    if (is_meant) return answer(request, interface, form), 0;
  }
  return -ENODEV;
}

}  // namespace abreast::guest
