#include "io/packet/overlay.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <libmnl/libmnl.h>
#include <linux/if_link.h>
#include <linux/neighbour.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <memory>

#include "base/error.h"
#include "io/packet/interface.h"

namespace abreast::io {
namespace {

// Outer IPv4, UDP and VXLAN headers, and the inner Ethernet header.
constexpr size_t kOverheadBytes = 50;
constexpr std::string_view kAliasPrefix = "abreast overlay";
constexpr size_t kMaxAliasBytes = 255;
constexpr size_t kAnswerBytes = 8192;

// One request to the kernel's routing service.
class Request {
 public:
  template <typename Header>
  Request(uint16_t type, uint16_t flags, const Header& header)
      : buffer_(kAnswerBytes), message_(mnl_nlmsg_put_header(buffer_.data())) {
    message_->nlmsg_type = type;
    message_->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK | flags;
    *static_cast<Header*>(mnl_nlmsg_put_extra_header(message_, sizeof header)) = header;
  }

  nlmsghdr* message() const { return message_; }

  // `read` is given each message of the answer. To delete what isn't there is no error.
  void send(const std::string& action, mnl_cb_t read = nullptr, void* context = nullptr) {
    const bool deletes = message_->nlmsg_type == RTM_DELNEIGH;
    std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket(
        mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC), mnl_socket_close);
    or_throw(socket ? mnl_socket_sendto(socket.get(), message_, message_->nlmsg_len) : -1, action);
    for (int status = MNL_CB_OK; status == MNL_CB_OK;) {
      ssize_t bytes =
          or_throw(mnl_socket_recvfrom(socket.get(), buffer_.data(), buffer_.size()), action);
      status = mnl_cb_run(buffer_.data(), bytes, 0, 0, read, context);
      if (status == MNL_CB_ERROR && errno == ENOENT && deletes) return;
      or_throw(status, errno == EPERM ? action + " (that needs CAP_NET_ADMIN)" : action);
    }
  }

 private:
  std::vector<char> buffer_;
  nlmsghdr* message_;
};

// The interface's alias says who made it, and from which settings.
std::string alias_of(int index) {
  std::string alias;
  auto read = [](const nlmsghdr* answer, void* context) {
    auto read_attribute = [](const nlattr* attribute, void* found) {
      if (mnl_attr_get_type(attribute) == IFLA_IFALIAS) {
        *static_cast<std::string*>(found) = mnl_attr_get_str(attribute);
      }
      return MNL_CB_OK;
    };
    return mnl_attr_parse(answer, sizeof(ifinfomsg), read_attribute, context);
  };
  Request(RTM_GETLINK, 0, ifinfomsg{.ifi_index = index}).send("read an interface", read, &alias);
  return alias;
}

void create(const std::string& interface, const config::Overlay& overlay) {
  Request request(RTM_NEWLINK, NLM_F_CREATE | NLM_F_EXCL, ifinfomsg{});
  nlmsghdr* message = request.message();
  mnl_attr_put_strz(message, IFLA_IFNAME, interface.c_str());
  mnl_attr_put_u32(message, IFLA_MTU, overlay.path_mtu - kOverheadBytes);
  nlattr* kind = mnl_attr_nest_start(message, IFLA_LINKINFO);
  mnl_attr_put_strz(message, IFLA_INFO_KIND, "vxlan");
  nlattr* settings = mnl_attr_nest_start(message, IFLA_INFO_DATA);
  mnl_attr_put_u32(message, IFLA_VXLAN_ID, overlay.id);
  mnl_attr_put_u16(message, IFLA_VXLAN_PORT, htons(overlay.port));
  mnl_attr_put_u8(message, IFLA_VXLAN_LEARNING, 1);
  mnl_attr_nest_end(message, settings);
  mnl_attr_nest_end(message, kind);
  request.send("create the VXLAN interface " + interface);
}

// Returns its index. `purpose` is whatever else would call for a new interface if it changed.
int provide(const std::string& interface, const config::Overlay& overlay,
            const std::string& purpose) {
  std::string alias = fmt::format("{} id {} port {} path MTU {} {}", kAliasPrefix, overlay.id,
                                  overlay.port, overlay.path_mtu, purpose);
  alias.resize(std::min<size_t>(alias.size(), kMaxAliasBytes));
  auto find = [&] { return static_cast<int>(if_nametoindex(interface.c_str())); };
  if (int old = find(); old != 0 && alias_of(old) != alias) {
    if (!alias_of(old).starts_with(kAliasPrefix)) {
      throw Error(
          fmt::format("The interface {} exists, and is not an overlay of ours.", interface));
    }
    if (has_packet_port(old)) {
      throw Error(fmt::format(
          "A replica on this machine is using the interface {}, with other settings. Give another "
          "name, or stop that replica first.",
          interface));
    }
    Request(RTM_DELLINK, 0, ifinfomsg{.ifi_index = old}).send("replace " + interface);
  }
  if (find() == 0) create(interface, overlay);
  int index = find();
  Request request(RTM_SETLINK, 0,
                  ifinfomsg{.ifi_index = index, .ifi_flags = IFF_UP, .ifi_change = IFF_UP});
  mnl_attr_put(request.message(), IFLA_IFALIAS, alias.size(), alias.data());
  request.send("bring up " + interface);
  return index;
}

// Broadcasts, and frames for a MAC address that has not been learnt, go to each such peer.
void flood_to(int index, wire::Ipv4Address peer) {
  Request request(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_APPEND,
                  ndmsg{.ndm_family = AF_BRIDGE,
                        .ndm_ifindex = index,
                        .ndm_state = NUD_NOARP | NUD_PERMANENT,
                        .ndm_flags = NTF_SELF});
  wire::MacAddress anyone{};
  mnl_attr_put(request.message(), NDA_LLADDR, anyone.size(), anyone.data());
  mnl_attr_put_u32(request.message(), NDA_DST, htonl(peer.value));
  request.send("add " + peer.text() + " to the overlay");
}

// Stops flooding to anyone.
void forget_peers(int index) {
  Request request(RTM_DELNEIGH, 0,
                  ndmsg{.ndm_family = AF_BRIDGE, .ndm_ifindex = index, .ndm_flags = NTF_SELF});
  wire::MacAddress anyone{};
  mnl_attr_put(request.message(), NDA_LLADDR, anyone.size(), anyone.data());
  request.send("take the machines off the overlay");
}

}  // namespace

void join_overlay(const std::string& interface, const config::Overlay& overlay) {
  std::string purpose = "to";
  for (wire::Ipv4Address router : overlay.routers) purpose += " " + router.text();
  int index = provide(interface, overlay, purpose);
  for (wire::Ipv4Address router : overlay.routers) flood_to(index, router);
}

void route_to_overlay(const std::string& interface, const config::Overlay& overlay,
                      wire::Ipv4Address address, uint8_t prefix_bits,
                      const std::vector<wire::Ipv4Address>& machines) {
  int index = provide(interface, overlay, fmt::format("as {}/{}", address.text(), prefix_bits));
  Request request(RTM_NEWADDR, NLM_F_CREATE | NLM_F_REPLACE,
                  ifaddrmsg{.ifa_family = AF_INET,
                            .ifa_prefixlen = prefix_bits,
                            .ifa_index = static_cast<uint32_t>(index)});
  mnl_attr_put_u32(request.message(), IFA_LOCAL, htonl(address.value));
  request.send("give " + interface + " its address");
  forget_peers(index);
  for (wire::Ipv4Address machine : machines) flood_to(index, machine);
  // The router's own ARP broadcasts may reach nobody, so it must believe announcements unasked.
  std::string setting = "/proc/sys/net/ipv4/conf/" + interface + "/arp_accept";
  if (!(std::ofstream(setting) << 1 << std::endl)) throw Error("Cannot write " + setting + ".");
}

bool spare_backups_the_acks(const std::string& interface) {
  // A bare ACK is as long as its headers, with timestamps or without. Adding the table first makes
  // it safe to delete, and all of this is one transaction.
  const std::string rules = fmt::format(R"(
    table netdev abreast-{0}
    delete table netdev abreast-{0}
    table netdev abreast-{0} {{
      chain acks {{
        type filter hook egress device "{0}" priority 0
        @ll,0,8 {1} tcp flags == ack tcp doff 5 ip length 40 @ll,0,8 set {2}
        @ll,0,8 {1} tcp flags == ack tcp doff 8 ip length 52 @ll,0,8 set {2}
      }}
    }})",
                                        interface, wire::kSharedMacPrefix, wire::kAckMacPrefix);
  const std::array<const char*, 3> words = {"nft", rules.c_str(), nullptr};
  pid_t child = 0;
  int status = 0;
  return posix_spawnp(&child, words[0], nullptr, nullptr, const_cast<char* const*>(words.data()),
                      environ) == 0 &&
         waitpid(child, &status, 0) == child && status == 0;
}

}  // namespace abreast::io
