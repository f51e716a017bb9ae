#include "guest/files/socket.h"

#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/files/waiting.h"
#include "guest/threads/bad_pointers.h"

namespace abreast::guest {
namespace {

template <typename Call>
long with_socket(int fd, Call call) {
  auto* socket = find_file_of<Socket>(fd);
  return socket == nullptr ? wrong_file(fd, ENOTSOCK) : call(*socket);
}

// As much as fits, with the length of the whole.
long report(const SocketAddress& address, uint8_t* destination, socklen_t* length) {
  if (destination == nullptr || length == nullptr) return 0;
  std::copy_n(address.bytes.begin(), std::min(*length, address.length), destination);
  *length = address.length;
  return 0;
}

bool is_timeout(int level, int name) {
  return level == SOL_SOCKET && (name == SO_RCVTIMEO || name == SO_SNDTIMEO);
}

long set_timeout(uint32_t& timeout_ms, Bytes value) {
  auto timeout = Reader(value).take<timeval>();
  if (!timeout) return -EINVAL;
  int64_t timeout_ns = std::clamp<int64_t>(to_nanoseconds(*timeout), 0, UINT32_MAX * kMillisecond);
  timeout_ms = (timeout_ns + kMillisecond - 1) / kMillisecond;
  return 0;
}

}  // namespace

SocketAddress SocketAddress::copy_of(const uint8_t* address, socklen_t length) {
  SocketAddress copy;
  copy.length = std::min<size_t>(length, sizeof(sockaddr_un));
  copy_bytes({address, copy.length}, copy.bytes.data());
  return copy;
}

long Socket::get_option(int, int, OptionRoom) {
  return refuse("getsockopt", "the option is not supported", ENOPROTOOPT);
}

long Socket::describe(struct stat& status) {
  uint32_t& number = inode_number();
  if (number == 0) number = new_inode_number();
  File::describe(status);
  status.st_ino = number;
  return 0;
}

long sys_bind(int fd, const uint8_t* address, socklen_t length) {
  return with_socket(
      fd, [&](Socket& socket) { return socket.bind(SocketAddress::copy_of(address, length)); });
}

long sys_listen(int fd) {
  return with_socket(fd, [](Socket& socket) { return socket.listen(); });
}

long sys_connect(int fd, const uint8_t* address, socklen_t length) {
  return with_socket(fd, [&](Socket& socket) {
    return length < sizeof(sa_family_t)
               ? -EINVAL
               : socket.connect(fd, SocketAddress::copy_of(address, length));
  });
}

long sys_accept(int fd, uint8_t* address, socklen_t* length) {
  return sys_accept4(fd, address, length, 0);
}

long sys_accept4(int fd, uint8_t* address, socklen_t* length, int flags) {
  return with_socket(fd, [&](Socket& listener) -> long {
    if (!has_only_descriptor_flags(flags)) return -EINVAL;
    return retry_while_blocked(listener, false, 0, [&]() -> long {
      if (!listener.listening()) return -EINVAL;
      if (long failure = check_free_descriptor()) return spend(Effort::kGlance), failure;
      Socket* accepted = listener.accept();
      if (accepted == nullptr)
        return listener.expects_connections() || !listener.blocking() ? -EAGAIN : -EINVAL;
      const SocketAddress peer = accepted->peer_address();
      const long accepted_fd = install(accepted, flags);
      const long failure = with_efault([&] { return report(peer, address, length); });
      if (failure != 0) sys_close(accepted_fd);
      return failure != 0 ? failure : accepted_fd;
    });
  });
}

long sys_shutdown(int fd, int how) {
  return with_socket(fd, [&](Socket& socket) { return socket.shutdown(how); });
}

long sys_getsockname(int fd, uint8_t* address, socklen_t* length) {
  return with_socket(fd,
                     [&](Socket& socket) { return report(socket.own_address(), address, length); });
}

long sys_getpeername(int fd, uint8_t* address, socklen_t* length) {
  return with_socket(fd, [&](Socket& socket) {
    return socket.connected() ? report(socket.peer_address(), address, length) : -ENOTCONN;
  });
}

long sys_setsockopt(int fd, int level, int name, const uint8_t* value, socklen_t length) {
  return with_socket(fd, [&](Socket& socket) {
    if (!is_timeout(level, name)) return socket.set_option(level, name, {value, length});
    return set_timeout(name == SO_SNDTIMEO ? socket.send_timeout_ms : socket.receive_timeout_ms,
                       {value, length});
  });
}

long sys_getsockopt(int fd, int level, int name, void* value, socklen_t* length) {
  OptionRoom room{value, length};
  return with_socket(fd, [&](Socket& socket) {
    if (is_timeout(level, name)) {
      return room.give(to_timeval(socket.timeout_ns(name == SO_SNDTIMEO)));
    }
    if (level == SOL_SOCKET) {
      if (name == SO_TYPE) return room.give(socket.type());
      if (name == SO_DOMAIN) return room.give<int>(socket.own_address().family());
      if (name == SO_INCOMING_NAPI_ID) return room.give<int>(0);  // Java always asks
      if (name == SO_ACCEPTCONN) return room.give<int>(socket.listening() ? 1 : 0);
    }
    return socket.get_option(level, name, room);
  });
}

}  // namespace abreast::guest
