// A kernel VXLAN, for networks that can't move an address: it joins the machines and the clients'
// router in one Ethernet, on which the service's address moves by ARP as it does on a flat network.
//
// Each machine names the routers. A router names nobody, and learns from the primary's
// announcements where the service is. So machines can come and go without a change to any router.
//
// The interface outlives the process, and is replaced only if its settings have changed. All of
// this needs CAP_NET_ADMIN, and throws Error.
#pragma once

#include <string>

#include "config/config.h"

namespace abreast::net {

// On a machine.
void join_overlay(const std::string& interface, const config::Overlay& overlay);

// On a router, which gets `address` in a subnet that must hold the services' addresses.
void route_to_overlay(const std::string& interface, const config::Overlay& overlay,
                      wire::Ipv4Address address, uint8_t prefix_bits);

}  // namespace abreast::net
