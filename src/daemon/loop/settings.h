// The configuration, as each part of the program wants it.
#pragma once

#include "config/config.h"
#include "io/launch/guest_process.h"
#include "io/packet/packet_port.h"
#include "protocol/environment/settings.h"

namespace abreast::daemon {

inline constexpr size_t kMostMtuBytes = 1500;

replica::Settings replica_settings(const config::Config& config);
std::vector<launch::Volume> volumes_at(const std::vector<config::Path>& paths);
launch::GuestProcess::Options guest_options(const config::Config& config,
                                            size_t mtu_bytes = kMostMtuBytes);
io::PacketPort::Options port_options(const config::Config& config);

}  // namespace abreast::daemon
