// The configuration, as each part of the program wants it.
#pragma once

#include "config/config.h"
#include "launch/guest_process.h"
#include "net/packet_port.h"
#include "replica/settings.h"

namespace abreast::host {

inline constexpr size_t kMostMtuBytes = 1500;

replica::Settings replica_settings(const config::Config& config);
launch::GuestProcess::Options guest_options(const config::Config& config,
                                            size_t mtu_bytes = kMostMtuBytes);
net::PacketPort::Options port_options(const config::Config& config);

}  // namespace abreast::host
