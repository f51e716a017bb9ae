#pragma once

#include "guest/tcp/connection.h"
#include "guest/tcp/loopback.h"

namespace abreast::guest::tcp {

// What socket() makes. connect() puts a Connection in its place.
class Listener final : public TcpSocket {
 public:
  // These two need the connection in focus, and reset it if nothing listens any more.
  static void take_established(Connection& connection);
  // Puts one that was deferred in the queue.
  static void admit(Connection& connection);

  explicit Listener(int family);
  explicit Listener(const state::Listener& form);
  ~Listener() override;

  long read(Buffers&, int) override { return -ENOTCONN; }
  long write(Buffers&) override { return -EPIPE; }
  uint32_t readiness() override;

  long bind(const SocketAddress& address) override;
  long listen() override;
  bool listening() const override { return listening_; }
  Socket* accept() override;
  long connect(int fd, const SocketAddress& peer) override;  // in connect.cc
  long shutdown(int how) override;
  SocketAddress own_address() const override { return make_address(address_, port_); }
  void hand_over(state::Writer& writer, const state::Holder& holder,
                 std::string_view name) override;
  void hand_over_port(state::Writer& writer, const state::Holder& holder,
                      std::string_view name) override;

  uint16_t port() const { return port_; }
  Binding binding() const { return {address_, options.family, options.ipv6_only}; }
  // Limit::kAcceptQueue takes the place of the server's backlog. One batch may complete thousands
  // of handshakes before the server can accept any. Counts a refusal if it says yes.
  bool turns_away() const;
  // As accept(), for the runtime's own listener: it is no sign that the server has begun serving.
  Connection* dequeue();
  void enqueue(Connection& connection);
  bool has_clients() const { return queued_ > 0; }

  ListLink bound_link;
  int looks_since_accept = 0;  // see neglect.h
  LoopbackPort loopback{*this};
  // No server has it. During a deploy it queues the clients of a port, until the next build
  // listens.
  bool is_stand_in = false;

 private:
  long bind_ipv4(wire::Ipv4Address address, uint16_t port);
  // Port 0 picks one. Clients reach the listener only if it is `reachable`.
  [[nodiscard]] long take_port(wire::Ipv4Address address, uint16_t port, bool reachable);
  // Whether another socket's use of `port` forbids this one's.
  bool collides(wire::Ipv4Address address, uint16_t port) const;
  void take_queue_of(Listener& other);
  void stop_listening();

  wire::Ipv4Address address_;
  uint16_t port_ = 0;
  bool chose_port_ = false;
  bool listening_ = false;
  ConnectionQueue queue_;
  size_t queued_ = 0;
};

// The sockets that are bound where clients can reach them.
struct Ports {
  // The listener for a client's connection, or null. Those that share a port share its clients.
  Listener* find(const wire::Tuple& tuple);
  bool is_bound(uint16_t port);
  bool has_listener();
  void publish_one();  // as Control::listening_port
  void drop_stand_ins();
  // For a restart. A listener from the store then counts only once the server has turned to it, so
  // a server that can't start is not taken for one that serves.
  void await_server();
  void note_server() {
    if (awaits_server) awaits_server = false;  // a store each time would dirty the page
  }

  List<Listener, &Listener::bound_link> bound;
  uint32_t chosen_count = 0;  // for sockets that named none
  bool server_has_listened = false;
  bool awaits_server = false;
  // See mounts.h.
  Listener* mounts_listener = nullptr;
  void (*tell_of_mounts_segment)(const wire::Tuple&) = nullptr;
};

}  // namespace abreast::guest::tcp
