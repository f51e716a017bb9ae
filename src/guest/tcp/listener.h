#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

// The ports that a socket gets if the server names none.
inline constexpr uint16_t kFirstChosenPort = 32768;
inline constexpr uint32_t kChosenPorts = 32768;

// What socket() makes. connect() puts a Connection in its place.
class Listener final : public TcpSocket {
 public:
  // Takes the place of the server's backlog. One batch may complete thousands of handshakes before
  // the server can accept any.
  static constexpr size_t kMaxQueued = 65536;

  // The listener that clients reach on `port`, or null.
  static Listener* find(uint16_t port);
  static bool is_bound(uint16_t port);

  explicit Listener(int family);
  ~Listener() override;

  long read(Buffers&, int) override { return -ENOTCONN; }
  long write(Buffers&) override { return -ENOTCONN; }
  uint32_t readiness() override { return queue_.empty() ? 0 : uint32_t{EPOLLIN}; }

  long bind(const SocketAddress& address) override;
  long listen() override;
  bool listening() const override { return listening_; }
  Socket* accept() override;
  long connect(int fd, const SocketAddress& peer) override;  // in connect.cc
  SocketAddress own_address() const override { return make_address(address_, port_); }

  uint16_t port() const { return port_; }
  bool full() const { return queued_ >= kMaxQueued; }
  void enqueue(Connection& connection);

  ListLink bound_link;

 private:
  long bind_ipv4(wire::Ipv4Address address, uint16_t port);
  // Port 0 picks one. Clients reach the listener only if it is `reachable`.
  long take_port(wire::Ipv4Address address, uint16_t port, bool reachable);
  Connection* dequeue();

  wire::Ipv4Address address_;
  uint16_t port_ = 0;
  bool chose_port_ = false;
  bool listening_ = false;
  ConnectionQueue queue_;
  size_t queued_ = 0;
};

}  // namespace abreast::guest::tcp
