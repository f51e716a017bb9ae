// An ordinary server on port 7000. Its one client's lines of text are calls to make on another
// socket, and each is answered with the result, or with the name of the error. With arguments, the
// client is a link that it dials: they are the calls that make it.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <sstream>

#include "serving.h"

namespace {

int link_fd = -1;
int epoll = -1;

std::string outcome(long result) {
  return result < 0 ? strerrorname_np(errno) : std::to_string(result);
}

template <typename Value>
long set(int level, int name, Value value) {
  return setsockopt(link_fd, level, name, &value, sizeof value);
}

std::string await_events() {
  epoll_event event{};
  ABREAST_CHECK(epoll_wait(epoll, &event, 1, -1) == 1);
  return (event.events & EPOLLERR) != 0 ? "failed" : event.events == EPOLLOUT ? "writable" : "?";
}

std::string obey(const std::string& line) {
  std::string call;
  int number = 0;
  std::string text;
  std::istringstream(line) >> call >> number >> text;
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(number)};
  inet_pton(AF_INET, text.c_str(), &address.sin_addr);
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;

  if (call == "socket") return outcome(link_fd = socket(AF_INET, SOCK_STREAM, 0));
  if (call == "use") return outcome(link_fd = number);
  if (call == "dup") return outcome(dup2(link_fd, number));
  if (call == "nonblocking") return outcome(fcntl(link_fd, F_SETFL, O_NONBLOCK));
  if (call == "bind") return outcome(bind(link_fd, generic, length));
  if (call == "connect") return outcome(connect(link_fd, generic, length));
  if (call == "peer") return outcome(getpeername(link_fd, generic, &length));
  if (call == "write") return outcome(send(link_fd, text.data(), text.size(), MSG_NOSIGNAL));
  if (call == "close") return outcome(close(link_fd));
  if (call == "finish") return outcome(shutdown(link_fd, SHUT_WR));
  if (call == "linger") return outcome(set(SOL_SOCKET, SO_LINGER, linger{1, number}));
  if (call == "timeout") return outcome(set(SOL_SOCKET, SO_SNDTIMEO, timeval{number, 0}));
  if (call == "fork") return outcome(fork());
  if (call == "wait") return await_events();
  if (call == "keepalive") {
    return outcome(set(SOL_SOCKET, SO_KEEPALIVE, 1) | set(IPPROTO_TCP, TCP_KEEPIDLE, number) |
                   set(IPPROTO_TCP, TCP_KEEPINTVL, 1) | set(IPPROTO_TCP, TCP_KEEPCNT, 3));
  }
  if (call == "probes") return outcome(set(IPPROTO_TCP, TCP_KEEPCNT, number));
  if (call == "interval") return outcome(set(IPPROTO_TCP, TCP_KEEPINTVL, number));
  if (call == "patience") return outcome(set(IPPROTO_TCP, TCP_USER_TIMEOUT, number));
  if (call == "watch") {
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET};
    return outcome(epoll_ctl(epoll, EPOLL_CTL_ADD, link_fd, &event));
  }
  if (call == "error") {
    ABREAST_CHECK(getsockopt(link_fd, SOL_SOCKET, SO_ERROR, &number, &length) == 0);
    return number == 0 ? "0" : strerrorname_np(number);
  }
  ABREAST_CHECK(call == "read");
  std::array<char, 256> block;
  long count = read(link_fd, block.data(), block.size());
  return count > 0 ? std::string(block.data(), count) : outcome(count);
}

}  // namespace

int main(int count, char** arguments) {
  for (int index = 1; index < count; ++index) obey(arguments[index]);
  if (count > 1) abreast::answer_lines(link_fd, obey);
  int listener = abreast::listen_on_port_7000();
  epoll = epoll_create1(0);
  abreast::answer_lines(accept(listener, nullptr, nullptr), obey);
}
