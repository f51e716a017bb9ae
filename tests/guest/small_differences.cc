// Names each of some small ways in which it finds itself not on Linux, and then exits with 3.
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/check.h"

namespace {

struct stat status_of(const char* path) {
  struct stat status {};
  ABREAST_CHECK(stat(path, &status) == 0);
  return status;
}

bool stores_change_the_time() {
  const int fd = open("mapped", O_RDWR | O_CREAT, 0600);
  const std::array<timespec, 2> long_ago{};
  ABREAST_CHECK(ftruncate(fd, 1) == 0 && futimens(fd, long_ago.data()) == 0);
  auto* byte = static_cast<char*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
  *byte = 1;
  ABREAST_CHECK(msync(byte, 1, MS_SYNC) == 0);
  return status_of("mapped").st_mtime != 0;
}

bool dev_stdout_follows_dup2() {
  ABREAST_CHECK(dup2(creat("output", 0600), STDOUT_FILENO) == STDOUT_FILENO);
  ABREAST_CHECK(write(open("/dev/stdout", O_WRONLY), "\n", 1) == 1);
  return status_of("output").st_size == 1;
}

bool a_pipes_writer_sees_what_is_unread() {
  std::array<int, 2> ends{};
  int unread = 0;
  ABREAST_CHECK(pipe(ends.data()) == 0 && write(ends[1], "x", 1) == 1);
  return ioctl(ends[1], FIONREAD, &unread) == 0 && unread == 1;
}

bool folders_inherit_setgid() {
  ABREAST_CHECK(mkdir("outer", 0700) == 0 && chown("outer", -1, getegid()) == 0);
  ABREAST_CHECK(chmod("outer", S_ISGID | 0700) == 0 && mkdir("outer/inner", 0700) == 0);
  return (status_of("outer/inner").st_mode & S_ISGID) != 0;
}

bool epoll_refuses_dev_null() {
  epoll_event event{};
  return epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, open("/dev/null", O_RDONLY), &event) != 0;
}

bool a_time_that_was_set_outlasts_a_mapping() {
  const int fd = open("dated", O_RDWR | O_CREAT, 0600);
  ABREAST_CHECK(ftruncate(fd, 1) == 0);
  auto* byte = static_cast<char*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
  *byte = 1;
  const std::array<timespec, 2> long_ago{};
  ABREAST_CHECK(futimens(fd, long_ago.data()) == 0 && munmap(byte, 1) == 0);
  return status_of("dated").st_mtime == 0;
}

// A socket that is bound to some port of the loopback's.
struct Bound {
  explicit Bound(int type) : fd(socket(AF_INET, type, 0)) {
    address.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
    ABREAST_CHECK(bind(fd, name(), length) == 0 && getsockname(fd, name(), &length) == 0);
  }
  sockaddr* name() { return reinterpret_cast<sockaddr*>(&address); }

  int fd;
  sockaddr_in address{.sin_family = AF_INET};
  socklen_t length = sizeof address;
};

bool a_loopback_port_has_one_listener() {
  Bound first(SOCK_STREAM);
  return bind(socket(AF_INET, SOCK_STREAM, 0), first.name(), first.length) != 0;
}

bool a_connection_that_is_shut_hangs_up() {
  Bound listener(SOCK_STREAM);
  pollfd caller{.fd = socket(AF_INET, SOCK_STREAM, 0)};
  ABREAST_CHECK(listen(listener.fd, 1) == 0);
  ABREAST_CHECK(connect(caller.fd, listener.name(), listener.length) == 0);
  ABREAST_CHECK(shutdown(caller.fd, SHUT_RDWR) == 0);
  return poll(&caller, 1, 0) == 1 && caller.revents == POLLHUP;
}

bool only_the_peer_refuses_a_connected_socket() {
  Bound peer(SOCK_DGRAM);
  Bound closed(SOCK_DGRAM);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  ABREAST_CHECK(connect(fd, peer.name(), peer.length) == 0 && close(closed.fd) == 0);
  ABREAST_CHECK(sendto(fd, "x", 1, 0, closed.name(), closed.length) == 1);
  return write(fd, "x", 1) == 1;
}

bool a_unix_socket_is_given_a_name() {
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  const int fd = socket(AF_UNIX, SOCK_STREAM, 0);
  return bind(fd, name, sizeof address.sun_family) == 0 && getsockname(fd, name, &length) == 0 &&
         length == 8 && listen(fd, 1) == 0 &&
         connect(socket(AF_UNIX, SOCK_STREAM, 0), name, length) == 0;
}

}  // namespace

int main() {
  int status = 0;
  auto expect = [&](bool holds, const char* what) {
    if (holds) return;
    std::fprintf(stderr, "differs: %s\n", what);
    status = 3;
  };
  expect(stores_change_the_time(), "the time of a mapped file");
  expect(dev_stdout_follows_dup2(), "/dev/stdout");
  expect(a_loopback_port_has_one_listener(), "a loopback port");
  expect(a_pipes_writer_sees_what_is_unread(), "FIONREAD");
  expect(folders_inherit_setgid(), "setgid");
  expect(epoll_refuses_dev_null(), "epoll");
  expect(a_time_that_was_set_outlasts_a_mapping(), "a mapped file's time that was set");
  expect(a_connection_that_is_shut_hangs_up(), "POLLHUP");
  expect(only_the_peer_refuses_a_connected_socket(), "a connected UDP socket");
  expect(a_unix_socket_is_given_a_name(), "autobind");
  return status;
}
