#include <netinet/in.h>

#include <utility>

#include "guest/core/kernel.h"
#include "guest/files/descriptors.h"
#include "guest/tcp/listener.h"
#include "guest/tcp/timers.h"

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

long set_timeout(uint32_t& timeout_ms, const void* value, socklen_t length) {
  if (length < sizeof(timeval)) return -EINVAL;
  int64_t timeout_ns = std::clamp<int64_t>(to_nanoseconds(*static_cast<const timeval*>(value)), 0,
                                           UINT32_MAX * kMillisecond);
  timeout_ms = (timeout_ns + kMillisecond - 1) / kMillisecond;
  return 0;
}

long set_option(SocketOptions& options, int key, const void* value, socklen_t length) {
  int number = 0;
  if (length < sizeof number) return -EINVAL;
  std::memcpy(&number, value, sizeof number);
  switch (key) {
    case option(SOL_SOCKET, SO_KEEPALIVE):
      options.keepalive = number != 0;
      return 0;
    case option(IPPROTO_IPV6, IPV6_V6ONLY):
      options.ipv6_only = number != 0;
      return 0;
    case option(SOL_SOCKET, SO_LINGER):
      if (length < sizeof(linger)) return -EINVAL;
      options.linger_s =
          number == 0 ? 0
                      : std::min<unsigned>(static_cast<const linger*>(value)->l_linger, UINT16_MAX);
      options.reset_on_close = number != 0 && options.linger_s == 0;
      return 0;
    case option(SOL_SOCKET, SO_RCVTIMEO):
      return set_timeout(options.receive_timeout_ms, value, length);
    case option(SOL_SOCKET, SO_SNDTIMEO):
      return set_timeout(options.send_timeout_ms, value, length);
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

std::optional<int> number_option(Socket& socket, int key) {
  const SocketOptions& options = socket.options;
  switch (key) {
    case option(SOL_SOCKET, SO_ERROR):
      return std::exchange(socket.error, 0);
    case option(SOL_SOCKET, SO_TYPE):
      return SOCK_STREAM;
    case option(SOL_SOCKET, SO_DOMAIN):
      return options.family;
    case option(SOL_SOCKET, SO_PROTOCOL):
      return IPPROTO_TCP;
    case option(SOL_SOCKET, SO_ACCEPTCONN):
      return socket.kind == Listener::kKind && static_cast<Listener&>(socket).listening();
    case option(SOL_SOCKET, SO_SNDBUF):
      return kSendBufferBytes;
    case option(SOL_SOCKET, SO_RCVBUF):
      return TCP_WND;
    case option(SOL_SOCKET, SO_KEEPALIVE):
      return options.keepalive;
    case option(IPPROTO_IPV6, IPV6_V6ONLY):
      return options.ipv6_only;
    case option(IPPROTO_TCP, kMaxSegment):
      return socket.kind == Connection::kKind ? static_cast<Connection&>(socket).pcb.mss : TCP_MSS;
    case option(IPPROTO_TCP, kKeepIdle):
      return options.keepalive_idle_s;
    case option(IPPROTO_TCP, kKeepInterval):
      return options.keepalive_interval_s;
    case option(IPPROTO_TCP, kKeepCount):
      return options.keepalive_count;
    default:
      if (idle_switch(key) == 0) return std::nullopt;
      return (options.idle_switches & idle_switch(key)) != 0;
  }
}

}  // namespace

long sys_setsockopt(int fd, int level, int name, const void* value, socklen_t length) {
  Socket* socket = find_socket(fd);
  if (socket == nullptr) return wrong_file(fd, ENOTSOCK);
  long result = set_option(socket->options, option(level, name), value, length);
  auto* connection = find_file_of<Connection>(fd);
  if (connection != nullptr && connection->has_pcb) schedule_lifetime_check(*connection);
  return result;
}

long sys_getsockopt(int fd, int level, int name, void* value, socklen_t* length) {
  Socket* socket = find_socket(fd);
  if (socket == nullptr) return wrong_file(fd, ENOTSOCK);
  auto report = [&](const auto& setting) {
    *length = std::min<size_t>(*length, sizeof setting);
    std::memcpy(value, &setting, *length);
    return 0L;
  };
  int key = option(level, name);
  if (key == option(SOL_SOCKET, SO_LINGER)) {
    int seconds = socket->options.linger_s;
    return report(linger{socket->options.reset_on_close || seconds != 0, seconds});
  }
  if (key == option(SOL_SOCKET, SO_RCVTIMEO) || key == option(SOL_SOCKET, SO_SNDTIMEO)) {
    return report(to_timeval(socket->timeout_ns(name == SO_SNDTIMEO)));
  }
  if (auto number = number_option(*socket, key)) return report(*number);
  return refuse("getsockopt", "the option is not supported", ENOPROTOOPT);
}

}  // namespace abreast::guest::tcp
