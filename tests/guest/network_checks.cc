// What Linux promises of UDP and TCP on the loopback, and of listing interfaces. It passes on bare
// Linux too. The checks in `by_name` need a test to play the network.
#include <arpa/inet.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <string>
#include <thread>
#include <tuple>

#include "checking.h"

namespace abreast {
namespace {

struct Address {
  Address(const char* text, uint16_t port) {
    ipv4 = {.sin_family = AF_INET, .sin_port = htons(port)};
    if (inet_pton(AF_INET, text, &ipv4.sin_addr) == 1) return;
    ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(port)};
    length = sizeof ipv6;
    ABREAST_CHECK(inet_pton(AF_INET6, text, &ipv6.sin6_addr) == 1);
  }
  explicit Address(int fd, decltype(&getsockname) ask = getsockname) : length(sizeof ipv6) {
    ABREAST_CHECK(ask(fd, &any, &length) == 0);
  }
  uint16_t port() const { return ntohs(ipv4.sin_port); }
  bool operator==(const Address& other) const {
    return length == other.length && std::memcmp(&ipv6, &other.ipv6, length) == 0;
  }

  union {
    sockaddr any;
    sockaddr_in ipv4;
    sockaddr_in6 ipv6{};
  };
  socklen_t length = sizeof ipv4;
};

int bound(int type, const Address& address = {"127.0.0.1", 0}) {
  const int fd = socket(address.any.sa_family, type, 0);
  ABREAST_CHECK(bind(fd, &address.any, address.length) == 0);
  ABREAST_CHECK(type != SOCK_STREAM || listen(fd, 8) == 0);
  return fd;
}

int dial(int type, const Address& address) {
  const int fd = socket(address.any.sa_family, type, 0);
  ABREAST_CHECK(connect(fd, &address.any, address.length) == 0);
  return fd;
}

int await(int fd, short events) {
  pollfd wanted{fd, events};
  ABREAST_CHECK(poll(&wanted, 1, 10'000) == 1);
  return wanted.revents;
}

void datagrams_keep_their_edges() {
  const int ear = bound(SOCK_DGRAM);
  const int mouth = dial(SOCK_DGRAM, Address(ear));
  ABREAST_CHECK(write(mouth, "first", 5) == 5 && send(mouth, "", 0, 0) == 0);
  ABREAST_CHECK(send(mouth, "third", 5, 0) == 5 && await(ear, POLLIN) == POLLIN);
  std::array<char, 16> room{};
  int unread = 0;
  ABREAST_CHECK(ioctl(ear, FIONREAD, &unread) == 0 && unread == 5);
  ABREAST_CHECK(recv(ear, nullptr, 0, MSG_PEEK | MSG_TRUNC) == 5);
  Address source("::", 0);
  iovec vector{room.data(), 2};
  msghdr message{&source.any, source.length, &vector, 1};
  ABREAST_CHECK(recvmsg(ear, &message, 0) == 2 && message.msg_flags == MSG_TRUNC);
  ABREAST_CHECK(recvfrom(ear, room.data(), room.size(), 0, &source.any, &source.length) == 0);
  ABREAST_CHECK(source == Address(mouth));
  ABREAST_CHECK(recv(ear, room.data(), room.size(), MSG_WAITALL) == 5 && room[0] == 't');
  ABREAST_CHECK(fails(recv(ear, room.data(), room.size(), MSG_DONTWAIT), EAGAIN));
  ABREAST_CHECK(fails(write(ear, "x", 1), EDESTADDRREQ) && fails(listen(ear, 1), EOPNOTSUPP));
  const std::string huge(65508, 'x');
  ABREAST_CHECK(fails(write(mouth, huge.data(), huge.size()), EMSGSIZE));
  const Address taken(ear);
  ABREAST_CHECK(fails(bind(socket(AF_INET, SOCK_DGRAM, 0), &taken.any, taken.length), EADDRINUSE));
}

void many_datagrams_go_in_one_call() {
  const int ear = bound(SOCK_DGRAM);
  std::array<char, 3> letters{'a', 'b', 'c'};
  std::array<iovec, 3> vectors;
  std::array<mmsghdr, 3> messages{};
  for (size_t index = 0; index < letters.size(); ++index) {
    vectors[index] = {&letters[index], 1};
    messages[index].msg_hdr = {.msg_iov = &vectors[index], .msg_iovlen = 1};
  }
  ABREAST_CHECK(sendmmsg(dial(SOCK_DGRAM, Address(ear)), messages.data(), 3, 0) == 3);
  letters = {};
  ABREAST_CHECK(recvmmsg(ear, messages.data(), 2, 0, nullptr) == 2 && letters[1] == 'b');
  ABREAST_CHECK(recvmmsg(ear, messages.data(), 3, MSG_WAITFORONE, nullptr) == 1 &&
                letters[0] == 'c');
}

void a_connected_socket_hears_only_its_peer() {
  const int peer = bound(SOCK_DGRAM);
  const int ear = dial(SOCK_DGRAM, Address(peer));
  const Address address(ear);
  ABREAST_CHECK(sendto(bound(SOCK_DGRAM), "s", 1, 0, &address.any, address.length) == 1);
  ABREAST_CHECK(sendto(peer, "p", 1, 0, &address.any, address.length) == 1);
  char letter = 0;
  ABREAST_CHECK(read(ear, &letter, 1) == 1 && letter == 'p');
  // The peer now hears only itself, so to `ear` its port is closed.
  const Address itself(peer);
  ABREAST_CHECK(connect(peer, &itself.any, itself.length) == 0 && write(ear, "x", 1) == 1);
  ABREAST_CHECK(await(ear, POLLIN) == POLLERR && fails(read(ear, &letter, 1), ECONNREFUSED));
}

void shutdown_wakes_a_reader() {
  const int ear = bound(SOCK_DGRAM);
  std::jthread reader([&] {
    char letter = 0;
    ABREAST_CHECK(recv(ear, &letter, 1, 0) == 0);
  });
  usleep(1000);
  ABREAST_CHECK(fails(shutdown(ear, SHUT_RD), ENOTCONN));
}

void a_server_dials_itself() {
  const int listener = bound(SOCK_STREAM);
  const int caller = dial(SOCK_STREAM, Address(listener));
  ABREAST_CHECK(await(listener, POLLIN) == POLLIN);
  const int called = accept(listener, nullptr, nullptr);
  ABREAST_CHECK(Address(called, getpeername) == Address(caller));
  ABREAST_CHECK(Address(caller, getpeername) == Address(called));
  const int on = 1;
  ABREAST_CHECK(setsockopt(called, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) == 0);
  const std::string sent(1 << 20, 'x');
  std::jthread writer([&] {
    ABREAST_CHECK(write(caller, sent.data(), sent.size()) == std::ssize(sent) &&
                  close(caller) == 0);
  });
  std::string received(sent.size() + 1, 0);
  ABREAST_CHECK(recv(called, received.data(), received.size(), MSG_WAITALL) == std::ssize(sent));
  ABREAST_CHECK(await(called, POLLIN | POLLRDHUP) == (POLLIN | POLLRDHUP));
  ABREAST_CHECK(write(called, "x", 1) == 1 && (await(called, 0) & POLLHUP) != 0);
  ABREAST_CHECK(fails(send(called, "x", 1, MSG_NOSIGNAL), EPIPE));
}

bool is_unconnected(int fd) {
  sockaddr_storage peer{};
  socklen_t length = sizeof peer;
  return fails(getpeername(fd, reinterpret_cast<sockaddr*>(&peer), &length), ENOTCONN) &&
         fails(shutdown(fd, SHUT_RDWR), ENOTCONN);
}

void both_fins_end_a_connection() {
  const int listener = bound(SOCK_STREAM);
  const int caller = dial(SOCK_STREAM, Address(listener));
  const int called = accept(listener, nullptr, nullptr);
  ABREAST_CHECK(shutdown(caller, SHUT_WR) == 0 && await(called, POLLRDHUP) == POLLRDHUP);
  ABREAST_CHECK(!is_unconnected(caller) && !is_unconnected(called));
  ABREAST_CHECK(write(called, "x", 1) == 1 && close(called) == 0 && await(caller, 0) == POLLHUP);
  char letter = 0;
  ABREAST_CHECK(is_unconnected(caller) && read(caller, &letter, 1) == 1);
}

std::pair<int, int> both_ends() {
  const int listener = bound(SOCK_STREAM);
  const int caller = dial(SOCK_STREAM, Address(listener));
  return {caller, accept(listener, nullptr, nullptr)};
}

void reset(int fd) {
  const linger none{.l_onoff = 1};
  ABREAST_CHECK(setsockopt(fd, SOL_SOCKET, SO_LINGER, &none, sizeof none) == 0 && close(fd) == 0);
}

int take_error(int fd) {
  int error = 0;
  socklen_t length = sizeof error;
  ABREAST_CHECK(getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &length) == 0);
  return error;
}

void a_reset_is_a_broken_pipe_only_after_a_fin() {
  char letter = 0;
  auto [caller, called] = both_ends();
  reset(called);
  ABREAST_CHECK(await(caller, 0) == (POLLERR | POLLHUP) && take_error(caller) == ECONNRESET);

  std::tie(caller, called) = both_ends();
  ABREAST_CHECK(shutdown(called, SHUT_WR) == 0);
  reset(called);
  ABREAST_CHECK(await(caller, 0) == (POLLERR | POLLHUP) && read(caller, &letter, 1) == 0);
  ABREAST_CHECK(take_error(caller) == EPIPE);

  std::tie(caller, called) = both_ends();
  ABREAST_CHECK(shutdown(called, SHUT_RDWR) == 0 && await(caller, POLLRDHUP) == POLLRDHUP);
  ABREAST_CHECK(write(caller, "x", 1) == 1 && await(caller, 0) == (POLLERR | POLLHUP));
  ABREAST_CHECK(take_error(caller) == EPIPE && is_unconnected(caller));
  ABREAST_CHECK(read(called, &letter, 1) <= 0 && is_unconnected(called));
}

void callers_of_a_closed_listener_are_reset() {
  const int listener = bound(SOCK_STREAM);
  const int caller = dial(SOCK_STREAM, Address(listener));
  ABREAST_CHECK(await(listener, POLLIN) == POLLIN && close(listener) == 0);
  ABREAST_CHECK((await(caller, 0) & POLLERR) != 0 && is_unconnected(caller));
  char letter = 0;
  ABREAST_CHECK(fails(read(caller, &letter, 1), ECONNRESET) && read(caller, &letter, 1) == 0);
}

std::string listed_addresses() {
  std::string text;
  ifaddrs* first = nullptr;
  ABREAST_CHECK(getifaddrs(&first) == 0);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    std::array<char, NI_MAXHOST> host{};
    if (each->ifa_addr != nullptr && getnameinfo(each->ifa_addr, sizeof(sockaddr_in6), host.data(),
                                                 host.size(), nullptr, 0, NI_NUMERICHOST) == 0)
      text += std::string(each->ifa_name) + " " + host.data() + "\n";
  }
  freeifaddrs(first);
  return text;
}

void interfaces_are_listed() {
  ABREAST_CHECK(listed_addresses().starts_with("lo 127.0.0.1\n"));
  std::array<char, IF_NAMESIZE> name{};
  ABREAST_CHECK(if_nametoindex("lo") == 1 && if_indextoname(1, name.data()) == std::string("lo"));
  ABREAST_CHECK(if_nametoindex("no-such") == 0 && errno == ENODEV);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  ifreq form{};
  ifconf room{sizeof form, {reinterpret_cast<char*>(&form)}};
  ABREAST_CHECK(ioctl(fd, SIOCGIFCONF, &room) == 0 && room.ifc_len == sizeof form);
  ABREAST_CHECK(ioctl(fd, SIOCGIFFLAGS, &form) == 0 && (form.ifr_flags & IFF_LOOPBACK) != 0);
}

std::string address_of(const char* name) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (int failure = getaddrinfo(name, nullptr, &hints, &found)) return gai_strerror(failure);
  return inet_ntoa(reinterpret_cast<sockaddr_in*>(found->ai_addr)->sin_addr);
}

void describe_host() {
  std::array<char, 64> name{};
  ABREAST_CHECK(gethostname(name.data(), name.size()) == 0);
  const std::string own = address_of(name.data());
  std::printf("%s is %s\n%s", name.data(), own.c_str(), listed_addresses().c_str());
  const int listener = bound(SOCK_STREAM, {"::", 0});
  for (const char* host : {own.c_str(), "127.0.0.1", "0.0.0.0", "::1", "::ffff:127.0.0.1"}) {
    char letter = 0;
    ABREAST_CHECK(write(dial(SOCK_STREAM, {host, Address(listener).port()}), "x", 1) == 1);
    ABREAST_CHECK(read(accept(listener, nullptr, nullptr), &letter, 1) == 1);
  }
}

// All but the last are only for a guest, whose datagrams go nowhere but to its test.
bool by_name(std::string_view name) {
  if (name == "host") {
    describe_host();
  } else if (name == "look-up") {
    std::puts(address_of("issuer.test.").c_str());
  } else if (name == "flood") {
    const int fd = dial(SOCK_DGRAM, {"198.19.0.53", 8125});
    const std::string line(1000, 'x');
    for (int left = 10'000; left > 0; --left)
      ABREAST_CHECK(write(fd, line.data(), line.size()) == 1000);
  } else if (name == "connected") {
    a_connected_socket_hears_only_its_peer();
  } else {
    return false;
  }
  return true;
}

}  // namespace
}  // namespace abreast

int main(int count, char** arguments) {
  using namespace abreast;
  if (count > 1 && by_name(arguments[1])) return count > 2 ? pause() : 0;
  return run_checks(count, arguments,
                    {{"edges", datagrams_keep_their_edges},
                     {"many", many_datagrams_go_in_one_call},
                     {"shutdown", shutdown_wakes_a_reader},
                     {"itself", a_server_dials_itself},
                     {"fins", both_fins_end_a_connection},
                     {"reset", callers_of_a_closed_listener_are_reset},
                     {"errors", a_reset_is_a_broken_pipe_only_after_a_fin},
                     {"interfaces", interfaces_are_listed}});
}
