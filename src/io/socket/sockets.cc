#include "io/socket/sockets.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <netinet/ip.h>

#include "base/error.h"

namespace abreast::io {
namespace {

// Linux 6.15 has these, and Debian 12's headers don't.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;

constexpr int kGiveUpMs = 10 * 60 * 1000;
constexpr int kInteractivePriority = 6;  // the highest that needs no privilege
constexpr int kTcpSocketType = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

sockaddr_in to_kernel(config::SocketAddress address) {
  return {.sin_family = AF_INET,
          .sin_port = htons(address.port),
          .sin_addr = {htonl(address.host.value)}};
}

tcp_info info_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

// BBR, which a machine may have as its default, shrinks its window to four packets for 200 ms in
// every 10 s, and paces each burst. Reno is in every kernel, and open to every user by default.
bool choose_congestion_control(int fd) {
  constexpr std::string_view kName = "reno";
  return setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, kName.data(), kName.size()) == 0;
}

// By default one lost packet costs 200 ms, which is longer than a peer waits for a heartbeat. A
// kernel that lacks an option merely recovers more slowly.
void tune_for_link(int fd) {
  choose_congestion_control(fd);
  set_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(fd, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // The least that is allowed is two ticks of the kernel's clock, whose rate we can't see.
  for (int least_us : {8'000, 20'000}) {
    if (set_option(fd, IPPROTO_TCP, kTcpRtoMinUs, least_us) == 0) break;
  }
  set_option(fd, IPPROTO_TCP, kTcpRtoMaxMs, 1000);
  // Quicker retries would use up TCP's patience in seconds. When to give up is for the replicas.
  set_option(fd, IPPROTO_TCP, TCP_USER_TIMEOUT, kGiveUpMs);
  // Most of a link's connections are idle for hours, and a firewall on the way would forget them.
  set_option(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
  for (int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) set_option(fd, IPPROTO_TCP, option, 1);
}

int take_socket_error(int fd) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

Descriptor listen_on(config::SocketAddress address, const std::string& whom) {
  std::string action = "listen for " + whom + " on " + address.text();
  Descriptor listener(or_throw(socket(AF_INET, kTcpSocketType, 0), action));
  set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  sockaddr_in local = to_kernel(address);
  or_throw(bind(listener.get(), reinterpret_cast<sockaddr*>(&local), sizeof local), action);
  or_throw(listen(listener.get(), SOMAXCONN), action);
  return listener;
}

config::SocketAddress local_address(const Descriptor& socket) {
  sockaddr_in local{};
  socklen_t size = sizeof local;
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &size);
  return {{ntohl(local.sin_addr.s_addr)}, ntohs(local.sin_port)};
}

Descriptor start_connecting(config::SocketAddress address) {
  Descriptor connection(socket(AF_INET, kTcpSocketType, 0));
  if (!connection) return {};
  tune_for_link(connection.get());
  sockaddr_in remote = to_kernel(address);
  int result = connect(connection.get(), reinterpret_cast<sockaddr*>(&remote), sizeof remote);
  if (result < 0 && errno != EINPROGRESS) return {};
  return connection;
}

Descriptor accept_connection(const Descriptor& listener) {
  return Descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

Duration least_round_trip(int fd) {
  const tcp_info info = info_of(fd);
  return std::chrono::microseconds(info.tcpi_min_rtt == UINT32_MAX ? 0 : info.tcpi_min_rtt);
}

uint64_t acknowledged_bytes(int fd) { return info_of(fd).tcpi_bytes_acked; }

bool is_answered(int fd) {
  constexpr uint32_t kKeepaliveIsAnsweredWithinMs = 2000;
  return info_of(fd).tcpi_last_ack_recv < kKeepaliveIsAnsweredWithinMs;
}

bool has_unanswered_probes(int fd) { return info_of(fd).tcpi_probes > 1; }

bool is_stalled(int fd) {
  constexpr uint32_t kStalledAfterMs = 300;
  const tcp_info info = info_of(fd);
  return info.tcpi_probes > 1 ||
         (info.tcpi_retransmits > 0 && info.tcpi_last_ack_recv >= kStalledAfterMs);
}

bool is_unanswered_for(int fd, Duration time) {
  const tcp_info info = info_of(fd);
  return info.tcpi_unacked > 0 && info.tcpi_last_ack_recv * 1ms >= time;
}

void give_priority(int fd) {
  set_option(fd, IPPROTO_IP, IP_TOS, int{IPTOS_DSCP_EF});
  set_option(fd, SOL_SOCKET, SO_PRIORITY, kInteractivePriority);
}

}  // namespace abreast::io
