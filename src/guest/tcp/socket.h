// What listeners and connections have in common, and the calls that work on sockets.
#pragma once

#include <sys/socket.h>

#include "guest/core/clock.h"
#include "guest/files/file.h"
#include "wire/address.h"

namespace abreast::guest::tcp {

inline constexpr size_t kSendBufferBytes = 256 << 10;

// A connection starts with its listener's.
struct SocketOptions {
  uint8_t family = AF_INET;
  bool keepalive = false;
  bool reset_on_close = false;  // SO_LINGER with no time
  bool ipv6_only = false;
  uint32_t idle_switches = 0;  // options that are only remembered
  uint16_t linger_s = 0;
  uint16_t keepalive_idle_s = 600;
  uint16_t keepalive_interval_s = 30;
  uint16_t keepalive_count = 10;
  uint32_t receive_timeout_ms = 0;
  uint32_t send_timeout_ms = 0;
};

class Socket : public File {
 public:
  using File::File;

  int64_t timeout_ns(bool writing) const override {
    return (writing ? options.send_timeout_ms : options.receive_timeout_ms) * kMillisecond;
  }
  // Writes an address in the socket's family, as getsockname() does.
  void report_address(wire::Ipv4Address address, uint16_t port, sockaddr* destination,
                      socklen_t* length) const;

  SocketOptions options;
  uint8_t error = 0;  // reported once
};

// Null unless `fd` is a listener or a connection.
Socket* find_socket(int fd);

long sys_socket(int family, int type, int protocol);
long sys_bind(int fd, const sockaddr* address, socklen_t length);
long sys_listen(int fd);
long sys_connect(int fd, const sockaddr* address, socklen_t length);
long sys_accept(int fd, sockaddr* address, socklen_t* length);
long sys_accept4(int fd, sockaddr* address, socklen_t* length, int flags);
long sys_shutdown(int fd, int how);
long sys_getsockname(int fd, sockaddr* address, socklen_t* length);
long sys_getpeername(int fd, sockaddr* address, socklen_t* length);
long sys_setsockopt(int fd, int level, int name, const void* value, socklen_t length);
long sys_getsockopt(int fd, int level, int name, void* value, socklen_t* length);

}  // namespace abreast::guest::tcp
