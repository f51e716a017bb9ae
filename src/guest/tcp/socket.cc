#include "guest/tcp/socket.h"

#include <netinet/tcp.h>

#include <climits>
#include <string_view>
#include <utility>

#include "guest/core/refusals.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {
namespace {

constexpr int kMaxKeepaliveSeconds = 32767;
constexpr int kMaxKeepaliveCount = 127;
constexpr std::array<char, 16> kCongestionControl = {"reno"};

constexpr int option(int level, int name) { return level << 16 | name; }

// In the order of Switch.
constexpr std::array kSwitches = {
    option(SOL_SOCKET, SO_REUSEADDR), option(SOL_SOCKET, SO_REUSEPORT),
    option(SOL_SOCKET, SO_OOBINLINE), option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT),
    option(IPPROTO_IP, IP_FREEBIND),  option(IPPROTO_TCP, TCP_NODELAY),
    option(IPPROTO_TCP, TCP_CORK),    option(IPPROTO_TCP, TCP_QUICKACK)};

// 0 if the option is not a switch.
uint8_t switch_bit(int key) {
  const auto* found = std::ranges::find(kSwitches, key);
  return found == kSwitches.end() ? 0 : 1U << (found - kSwitches.begin());
}

struct Knob {
  int key;
  int Tuning::*value;
  int least;  // beyond these two, EINVAL
  int most;
};

constexpr Knob kKnobs[] = {
    {option(SOL_SOCKET, SO_SNDBUF), &Tuning::send_buffer_bytes, INT_MIN, INT_MAX},
    {option(SOL_SOCKET, SO_RCVBUF), &Tuning::receive_buffer_bytes, INT_MIN, INT_MAX},
    {option(SOL_SOCKET, SO_PRIORITY), &Tuning::priority, INT_MIN, INT_MAX},
    {option(SOL_SOCKET, SO_BUSY_POLL), &Tuning::busy_poll_us, 0, INT_MAX},
    {option(IPPROTO_IP, IP_TOS), &Tuning::type_of_service, INT_MIN, INT_MAX},
    {option(IPPROTO_IP, IP_TTL), &Tuning::time_to_live, -1, UINT8_MAX},
    {option(IPPROTO_IPV6, IPV6_TCLASS), &Tuning::traffic_class, -1, UINT8_MAX},
    {option(IPPROTO_TCP, TCP_SYNCNT), &Tuning::syn_repeats, 1, INT8_MAX},
    {option(IPPROTO_TCP, TCP_DEFER_ACCEPT), &Tuning::defer_accept_s, INT_MIN, INT_MAX},
    {option(IPPROTO_TCP, TCP_USER_TIMEOUT), &Tuning::user_timeout_ms, 0, INT_MAX},
    {option(IPPROTO_TCP, TCP_FASTOPEN), &Tuning::fast_open_queue, 0, INT_MAX},
    {option(IPPROTO_TCP, TCP_NOTSENT_LOWAT), &Tuning::most_unsent_bytes, INT_MIN, INT_MAX},
};

const Knob* find_knob(int key) {
  const Knob* found = std::ranges::find(kKnobs, key, &Knob::key);
  return found == std::end(kKnobs) ? nullptr : found;
}

// What Linux makes of the number that it is given.
int adjusted(const Knob& knob, int number) {
  constexpr unsigned kMostBufferBytes = 4 << 20;
  constexpr int kLongestSynAckWaitS = 120;
  int doubled = 2 * static_cast<int>(std::min<unsigned>(number, kMostBufferBytes));
  if (knob.value == &Tuning::send_buffer_bytes) return std::max(doubled, 4608);
  if (knob.value == &Tuning::receive_buffer_bytes) return std::max(doubled, 2304);
  if (knob.value == &Tuning::type_of_service) return number & 0xfc;
  if (knob.value != &Tuning::defer_accept_s) return number < 0 ? Tuning{}.*knob.value : number;
  // Up to the time at which Linux would next repeat its SYN-ACK.
  int total_s = 0;
  while (total_s < std::min<int>(number, INT16_MAX)) {
    total_s += std::min(total_s + 1, kLongestSynAckWaitS);
  }
  return total_s;
}

long set_congestion_control(Bytes name) {
  std::string_view text(reinterpret_cast<const char*>(name.data()), name.size());
  if (text.substr(0, text.find('\0')) == kCongestionControl.data()) return 0;
  return refuse("setsockopt", "the only congestion control is reno", ENOENT);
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
  if (level == IPPROTO_TCP && name == TCP_CONGESTION) return set_congestion_control(value);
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
    case option(IPPROTO_TCP, TCP_KEEPIDLE):
      return set_in_range(options.keepalive_idle_s, number, kMaxKeepaliveSeconds);
    case option(IPPROTO_TCP, TCP_KEEPINTVL):
      return set_in_range(options.keepalive_interval_s, number, kMaxKeepaliveSeconds);
    case option(IPPROTO_TCP, TCP_KEEPCNT):
      return set_in_range(options.keepalive_count, number, kMaxKeepaliveCount);
    case option(IPPROTO_TCP, TCP_MAXSEG):
      if (number == 0 || number >= segment_bytes()) return 0;
      return refuse("setsockopt", "TCP_MAXSEG can't make segments smaller", EINVAL);
    default:
      break;
  }
  if (uint8_t bit = switch_bit(key)) {
    options.switches = (options.switches & ~bit) | (number != 0 ? bit : 0);
    return 0;
  }
  const Knob* knob = find_knob(key);
  if (knob == nullptr) return refuse("setsockopt", "the option is not supported", ENOPROTOOPT);
  if (number < knob->least || number > knob->most) return -EINVAL;
  own_tuning().*knob->value = adjusted(*knob, number);
  return 0;
}

long TcpSocket::get_option(int level, int name, OptionRoom room) {
  int key = option(level, name);
  switch (key) {
    case option(SOL_SOCKET, SO_ERROR):
      return room.give<int>(std::exchange(error, 0));
    case option(SOL_SOCKET, SO_PROTOCOL):
      return room.give<int>(IPPROTO_TCP);
    case option(IPPROTO_TCP, TCP_CONGESTION):
      return room.give(kCongestionControl);
    case option(SOL_SOCKET, SO_KEEPALIVE):
      return room.give<int>(options.keepalive);
    case option(SOL_SOCKET, SO_LINGER):
      return room.give(linger{options.reset_on_close || options.linger_s != 0, options.linger_s});
    case option(IPPROTO_IPV6, IPV6_V6ONLY):
      return room.give<int>(options.ipv6_only);
    case option(IPPROTO_TCP, TCP_MAXSEG):
      return room.give(segment_bytes());
    case option(IPPROTO_TCP, TCP_KEEPIDLE):
      return room.give<int>(options.keepalive_idle_s);
    case option(IPPROTO_TCP, TCP_KEEPINTVL):
      return room.give<int>(options.keepalive_interval_s);
    case option(IPPROTO_TCP, TCP_KEEPCNT):
      return room.give<int>(options.keepalive_count);
    default:
      if (uint8_t bit = switch_bit(key)) return room.give<int>((options.switches & bit) != 0);
      if (const Knob* knob = find_knob(key)) return room.give(tuning().*knob->value);
      return Socket::get_option(level, name, room);
  }
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
Stack& TcpSocket::stack() const { return only_stack(); }

void TcpSocket::inherit_options(const TcpSocket& other) {
  options = other.options;
  forget_tuning();
  if (other.tuning_ != nullptr) tuning_ = new Tuning(*other.tuning_);
  if (tuning_ != nullptr && other.listening()) tuning_->inode_number = 0;
  receive_timeout_ms = other.receive_timeout_ms;
  send_timeout_ms = other.send_timeout_ms;
}

Tuning& TcpSocket::own_tuning() {
  if (tuning_ == nullptr) noted(*this).tuning_ = new Tuning;
  return *tuning_;
}

int TcpSocket::segment_bytes() const { return kMostMss; }

SocketAddress TcpSocket::make_address(wire::Ipv4Address address, uint16_t port) const {
  return Endpoint{address, port}.in_family(options.family);
}

}  // namespace abreast::guest::tcp
