// A kernel VXLAN, for networks that can't move an address: it joins the machines and the clients'
// router in one Ethernet, on which the service's address moves by ARP as it does on a flat network.
//
// Each machine names the routers. A router names nobody, and learns from the primary's
// announcements where the service is. So machines can come and go without a change to any router.
// Only for both replicas to hear the clients must it name the machines, and then it floods to all.
//
// The interface outlives the process, and is replaced only if its settings have changed and no
// replica is using it. All of this needs CAP_NET_ADMIN, and throws Error.
#pragma once

#include <string>

#include "config/config.h"

namespace abreast::io {

// On a machine.
void join_overlay(const std::string& interface, const config::Overlay& overlay);

// On a router, which gets `address` in a subnet that must hold the services' addresses.
// It floods to `machines`, and to no others.
void route_to_overlay(const std::string& interface, const config::Overlay& overlay,
                      wire::Ipv4Address address, uint8_t prefix_bits,
                      const std::vector<wire::Ipv4Address>& machines);

// On a router that floods: has clients' bare ACKs, which are half of their packets, go to each
// service's primary alone. Returns false if `nft` is missing or the kernel can't do that.
bool spare_backups_the_acks(const std::string& interface);

}  // namespace abreast::io
