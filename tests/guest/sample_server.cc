// An ordinary server on port 7000 that obeys lines of text. Its argument says how it waits: level,
// edge, oneshot, busy, poll, select or blocking. It listens on IPv6 with IPv4 mapped. A second
// argument has it give up silent clients after 15 minutes.
#include <cpuid.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/random.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"

namespace {

struct Peer {
  std::string input;
  std::string output;
  bool deaf = false;
  bool closing = false;
  bool streaming = false;  // for ever, and deaf meanwhile

  short wanted() const {
    if (streaming) return POLLOUT;
    return (deaf || closing ? 0 : POLLIN) | (output.empty() ? 0 : POLLOUT);
  }
};

std::string style;
std::map<int, Peer> peers;
int listener = -1;
int epoll = -1;
uint64_t commands = 0;

std::string answer(int fd, Peer& peer, const std::string& command) {
  ++commands;
  if (command == "count") return std::to_string(commands) + "\n";
  if (command == "peers") return std::to_string(peers.size()) + "\n";
  if (command == "time") {
    return std::to_string(std::chrono::system_clock::now().time_since_epoch().count()) + "\n";
  }
  if (command == "random") {
    uint64_t value = 0;
    ABREAST_CHECK(getrandom(&value, sizeof value, 0) == sizeof value);
    return std::to_string(value) + "\n";
  }
  if (command == "sse4_2") {
    std::array<unsigned, 4> words{};
    __get_cpuid(1, words.data(), &words[1], &words[2], &words[3]);
    return (words[2] & bit_SSE4_2) != 0 ? "yes\n" : "no\n";
  }
  // It faults as a trapped CPUID does, and could be taken for one.
  if (command == "toil") {
    for (int left = 2'000'000'000; left > 0; --left) asm volatile("" : "+r"(left));
  }
  if (command == "fault") asm volatile("hlt; nop" : : : "rax", "rbx", "rcx", "rdx");
  if (command == "address") {
    std::vector<char> mapped(1 << 20);
    return std::to_string(reinterpret_cast<uintptr_t>(mapped.data())) + "\n";
  }
  if (command.starts_with("send ")) {
    std::string letters(std::stoul(command.substr(5)), 0);
    for (size_t index = 0; index < letters.size(); ++index) letters[index] = 'a' + index % 23;
    return letters;
  }
  if (const int on = 1; command == "keepalive")
    ABREAST_CHECK(setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on) == 0);
  if (const int bytes = 4 << 20; command == "widen")
    ABREAST_CHECK(setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes) == 0);
  peer.deaf |= command == "deaf";
  peer.streaming |= command == "stream";
  peer.closing |= command == "close";
  return command + "\n";
}

void watch(int operation, int fd, uint32_t events) {
  if (style == "edge" && operation == EPOLL_CTL_MOD) return;
  if (style == "edge") events = EPOLLIN | EPOLLOUT | EPOLLET;
  if (style == "oneshot" && fd != listener) events |= EPOLLONESHOT;
  epoll_event event{.events = events, .data = {.fd = fd}};
  ABREAST_CHECK(epoll_ctl(epoll, operation, fd, &event) == 0);
}

bool write_output(int fd, Peer& peer) {
  while (!peer.output.empty()) {
    ssize_t count = send(fd, peer.output.data(), peer.output.size(), MSG_NOSIGNAL);
    if (count < 0) return errno == EAGAIN;
    peer.output.erase(0, count);
  }
  static const std::array<char, 1 << 16> zeros{};
  while (peer.streaming) {
    if (send(fd, zeros.data(), zeros.size(), MSG_NOSIGNAL) < 0) return errno == EAGAIN;
  }
  return !peer.closing;
}

// Returns false once the connection should be closed.
bool converse(int fd, Peer& peer) {
  std::array<char, 4096> block;
  while (write_output(fd, peer)) {
    if (peer.deaf || peer.closing || peer.streaming) return send(fd, "", 0, MSG_NOSIGNAL) == 0;
    ssize_t count = read(fd, block.data(), block.size());
    if (count < 0) return errno == EAGAIN;
    peer.closing = count == 0;
    peer.input.append(block.data(), count);
    for (size_t end = 0; (end = peer.input.find('\n')) != std::string::npos;) {
      peer.output += answer(fd, peer, peer.input.substr(0, end));
      peer.input.erase(0, end + 1);
    }
  }
  return false;
}

void serve(int fd) {
  if (fd == listener) {
    while ((fd = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK)) >= 0) {
      watch(EPOLL_CTL_ADD, fd, peers[fd].wanted());
    }
  } else if (converse(fd, peers[fd])) {
    watch(EPOLL_CTL_MOD, fd, peers[fd].wanted());
  } else {
    peers.erase(fd);
    close(fd);
  }
}

std::vector<int> ready_by_epoll() {
  std::array<epoll_event, 64> events;
  std::vector<int> ready(epoll_wait(epoll, events.data(), events.size(), style == "busy" ? 0 : -1));
  for (size_t index = 0; index < ready.size(); ++index) ready[index] = events[index].data.fd;
  return ready;
}

std::vector<int> ready_by_poll() {
  std::vector<pollfd> entries = {{listener, POLLIN}};
  for (const auto& [fd, peer] : peers) entries.push_back({fd, peer.wanted()});
  ABREAST_CHECK(poll(entries.data(), entries.size(), -1) > 0);
  std::vector<int> ready;
  for (const pollfd& entry : entries) {
    if (entry.revents != 0) ready.push_back(entry.fd);
  }
  return ready;
}

std::vector<int> ready_by_select() {
  fd_set reads{};
  fd_set writes{};
  FD_SET(listener, &reads);
  for (const auto& [fd, peer] : peers) {
    if ((peer.wanted() & POLLIN) != 0) FD_SET(fd, &reads);
    if ((peer.wanted() & POLLOUT) != 0) FD_SET(fd, &writes);
  }
  ABREAST_CHECK(select(FD_SETSIZE, &reads, &writes, nullptr, nullptr) > 0);
  std::vector<int> ready;
  for (int fd = 0; fd < FD_SETSIZE; ++fd) {
    if (FD_ISSET(fd, &reads) || FD_ISSET(fd, &writes)) ready.push_back(fd);
  }
  return ready;
}

void keep_alive() {
  for (auto [level, name, value] : {std::array<int, 3>{SOL_SOCKET, SO_KEEPALIVE, 1},
                                    {IPPROTO_TCP, TCP_KEEPIDLE, 600},
                                    {IPPROTO_TCP, TCP_KEEPINTVL, 30},
                                    {IPPROTO_TCP, TCP_KEEPCNT, 10}}) {
    ABREAST_CHECK(setsockopt(listener, level, name, &value, sizeof value) == 0);
  }
}

}  // namespace

int main(int count, char** arguments) {
  style = arguments[1];
  listener = socket(AF_INET6, SOCK_STREAM, 0);
  if (count > 2) keep_alive();
  sockaddr_in6 address{.sin6_family = AF_INET6, .sin6_port = htons(7000)};
  ABREAST_CHECK(bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
  ABREAST_CHECK(listen(listener, 16) == 0);
  while (style == "blocking") {
    int fd = accept(listener, nullptr, nullptr);
    Peer peer;
    converse(fd, peer);
    close(fd);
  }
  fcntl(listener, F_SETFL, O_NONBLOCK);
  epoll = epoll_create1(0);
  watch(EPOLL_CTL_ADD, listener, EPOLLIN);
  auto wait = style == "poll"     ? ready_by_poll
              : style == "select" ? ready_by_select
                                  : ready_by_epoll;
  while (true) {
    for (int fd : wait()) serve(fd);
  }
}
