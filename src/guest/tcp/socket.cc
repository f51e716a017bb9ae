#include "guest/tcp/socket.h"

#include <utility>

#include "guest/core/refusals.h"
#include "guest/tcp/lwip.h"

namespace abreast::guest::tcp {
namespace {

// <netinet/tcp.h> can't be included beside lwIP, which has other meanings for some of its names.
enum TcpOption {
  kNoDelay = 1,
  kMaxSegment = 2,
  kCork = 3,
  kKeepIdle = 4,
  kKeepInterval = 5,
  kKeepCount = 6,
  kSynCount = 7,
  kDeferAccept = 9,
  kQuickAck = 12,
  kCongestion = 13,
  kUserTimeout = 18,
  kFastOpen = 23,
  kNotSentLowWater = 25,
};
constexpr int kMaxKeepaliveSeconds = 32767;
constexpr int kMaxKeepaliveCount = 127;

constexpr int option(int level, int name) { return level << 16 | name; }

// Tuning that a server may ask for without effect. Whether each is on is remembered.
constexpr std::array kIdleOptions = {
    option(SOL_SOCKET, SO_REUSEADDR),  option(SOL_SOCKET, SO_REUSEPORT),
    option(SOL_SOCKET, SO_SNDBUF),     option(SOL_SOCKET, SO_RCVBUF),
    option(SOL_SOCKET, SO_PRIORITY),   option(SOL_SOCKET, SO_BUSY_POLL),
    option(SOL_SOCKET, SO_OOBINLINE),  option(IPPROTO_IP, IP_TOS),
    option(IPPROTO_IP, IP_TTL),        option(IPPROTO_IP, IP_FREEBIND),
    option(IPPROTO_IPV6, IPV6_TCLASS), option(IPPROTO_TCP, kNoDelay),
    option(IPPROTO_TCP, kMaxSegment),  option(IPPROTO_TCP, kCork),
    option(IPPROTO_TCP, kDeferAccept), option(IPPROTO_TCP, kQuickAck),
    option(IPPROTO_TCP, kCongestion),  option(IPPROTO_TCP, kUserTimeout),
    option(IPPROTO_TCP, kFastOpen),    option(IPPROTO_TCP, kNotSentLowWater),
    option(IPPROTO_TCP, kSynCount),    option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT)};

// 0 if it is not one of them.
uint32_t idle_switch(int key) {
  const auto* found = std::ranges::find(kIdleOptions, key);
  return found == kIdleOptions.end() ? 0 : 1U << (found - kIdleOptions.begin());
}

long set_in_range(uint16_t& setting, int value, int most) {
  if (value < 1 || value > most) return -EINVAL;
  setting = value;
  return 0;
}

long set_linger(SocketOptions& options, Bytes value) {
  auto setting = Reader(value).take<linger>();
  if (!setting) return -EINVAL;
  options.linger_s = setting->l_onoff == 0 ? 0 : std::min<unsigned>(setting->l_linger, UINT16_MAX);
  options.reset_on_close = setting->l_onoff != 0 && options.linger_s == 0;
  return 0;
}

}  // namespace

long TcpSocket::set_option(int level, int name, Bytes value) {
  if (value.size() < sizeof(int)) return -EINVAL;
  int number = Reader(value).take<int>().value_or(0);
  int key = option(level, name);
  switch (key) {
    case option(SOL_SOCKET, SO_KEEPALIVE):
      options.keepalive = number != 0;
      return 0;
    case option(IPPROTO_IPV6, IPV6_V6ONLY):
      options.ipv6_only = number != 0;
      return 0;
    case option(SOL_SOCKET, SO_LINGER):
      return set_linger(options, value);
    case option(IPPROTO_TCP, kKeepIdle):
      return set_in_range(options.keepalive_idle_s, number, kMaxKeepaliveSeconds);
    case option(IPPROTO_TCP, kKeepInterval):
      return set_in_range(options.keepalive_interval_s, number, kMaxKeepaliveSeconds);
    case option(IPPROTO_TCP, kKeepCount):
      return set_in_range(options.keepalive_count, number, kMaxKeepaliveCount);
    default:
      uint32_t bit = idle_switch(key);
      if (bit == 0) return refuse("setsockopt", "the option is not supported", ENOPROTOOPT);
      options.idle_switches = (options.idle_switches & ~bit) | (number != 0 ? bit : 0);
      return 0;
  }
}

long TcpSocket::get_option(int level, int name, OptionRoom room) {
  int key = option(level, name);
  switch (key) {
    case option(SOL_SOCKET, SO_ERROR):
      return room.give<int>(std::exchange(error, 0));
    case option(SOL_SOCKET, SO_PROTOCOL):
      return room.give<int>(IPPROTO_TCP);
    case option(SOL_SOCKET, SO_SNDBUF):
      return room.give<int>(kSendBufferBytes);
    case option(SOL_SOCKET, SO_RCVBUF):
      return room.give<int>(TCP_WND);
    case option(SOL_SOCKET, SO_KEEPALIVE):
      return room.give<int>(options.keepalive);
    case option(SOL_SOCKET, SO_LINGER):
      return room.give(linger{options.reset_on_close || options.linger_s != 0, options.linger_s});
    case option(IPPROTO_IPV6, IPV6_V6ONLY):
      return room.give<int>(options.ipv6_only);
    case option(IPPROTO_TCP, kMaxSegment):
      return room.give(segment_bytes());
    case option(IPPROTO_TCP, kKeepIdle):
      return room.give<int>(options.keepalive_idle_s);
    case option(IPPROTO_TCP, kKeepInterval):
      return room.give<int>(options.keepalive_interval_s);
    case option(IPPROTO_TCP, kKeepCount):
      return room.give<int>(options.keepalive_count);
    default:
      if (idle_switch(key) == 0) return Socket::get_option(level, name, room);
      return room.give<int>((options.idle_switches & idle_switch(key)) != 0);
  }
}

void TcpSocket::inherit_options(const TcpSocket& other) {
  options = other.options;
  receive_timeout_ms = other.receive_timeout_ms;
  send_timeout_ms = other.send_timeout_ms;
}

int TcpSocket::segment_bytes() const { return TCP_MSS; }

SocketAddress TcpSocket::make_address(wire::Ipv4Address address, uint16_t port) const {
  SocketAddress made;
  if (options.family == AF_INET) {
    made.ipv4 = {
        .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address.value)}};
    made.length = sizeof made.ipv4;
  } else {
    made.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
    if (address.value != INADDR_ANY) made.ipv6.sin6_addr.s6_addr16[5] = 0xffff;
    made.ipv6.sin6_addr.s6_addr32[3] = htonl(address.value);
    made.length = sizeof made.ipv6;
  }
  return made;
}

}  // namespace abreast::guest::tcp
