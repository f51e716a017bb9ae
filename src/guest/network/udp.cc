#include "guest/network/udp.h"

#include "guest/core/entropy.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/timer.h"
#include "guest/files/datagram_socket.h"
#include "guest/files/descriptors.h"
#include "guest/network/endpoint.h"
#include "guest/network/open_queries.h"
#include "guest/network/udp_options.h"
#include "guest/network/udp_output.h"
#include "protocol/wire/tcp.h"

namespace abreast::guest::udp {
namespace {

class UdpSocket final : public DatagramSocket {
 public:
  explicit UdpSocket(int family);
  ~UdpSocket() override {
    if (has_queried_) open_queries::forget_port(own_.port);
  }

  // The socket that gets such a datagram, or null.
  static UdpSocket* find(const Endpoint& source, const Endpoint& destination);
  void take(const Endpoint& source, Bytes payload) {
    deliver(source.in_family(family_), payload, options_.get(SOL_SOCKET, SO_RCVBUF).value_or(0));
  }
  void take_error(int error);

  uint32_t readiness() override;
  long bind(const SocketAddress& address) override;
  long connect(int fd, const SocketAddress& peer) override;
  bool connected() const override { return peer_.has_value(); }
  long shutdown(int how) override;
  SocketAddress own_address() const override {
    return (peer_ ? source_towards(*peer_) : own_).in_family(family_);
  }
  SocketAddress peer_address() const override { return peer_.value_or(own_).in_family(family_); }
  long set_option(int level, int name, Bytes value) override {
    return level == IPPROTO_IPV6 && family_ != AF_INET6 ? -ENOPROTOOPT
                                                        : options_.set(level, name, value);
  }
  long get_option(int level, int name, OptionRoom room) override;

  ListLink link;

 private:
  long send(Buffers& buffers, const SocketAddress& peer, Bytes control) override;
  long read_peer(const SocketAddress& address, Endpoint& peer) const;
  Binding binding() const {
    return {own_.address, family_, options_.is_on(IPPROTO_IPV6, IPV6_V6ONLY)};
  }
  Endpoint source_towards(const Endpoint& peer) const {
    return {binding().source_towards(peer.address), own_.port};
  }
  void take_port(uint16_t port);
  bool choose_port();

  const int family_;
  Endpoint own_;
  std::optional<Endpoint> peer_;
  Options options_;
  bool writing_is_shut_ = false;
  bool has_queried_ = false;
};

using Sockets = List<UdpSocket, &UdpSocket::link>;
Immortal<std::array<Sockets, 256>> table;  // of every socket, by its port

Sockets& sockets_like(uint16_t port) { return (*table)[port % table->size()]; }

template <typename Visit>
void for_each_socket(Visit visit) {
  for (Sockets& sockets : *table)
    sockets.visit_while([&](UdpSocket& socket) { return visit(socket), true; });
}

// Nothing acknowledges a datagram, so only this keeps a server from burying its pair in them. To
// the server it is a network card of about 500 Mbit/s, which all its UDP sockets share.
class Card final : public Timer {
 public:
  bool has_room() const { return !is_full_; }
  void queue(size_t bytes) {
    busy_until_ns_ = std::max(busy_until_ns_, now_ns()) +
                     static_cast<int64_t>(kOverheadBytes + bytes) * kNsPerByte;
    is_full_ = busy_until_ns_ >= now_ns() + kQueueNs;
    if (is_full_) set(busy_until_ns_ - kQueueNs * 7 / 8);
  }

 private:
  static constexpr int64_t kNsPerByte = 16;
  static constexpr size_t kOverheadBytes = 256;
  static constexpr int64_t kQueueNs = 32 * kMillisecond;

  void fire(uint64_t) override {
    is_full_ = false;
    for_each_socket([](UdpSocket& socket) { socket.notify(EPOLLOUT); });
  }

  int64_t busy_until_ns_ = 0;
  bool is_full_ = false;
};
Immortal<Card> card;

UdpSocket::UdpSocket(int family) : family_(family) { take_port(0); }

// As on Linux, the most specific socket wins, and of those the last to be bound.
UdpSocket* UdpSocket::find(const Endpoint& source, const Endpoint& destination) {
  UdpSocket* best = nullptr;
  auto rank = [](const UdpSocket& socket) {
    return std::pair(socket.connected(), socket.own_.address != kAnyAddress);
  };
  sockets_like(destination.port).visit_while([&](UdpSocket& each) {
    if (each.own_.port == destination.port && each.binding().covers(destination.address) &&
        each.peer_.value_or(source) == source && (best == nullptr || rank(each) >= rank(*best))) {
      best = &each;
    }
    return true;
  });
  return destination.port == 0 ? nullptr : best;
}

void UdpSocket::take_error(int error) {
  if (!connected() && !options_.is_on(IPPROTO_IP, IP_RECVERR) &&
      !options_.is_on(IPPROTO_IPV6, IPV6_RECVERR)) {
    return;
  }
  error_ = error;
  notify(EPOLLERR);
}

uint32_t UdpSocket::readiness() {
  return (DatagramSocket::readiness() & ~(card->has_room() ? 0 : uint32_t{EPOLLOUT})) |
         (reading_is_shut_ && writing_is_shut_ ? uint32_t{EPOLLHUP} : 0);
}

long UdpSocket::bind(const SocketAddress& address) {
  if (address.family() != family_) return -EAFNOSUPPORT;
  const std::optional<Endpoint> wanted = Endpoint::from(address);
  if (!wanted || own_.port != 0) return -EINVAL;
  if (wanted->address != kAnyAddress && !is_own(wanted->address))
    return refuse("bind", "a guest has only the service's address", EADDRNOTAVAIL);
  Binding claim = binding();
  claim.address = wanted->address;
  auto collides = [&](const UdpSocket& other) {
    auto both = [&](int name) {
      return options_.is_on(SOL_SOCKET, name) && other.options_.is_on(SOL_SOCKET, name);
    };
    return other.own_.port == wanted->port && other.binding().overlaps(claim) &&
           !both(SO_REUSEADDR) && !both(SO_REUSEPORT);
  };
  if (wanted->port == 0 ? !choose_port() : sockets_like(wanted->port).find(collides) != nullptr)
    return -EADDRINUSE;
  own_.address = wanted->address;
  if (wanted->port == 0) return 0;
  take_port(wanted->port);
  if (!is_loopback(own_.address))
    remark_at_start("The server has a UDP port, which only peers in outbound.allow can reach.");
  return 0;
}

void UdpSocket::take_port(uint16_t port) {
  own_.port = port;
  link.unlink();
  sockets_like(port).push_back(*this);
}

// At random, since a forger of DNS's answers must not guess it. Twins draw the same.
bool UdpSocket::choose_port() {
  std::array<uint8_t, 2> start;
  draw_entropy(start);
  for (uint32_t tries = 0; tries < kChosenPorts; ++tries) {
    const uint16_t port = kFirstChosenPort + (wire::load16(start.data()) + tries) % kChosenPorts;
    auto has_it = [&](const UdpSocket& other) { return other.own_.port == port; };
    if (sockets_like(port).find(has_it) == nullptr) return take_port(port), true;
  }
  return false;
}

// Unlike TCP's, a socket of IPv6's takes an address of IPv4's as it is.
long UdpSocket::read_peer(const SocketAddress& address, Endpoint& peer) const {
  if (address.family() != AF_INET && address.family() != family_) return -EAFNOSUPPORT;
  const std::optional<Endpoint> named = Endpoint::from_peer(address);
  if (!named) return -EINVAL;
  peer = *named;
  return binding().ipv6_only && !is_ipv6(peer.address) ? -ENETUNREACH : 0;
}

// This sends nothing, and programs use it to learn their own address. So any peer is allowed.
long UdpSocket::connect(int, const SocketAddress& peer) {
  if (peer.family() == AF_UNSPEC) return peer_.reset(), 0;
  Endpoint named;
  if (long failure = read_peer(peer, named)) return failure;
  if (named.address == kOtherIpv6) return -ENETUNREACH;
  if (own_.port == 0 && !choose_port()) return -EAGAIN;
  peer_ = named;
  return 0;
}

long UdpSocket::shutdown(int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  writing_is_shut_ |= how != SHUT_RD;
  reading_is_shut_ |= how != SHUT_WR;
  notify(readiness());
  return connected() ? 0 : -ENOTCONN;
}

long UdpSocket::get_option(int level, int name, OptionRoom room) {
  if (level == SOL_SOCKET && name == SO_ERROR) return room.give(std::exchange(error_, 0));
  if (level == SOL_SOCKET && name == SO_PROTOCOL) return room.give<int>(IPPROTO_UDP);
  const std::optional<int> value = options_.get(level, name);
  return value ? room.give(*value) : Socket::get_option(level, name, room);
}

long UdpSocket::send(Buffers& buffers, const SocketAddress& peer, Bytes control) {
  if (!control.empty()) return refuse("sendmsg", "control messages are not supported", EOPNOTSUPP);
  if (peer.length == 0 && !connected()) return -EDESTADDRREQ;
  Endpoint destination = peer_.value_or(Endpoint{});
  if (long failure = peer.length == 0 ? 0 : read_peer(peer, destination)) return failure;
  const bool leaves = !is_own(destination.address);
  if (destination.port == 0 || (leaves && is_loopback(own_.address))) return -EINVAL;
  if (long failure = leaves ? check_destination("send", destination) : 0) return failure;
  if (buffers.remaining() > wire::kMaxDatagramBytes) return -EMSGSIZE;
  if (error_ != 0) return -std::exchange(error_, 0);
  if (writing_is_shut_) return -EPIPE;
  if ((leaves && !card->has_room()) || (own_.port == 0 && !choose_port())) return -EAGAIN;

  const MutableBytes room = machine().record;  // which is in use only as a batch begins
  const Bytes payload = room.first(buffers.drain_to(room));
  const Endpoint source = source_towards(destination);
  if (leaves) {
    const wire::Tuple tuple{destination.address, destination.port, source.port};
    card->queue(payload.size());
    send_to_host(tuple, payload);
    has_queried_ |= open_queries::note_sent(tuple, payload);
  } else if (UdpSocket* receiver = find(source, destination)) {
    receiver->take(source, payload);
  } else {
    const long failure = refuse_own_port("send", destination.port);
    if (destination == peer_) take_error(static_cast<int>(-failure));
  }
  return std::ssize(payload);
}

}  // namespace

long open_socket(int family, int type) { return install(new UdpSocket(family), type); }

void begin_batch(const wire::Batch& batch) {
  // What the server has yet to read, another replica may have acted on already.
  if ((batch.flags & wire::Batch::kRevived) != 0)
    for_each_socket([](UdpSocket& socket) { socket.discard_unread(); });
  if ((batch.flags & (wire::Batch::kResend | wire::Batch::kSwitchedOver)) != 0)
    open_queries::ask_again();
}

void receive(const wire::Tuple& tuple, Bytes payload, int error) {
  const Endpoint source{tuple.client, tuple.client_port};
  UdpSocket* socket = UdpSocket::find(source, {{control().service_address}, tuple.service_port});
  if (socket == nullptr || !wire::is_remote_host(source.address)) return;
  if (error != 0) return socket->take_error(error);
  open_queries::note_received(tuple, payload);
  socket->take(source, payload);
}

}  // namespace abreast::guest::udp
