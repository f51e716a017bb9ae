// Socket options, and the TCP connections that links are made of.
#pragma once

#include <sys/socket.h>

#include "base/descriptor.h"
#include "base/time.h"
#include "config/socket_address.h"

namespace abreast::io {

inline constexpr wire::Ipv4Address kLoopback{0x7f000001};

template <typename Value>
int set_option(int fd, int level, int option, const Value& value) {
  return setsockopt(fd, level, option, &value, sizeof value);
}

// Gives, and clears, the error number that is pending on a socket.
int take_socket_error(int fd);

// All of these sockets are non-blocking.
// Throws Error, which says whom it could not listen for.
Descriptor listen_on(config::SocketAddress address, const std::string& whom = "other replicas");
config::SocketAddress local_address(const Descriptor& socket);

// These two give no descriptor, and set errno, if they fail.
Descriptor start_connecting(config::SocketAddress address);
Descriptor accept_connection(const Descriptor& listener);

// start_connecting() does this by itself.
void tune_for_link(int fd);
// Part of that. A listener needs it too, or its connections begin with the machine's algorithm.
// Sets errno if it fails.
bool choose_congestion_control(int fd);

// The shortest that the kernel has measured on a TCP connection. Zero if it has not.
Duration least_round_trip(int fd);
// How much of what was sent the other machine has acknowledged.
uint64_t acknowledged_bytes(int fd);
// Of a connection that is tuned for the link, and so is probed each second while it is idle.
bool is_answered(int fd);
bool has_unanswered_probes(int fd);
// Likewise: the other machine has ignored what was sent for 300 ms, or two probes. A process there
// that is only busy, or reads nothing, is not taken for that.
bool is_stalled(int fd);
// Something awaits an acknowledgement, and none has come for that long.
bool is_unanswered_for(int fd, Duration time);

// Lets its packets pass others in this machine's queues, and in those of switches that care.
void give_priority(int fd);

}  // namespace abreast::io
