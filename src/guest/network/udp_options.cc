#include "guest/network/udp_options.h"

#include "guest/core/refusals.h"
#include "guest/files/datagram_socket.h"

namespace abreast::guest::udp {
namespace {

constexpr unsigned kMostBufferBytes = 4 << 20;
constexpr int kLeastBufferBytes = 2304;

struct Row {
  enum Kind { kSwitch, kNumber, kBuffer };

  int level;
  int name;
  Kind kind = kSwitch;
  int usual = 0;
};

constexpr auto kRows = std::to_array<Row>({
    {SOL_SOCKET, SO_REUSEADDR},
    {SOL_SOCKET, SO_REUSEPORT},
    {SOL_SOCKET, SO_RCVBUF, Row::kBuffer, DatagramSocket::kUsualBufferBytes},
    {IPPROTO_IP, IP_RECVERR},
    {IPPROTO_IPV6, IPV6_RECVERR},
    {IPPROTO_IPV6, IPV6_V6ONLY},
    // The rest change nothing that the server can see.
    {SOL_SOCKET, SO_SNDBUF, Row::kBuffer, DatagramSocket::kUsualBufferBytes},
    {SOL_SOCKET, SO_BROADCAST},
    {SOL_SOCKET, SO_KEEPALIVE},
    {SOL_SOCKET, SO_PRIORITY, Row::kNumber},
    {IPPROTO_IP, IP_TOS, Row::kNumber},
    {IPPROTO_IP, IP_TTL, Row::kNumber, 64},
    {IPPROTO_IP, IP_MTU_DISCOVER, Row::kNumber, IP_PMTUDISC_WANT},
    {IPPROTO_IP, IP_FREEBIND},
    {IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT},
    {IPPROTO_IP, IP_MULTICAST_ALL, Row::kSwitch, 1},
    {IPPROTO_IP, IP_MULTICAST_LOOP, Row::kSwitch, 1},
    {IPPROTO_IP, IP_MULTICAST_TTL, Row::kNumber, 1},
    {IPPROTO_IPV6, IPV6_TCLASS, Row::kNumber},
    {IPPROTO_IPV6, IPV6_UNICAST_HOPS, Row::kNumber, 64},
    {IPPROTO_IPV6, IPV6_MTU_DISCOVER, Row::kNumber, IPV6_PMTUDISC_WANT},
    {IPPROTO_IPV6, IPV6_MULTICAST_ALL, Row::kSwitch, 1},
    {IPPROTO_IPV6, IPV6_MULTICAST_LOOP, Row::kSwitch, 1},
    {IPPROTO_IPV6, IPV6_MULTICAST_HOPS, Row::kNumber, 1},
});

size_t place_of(int level, int name) {
  auto is_it = [&](const Row& row) { return row.level == level && row.name == name; };
  return std::ranges::find_if(kRows, is_it) - kRows.begin();
}

}  // namespace

Options::Options() {
  static_assert(kRows.size() == std::tuple_size_v<decltype(values_)>);
  std::ranges::transform(kRows, values_.begin(), &Row::usual);
}

long Options::set(int level, int name, Bytes value) {
  const size_t place = place_of(level, name);
  if (place == kRows.size())
    return refuse("setsockopt", "the option is not supported on a UDP socket", ENOPROTOOPT);
  std::optional<int> number = Reader(value).take<int>();
  if (!number && level == IPPROTO_IP && !value.empty()) number = value[0];
  if (!number) return -EINVAL;
  const int doubled = 2 * static_cast<int>(std::min<unsigned>(*number, kMostBufferBytes));
  values_[place] = kRows[place].kind == Row::kBuffer   ? std::max(doubled, kLeastBufferBytes)
                   : kRows[place].kind == Row::kSwitch ? static_cast<int>(*number != 0)
                                                       : *number;
  return 0;
}

std::optional<int> Options::get(int level, int name) const {
  const size_t place = place_of(level, name);
  return place < kRows.size() ? std::optional(values_[place]) : std::nullopt;
}

}  // namespace abreast::guest::udp
