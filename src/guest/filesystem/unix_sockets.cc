#include "guest/filesystem/unix_sockets.h"

#include <sys/un.h>

#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/files/pipe_end.h"
#include "guest/files/transfer.h"
#include "guest/filesystem/changes.h"
#include "guest/filesystem/paths.h"
#include "guest/threads/thread.h"

namespace abreast::guest::local {
namespace {

constexpr size_t kMaxQueued = 4096;
constexpr socklen_t kUnnamedLength = offsetof(sockaddr_un, sun_path);

struct Address {
  static Address from(const sockaddr* address, socklen_t length) {
    Address copy{.length = std::min<socklen_t>(length, sizeof(sockaddr_un))};
    std::memcpy(&copy.value, address, copy.length);
    return copy;
  }

  bool named() const { return length > kUnnamedLength; }
  // An abstract name is not a path, and starts with a zero.
  bool abstract() const { return value.sun_path[0] == 0; }
  std::string_view name() const { return {value.sun_path, length - kUnnamedLength}; }

  sockaddr_un value{.sun_family = AF_UNIX};
  char terminator = 0;
  socklen_t length = kUnnamedLength;
};

long report(Bytes value, void* destination, socklen_t* length, bool whole_length) {
  if (destination == nullptr || length == nullptr) return 0;
  size_t count = std::min<size_t>(*length, value.size());
  std::memcpy(destination, value.data(), count);
  *length = whole_length ? value.size() : count;
  return 0;
}

long report(const Address& address, sockaddr* destination, socklen_t* length) {
  return report(bytes_of(address.value).first(address.length), destination, length, true);
}

struct Socket final : PipeEnd {
  static constexpr Kind kKind = Kind::kUnixSocket;
  enum State { kFresh, kListening, kConnected };

  explicit Socket(State first_state) : PipeEnd(kKind), state(first_state) {}
  ~Socket() override {
    while (!queue.empty()) delete &queue.front();
    if (node != nullptr) node->release();
  }

  long read(Buffers& buffers, int flags) override {
    return state == kConnected ? PipeEnd::read(buffers, flags) : -ENOTCONN;
  }
  long write(Buffers& buffers) override {
    return state == kConnected ? PipeEnd::write(buffers) : -ENOTCONN;
  }
  uint32_t readiness() override {
    if (state != kListening) return PipeEnd::readiness();
    return queue.empty() ? 0 : uint32_t{EPOLLIN};
  }
  int64_t timeout_ns(bool writing) const override { return timeouts_ns[writing ? 1 : 0]; }

  State state;
  Address own;
  Address peer;
  Node* node = nullptr;  // if it is bound to a path
  std::array<int64_t, 2> timeouts_ns{};
  ListLink link;  // among the bound sockets, or in a listener's queue
  List<Socket, &Socket::link> queue;
  size_t queued = 0;
};

Immortal<List<Socket, &Socket::link>> bound;

Socket& socket_of(int fd) { return *find_file_of<Socket>(fd); }

Socket* find_abstract(const Address& address) {
  return bound->find([&](const Socket& other) { return other.own.name() == address.name(); });
}

long find_listener(const Address& address, Socket*& listener) {
  if (address.abstract()) {
    listener = find_abstract(address);
  } else {
    Place place;
    long failure = find_existing(AT_FDCWD, address.value.sun_path, LastLink::kFollow, place);
    if (failure != 0) return failure;
    if (place.holder != Place::kImage) {
      return refuse("connect", "a Unix socket of another program is outside the checkpoint",
                    ECONNREFUSED);
    }
    listener = bound->find([&](const Socket& other) { return other.node == place.node; });
  }
  return listener != nullptr && listener->state == Socket::kListening ? 0 : -ECONNREFUSED;
}

long check_stream(const char* call, int family, int type) {
  if (family == AF_UNIX && (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM) return 0;
  return refuse(call, "of Unix sockets a guest has only streams, so it can't reach syslog",
                EPROTONOSUPPORT);
}

}  // namespace

bool is_socket(int fd) { return find_file_of<Socket>(fd) != nullptr; }

long sys_socket(int family, int type) {
  if (long failure = check_stream("socket", family, type)) return failure;
  return install(new Socket(Socket::kFresh), type);
}

long sys_socketpair(int family, int type, int, int* fds) {
  if (long failure = check_stream("socketpair", family, type)) return failure;
  return install_ends(new Socket(Socket::kConnected), new Socket(Socket::kConnected), type, fds);
}

long sys_bind(int fd, const sockaddr* address, socklen_t length) {
  Socket& socket = socket_of(fd);
  Address wanted = Address::from(address, length);
  if (!wanted.named() || socket.own.named()) return -EINVAL;
  if (wanted.abstract()) {
    if (find_abstract(wanted) != nullptr) return -EADDRINUSE;
  } else {
    Place place;
    long failure =
        create_at(AT_FDCWD, wanted.value.sun_path, S_IFSOCK | masked(ACCESSPERMS), place);
    if (failure != 0) return failure == -EEXIST ? -EADDRINUSE : failure;
    socket.node = &place.node->hold();
  }
  socket.own = wanted;
  bound->push_back(socket);
  return 0;
}

long sys_listen(int fd) {
  Socket& socket = socket_of(fd);
  if (socket.state == Socket::kConnected || !socket.own.named()) return -EINVAL;
  remark_at_start("The server listens on a Unix socket, which no other program can reach.");
  socket.state = Socket::kListening;
  return 0;
}

long sys_connect(int fd, const sockaddr* address, socklen_t length) {
  Socket& socket = socket_of(fd);
  Address wanted = Address::from(address, length);
  if (socket.state == Socket::kConnected) return -EISCONN;
  if (socket.state == Socket::kListening || !wanted.named()) return -EINVAL;
  Socket* listener = nullptr;
  if (long failure = find_listener(wanted, listener)) return failure;
  if (listener->queued == kMaxQueued) return -EAGAIN;
  auto* accepted = new Socket(Socket::kConnected);
  accepted->join(socket);
  accepted->own = socket.peer = listener->own;
  accepted->peer = socket.own;
  socket.state = Socket::kConnected;
  socket.notify(EPOLLOUT);
  listener->queue.push_back(*accepted);
  ++listener->queued;
  listener->notify(EPOLLIN);
  return 0;
}

long sys_accept(int fd, sockaddr* address, socklen_t* length) {
  return sys_accept4(fd, address, length, 0);
}

long sys_accept4(int fd, sockaddr* address, socklen_t* length, int flags) {
  Socket& listener = socket_of(fd);
  if (listener.state != Socket::kListening) return -EINVAL;
  return retry_while_blocked(listener, false, 0, [&]() -> long {
    if (listener.queue.empty()) return -EAGAIN;
    Socket& accepted = listener.queue.front();
    listener.queue.pop_front();
    --listener.queued;
    report(accepted.peer, address, length);
    return install(&accepted, flags);
  });
}

long sys_shutdown(int fd, int how) {
  if (socket_of(fd).state != Socket::kConnected) return -ENOTCONN;
  if (how != SHUT_RD) socket_of(fd).stop_writing();
  return 0;
}

long sys_getsockname(int fd, sockaddr* address, socklen_t* length) {
  return report(socket_of(fd).own, address, length);
}

long sys_getpeername(int fd, sockaddr* address, socklen_t* length) {
  if (socket_of(fd).state != Socket::kConnected) return -ENOTCONN;
  return report(socket_of(fd).peer, address, length);
}

// But for the timeouts, options are accepted and have no effect.
long sys_setsockopt(int fd, int level, int name, const void* value, socklen_t length) {
  if (level != SOL_SOCKET) return -EOPNOTSUPP;
  if (name != SO_RCVTIMEO && name != SO_SNDTIMEO) return 0;
  if (length < sizeof(timeval)) return -EINVAL;
  socket_of(fd).timeouts_ns[name == SO_SNDTIMEO ? 1 : 0] =
      std::max(to_nanoseconds(*static_cast<const timeval*>(value)), 0L);
  return 0;
}

long sys_getsockopt(int fd, int level, int name, void* value, socklen_t* length) {
  auto answer = [&](const auto& setting) {
    return report(bytes_of(setting), value, length, false);
  };
  if (level != SOL_SOCKET) return -EOPNOTSUPP;
  switch (name) {
    case SO_TYPE:
      return answer(int{SOCK_STREAM});
    case SO_DOMAIN:
      return answer(AF_UNIX);
    case SO_ERROR:
      return answer(0);
    case SO_ACCEPTCONN:
      return answer(socket_of(fd).state == Socket::kListening ? 1 : 0);
    case SO_SNDBUF:
    case SO_RCVBUF:
      return answer(int{PipeEnd::kMaxUnreadBytes});
    case SO_PEERCRED:
      return answer(ucred{kProcessId, static_cast<uid_t>(kernel(SYS_geteuid)),
                          static_cast<gid_t>(kernel(SYS_getegid))});
    default:
      return refuse("getsockopt", "the option is not supported", ENOPROTOOPT);
  }
}

}  // namespace abreast::guest::local
