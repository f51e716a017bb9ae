#include "guest/network/netlink.h"

#include <linux/rtnetlink.h>

#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/files/datagram_socket.h"
#include "guest/files/descriptors.h"
#include "guest/network/interfaces.h"

namespace abreast::guest {
namespace {

constexpr size_t kMaxMessageBytes = 1024;
constexpr const char* kOnlyInterfaces =
    "of netlink, a guest can only list interfaces and addresses";

SocketAddress address_of(uint32_t port, uint32_t groups) {
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_pid = port, .nl_groups = groups};
  return SocketAddress::copy_of(bytes_of(address).data(), sizeof address);
}

// Messages that answer one request, and leave in one datagram.
class Answer {
 public:
  Answer(const nlmsghdr& request, uint32_t port) : sequence_(request.nlmsg_seq), port_(port) {}

  void add_message(uint16_t type, Bytes body) {
    message_at_ = size_;
    const uint16_t flags = type == NLMSG_ERROR ? 0 : NLM_F_MULTI;
    add(bytes_of(nlmsghdr{0, type, flags, sequence_, port_}));
    add(body);
  }
  void add_attribute(uint16_t type, Bytes value) {
    add(bytes_of(rtattr{static_cast<uint16_t>(sizeof(rtattr) + value.size()), type}));
    add(value);
  }
  Bytes bytes() const { return Bytes(bytes_).first(size_); }

 private:
  void add(Bytes more) {
    copy_bytes(more, &bytes_[size_]);
    size_ += NLMSG_ALIGN(more.size());
    copy_bytes(bytes_of(size_ - message_at_), &bytes_[message_at_]);
  }

  uint32_t sequence_;
  uint32_t port_;
  std::array<uint8_t, kMaxMessageBytes> bytes_{};
  uint32_t size_ = 0;
  uint32_t message_at_ = 0;
};

Bytes name_of(const Interface& interface) {
  return {reinterpret_cast<const uint8_t*>(interface.name.data()), interface.name.size() + 1};
}

void list_links(Answer& answer) {
  for (const Interface& each : interfaces()) {
    answer.add_message(RTM_NEWLINK, bytes_of(ifinfomsg{.ifi_type = each.hardware_type,
                                                       .ifi_index = each.index,
                                                       .ifi_flags = each.flags}));
    answer.add_attribute(IFLA_IFNAME, name_of(each));
    answer.add_attribute(IFLA_MTU, bytes_of(each.mtu_bytes));
    answer.add_attribute(IFLA_ADDRESS, each.mac);
  }
}

void list_addresses(Answer& answer, int family) {
  auto add = [&](const Interface& interface, uint8_t its_family, uint8_t prefix_bits,
                 Bytes address) {
    if (family != its_family && (family == AF_INET || family == AF_INET6)) return;
    const uint8_t scope = interface.is_loopback() ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE;
    answer.add_message(RTM_NEWADDR,
                       bytes_of(ifaddrmsg{its_family, prefix_bits, IFA_F_PERMANENT, scope,
                                          static_cast<uint32_t>(interface.index)}));
    answer.add_attribute(IFA_ADDRESS, address);
    if (its_family != AF_INET) return;
    answer.add_attribute(IFA_LOCAL, address);
    answer.add_attribute(IFA_LABEL, name_of(interface));
  };
  for (const Interface& each : interfaces())
    add(each, AF_INET, each.prefix_bits, bytes_of(htonl(each.address.value)));
  add(interfaces().front(), AF_INET6, 128, in6addr_loopback.s6_addr);
}

// Only the kernel ever sends to one, so all may have the same port.
class NetlinkSocket final : public DatagramSocket {
 public:
  explicit NetlinkSocket(int type) : type_(type) {}

  int type() const override { return type_; }
  SocketAddress own_address() const override { return address_of(port_, groups_); }
  SocketAddress peer_address() const override { return address_of(0, 0); }
  bool connected() const override { return true; }
  long connect(int, const SocketAddress& peer) override { return check_peer(peer); }

  long bind(const SocketAddress& address) override {
    const auto wanted = Reader({address.bytes.data(), address.length}).take<sockaddr_nl>();
    if (!wanted || wanted->nl_family != AF_NETLINK) return -EINVAL;
    if (wanted->nl_pid != 0) port_ = wanted->nl_pid;
    groups_ = wanted->nl_groups;
    return 0;
  }

  // None changes a list of two interfaces.
  long set_option(int level, int, Bytes) override {
    return level == SOL_SOCKET || level == SOL_NETLINK ? 0 : -ENOPROTOOPT;
  }
  long get_option(int level, int name, OptionRoom room) override {
    if (level == SOL_SOCKET && (name == SO_ERROR || name == SO_PROTOCOL)) return room.give<int>(0);
    if (level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF))
      return room.give(kUsualBufferBytes);
    return Socket::get_option(level, name, room);
  }

 private:
  static long check_peer(const SocketAddress& peer) {
    const auto named = Reader({peer.bytes.data(), peer.length}).take<sockaddr_nl>();
    return !named || named->nl_pid == 0 ? 0 : refuse("send", kOnlyInterfaces, ECONNREFUSED);
  }

  long send(Buffers& buffers, const SocketAddress& peer, Bytes) override {
    if (long failure = check_peer(peer)) return failure;
    std::array<uint8_t, kMaxMessageBytes> requests;
    if (buffers.remaining() > requests.size()) return refuse("send", kOnlyInterfaces, EMSGSIZE);
    const size_t bytes = buffers.drain_to(requests);
    for (Reader rest({requests.data(), bytes}); auto header = rest.take<nlmsghdr>();) {
      const auto body = rest.take_bytes(header->nlmsg_len - sizeof(nlmsghdr));
      if (!body) break;
      rest.take_bytes(NLMSG_ALIGN(body->size()) - body->size());
      if ((header->nlmsg_flags & NLM_F_REQUEST) != 0) serve(*header, *body);
    }
    return static_cast<long>(bytes);
  }

  void serve(const nlmsghdr& request, Bytes body) {
    const bool lists = (request.nlmsg_flags & NLM_F_DUMP) != 0;
    Answer answer(request, port_);
    if (lists && request.nlmsg_type == RTM_GETLINK) {
      list_links(answer);
    } else if (lists && request.nlmsg_type == RTM_GETADDR) {
      list_addresses(answer, body.empty() ? AF_UNSPEC : body[0]);
    }
    if (answer.bytes().empty()) {
      const auto failure = static_cast<int>(refuse("send", kOnlyInterfaces, EOPNOTSUPP));
      answer.add_message(NLMSG_ERROR, bytes_of(nlmsgerr{failure, request}));
    } else {
      answer.add_message(NLMSG_DONE, bytes_of(0));
    }
    deliver(peer_address(), answer.bytes(), kUsualBufferBytes);
  }

  const int type_;
  uint32_t port_ = this_process().id;
  uint32_t groups_ = 0;
};

}  // namespace

long open_netlink_socket(int type, int protocol) {
  const int plain_type = type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (plain_type != SOCK_RAW && plain_type != SOCK_DGRAM) return -ESOCKTNOSUPPORT;
  if (protocol != NETLINK_ROUTE) return refuse("socket", kOnlyInterfaces, EPROTONOSUPPORT);
  return install(new NetlinkSocket(plain_type), type);
}

}  // namespace abreast::guest
