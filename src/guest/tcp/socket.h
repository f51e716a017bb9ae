// What listeners and connections have in common.
#pragma once

#include "guest/files/socket.h"
#include "wire/address.h"

namespace abreast::guest::tcp {

inline constexpr size_t kSendBufferBytes = 256 << 10;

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
};

class TcpSocket : public Socket {
 public:
  long set_option(int level, int name, Bytes value) override;
  long get_option(int level, int name, OptionRoom room) final;

  // A connection starts with those of its listener, or of the socket that it replaces.
  void inherit_options(const TcpSocket& other);

  SocketOptions options;
  uint8_t error = 0;  // reported once

 protected:
  virtual int segment_bytes() const;
  // In the socket's own family.
  SocketAddress make_address(wire::Ipv4Address address, uint16_t port) const;
};

// Gives a descriptor. The arguments are those of socket().
long open_socket(int family, int type, int protocol);

}  // namespace abreast::guest::tcp
