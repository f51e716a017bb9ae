#include "guest/filesystem/unix_sockets.h"

#include <cstdio>

#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/immortal.h"
#include "guest/core/process.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/files/pipe_end.h"
#include "guest/files/socket.h"
#include "guest/filesystem/changes.h"
#include "guest/filesystem/paths.h"
#include "guest/threads/thread.h"

namespace abreast::guest {
namespace {

constexpr socklen_t kUnnamedLength = offsetof(sockaddr_un, sun_path);

SocketAddress unnamed() {
  SocketAddress address;
  address.local.sun_family = AF_UNIX;
  address.length = kUnnamedLength;
  return address;
}

bool is_named(const SocketAddress& address) { return address.length > kUnnamedLength; }
// An abstract name is not a path, and starts with a zero.
bool is_abstract(const SocketAddress& address) { return address.local.sun_path[0] == 0; }

class UnixSocket final : public Socket {
 public:
  ~UnixSocket() override {
    while (UnixSocket* never_accepted = accept()) {
      never_accepted->end_.reset_peer();
      delete never_accepted;
    }
    if (node_ != nullptr) node_->release();
  }

  void join(UnixSocket& other) {
    end_.join(other.end_);
    state_ = other.state_ = kConnected;
    peer_ = other.own_;
    other.peer_ = own_;
    peers_process_ = other.peers_process_ = this_process().id;
    apply_shutdown();
  }

  long read(Buffers& buffers, int flags) override {
    return connected() ? end_.read(buffers, flags) : -ENOTCONN;
  }
  long write(Buffers& buffers) override { return connected() ? end_.write(buffers) : -ENOTCONN; }
  uint32_t readiness() override {
    if (!listening()) return end_.readiness();
    if (reading_is_shut_) return EPOLLIN | EPOLLRDHUP | (writing_is_shut_ ? uint32_t{EPOLLHUP} : 0);
    return queue_.empty() ? 0 : uint32_t{EPOLLIN};
  }
  size_t unread_bytes() const override { return end_.unread_bytes(); }
  bool renews_write_timeout() const override { return true; }  // as on Linux, and unlike TCP

  bool passes_files() const override { return true; }
  long serve_fcntl(int command, long argument) override;

  long bind(const SocketAddress& address) override;
  long connect(int, const SocketAddress& address) override;
  bool listening() const override { return state_ == kListening; }
  bool connected() const override { return state_ == kConnected; }
  SocketAddress own_address() const override { return own_; }
  SocketAddress peer_address() const override { return peer_; }

  long listen() override {
    if (connected() || !is_named(own_)) return -EINVAL;
    remark_at_start("The server listens on a Unix socket, which no other program can reach.");
    state_ = kListening;
    peers_process_ = this_process().id;
    return 0;
  }

  UnixSocket* accept() override {
    if (queue_.empty()) return nullptr;
    UnixSocket& accepted = queue_.front();
    queue_.pop_front();
    --queued_;
    --gauge(Limit::kUnixAcceptQueue).used;
    return &accepted;
  }

  bool expects_connections() const override { return !reading_is_shut_; }

  // Servers do this to a listener to wake a thread in accept(). Unlike TCP's, it keeps its queue.
  long shutdown(int how) override {
    if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
    writing_is_shut_ |= how != SHUT_RD;
    reading_is_shut_ |= how != SHUT_WR;
    connected() ? apply_shutdown() : notify(readiness());
    return 0;
  }

  long set_option(int level, int name, Bytes value) override;
  long get_option(int level, int name, OptionRoom room) override;

  ListLink link;  // among the bound sockets, or in a listener's queue

 private:
  long bind_to_any_name();

  uint32_t& inode_number() override { return inode_number_; }

  enum State { kFresh, kListening, kConnected };

  void apply_shutdown() {
    if (writing_is_shut_) end_.stop_writing();
    if (reading_is_shut_) end_.stop_reading();
  }

  static UnixSocket* find_abstract(const SocketAddress& address);
  static long find_listener(const SocketAddress& address, UnixSocket*& listener);

  PipeEnd end_{*this};
  State state_ = kFresh;
  bool reading_is_shut_ = false;
  bool writing_is_shut_ = false;
  SocketAddress own_ = unnamed();
  SocketAddress peer_;
  pid_t peers_process_ = 0;  // of a listener, its own
  uint32_t inode_number_ = 0;
  Node* node_ = nullptr;  // if it is bound to a path
  List<UnixSocket, &UnixSocket::link> queue_;
  size_t queued_ = 0;
};

Immortal<List<UnixSocket, &UnixSocket::link>> bound;

UnixSocket* UnixSocket::find_abstract(const SocketAddress& address) {
  return bound->find([&](const UnixSocket& other) {
    return other.own_.length == address.length && other.own_.bytes == address.bytes;
  });
}

long UnixSocket::find_listener(const SocketAddress& address, UnixSocket*& listener) {
  if (is_abstract(address)) {
    listener = find_abstract(address);
  } else {
    Place place;
    long failure = find_existing(AT_FDCWD, address.local.sun_path, LastLink::kFollow, place);
    if (failure != 0) return failure;
    if (place.holder != Place::kImage) {
      return refuse("connect", "a Unix socket of another program is outside the checkpoint",
                    ECONNREFUSED);
    }
    listener = bound->find([&](const UnixSocket& other) { return other.node_ == place.node; });
  }
  const bool is_open =
      listener != nullptr && listener->listening() && listener->expects_connections();
  return is_open ? 0 : -ECONNREFUSED;
}

// As Linux chooses: an abstract name of five hexadecimal digits.
long UnixSocket::bind_to_any_name() {
  constexpr int kDigits = 5;
  constexpr unsigned kNames = 1 << 4 * kDigits;
  static unsigned next = 0;
  SocketAddress name = unnamed();
  name.length += 1 + kDigits;
  name.local.sun_path[0] = 0;
  for (unsigned tries = 0; tries < kNames; ++tries) {
    std::snprintf(&name.local.sun_path[1], kDigits + 1, "%05x", next++ % kNames);
    if (bind(name) == 0) return 0;
  }
  return -ENOSPC;
}

long UnixSocket::bind(const SocketAddress& address) {
  if (address.family() != AF_UNIX || address.length < kUnnamedLength) return -EINVAL;
  if (!is_named(address)) return is_named(own_) ? 0 : bind_to_any_name();
  if (is_named(own_)) return -EINVAL;
  if (is_abstract(address)) {
    if (find_abstract(address) != nullptr) return -EADDRINUSE;
  } else {
    Place place;
    long failure =
        create_at(AT_FDCWD, address.local.sun_path, S_IFSOCK | masked(ACCESSPERMS), place);
    if (failure != 0) return failure == -EEXIST ? -EADDRINUSE : failure;
    node_ = &place.node->hold();
  }
  own_ = address;
  bound->push_back(*this);
  return 0;
}

long UnixSocket::connect(int, const SocketAddress& address) {
  if (connected()) return -EISCONN;
  if (listening() || !is_named(address)) return -EINVAL;
  UnixSocket* listener = nullptr;
  if (long failure = find_listener(address, listener)) return failure;
  if (listener->queued_ >= gauge(Limit::kUnixAcceptQueue).limit) {
    return refuse_at(Limit::kUnixAcceptQueue, "connect", EAGAIN);
  }
  auto* accepted = new UnixSocket;
  accepted->own_ = listener->own_;
  join(*accepted);
  peers_process_ = listener->peers_process_;
  notify(EPOLLOUT);
  listener->queue_.push_back(*accepted);
  ++listener->queued_;
  ++gauge(Limit::kUnixAcceptQueue).used;
  listener->end_.tell(EPOLLIN, POLL_IN);
  return 0;
}

long UnixSocket::serve_fcntl(int command, long argument) {
  const int id = static_cast<int>(argument);
  switch (command) {
    case F_SETOWN: {
      const auto is_meant = [&](const Process& each) {
        return id > 0 ? each.has_had_id(id) : each.group == -long{id};
      };
      if (id != 0 && find_process_if(is_meant) == nullptr) return -ESRCH;
      end_.signalled_id = id;
      return 0;
    }
    case F_GETOWN_EX:  // which is how libc asks
      *reinterpret_cast<f_owner_ex*>(argument) = {
          end_.signalled_id < 0 ? F_OWNER_PGRP : F_OWNER_PID, std::abs(end_.signalled_id)};
      return 0;
    case F_SETFL:
      if (long failure = Socket::serve_fcntl(command, argument & ~O_ASYNC)) return failure;
      status_flags = (status_flags & ~O_ASYNC) | (argument & O_ASYNC);
      return 0;
    default:
      return Socket::serve_fcntl(command, argument);
  }
}

long UnixSocket::set_option(int level, int name, Bytes) {
  if (level != SOL_SOCKET) return -EOPNOTSUPP;
  // Linux ignores these too on a Unix stream, but for SO_SNDBUF, whose true value can be asked for.
  constexpr std::array kIgnored = {SO_REUSEADDR, SO_KEEPALIVE, SO_LINGER,
                                   SO_PRIORITY,  SO_RCVBUF,    SO_SNDBUF};
  if (std::ranges::count(kIgnored, name) != 0) return 0;
  return refuse("setsockopt", "the option is not supported on a Unix socket", ENOPROTOOPT);
}

long UnixSocket::get_option(int level, int name, OptionRoom room) {
  if (level != SOL_SOCKET) return -EOPNOTSUPP;
  switch (name) {
    case SO_ERROR:
      return room.give(end_.take_error());
    case SO_SNDBUF:
    case SO_RCVBUF:
      return room.give<int>(PipeEnd::kMaxUnreadBytes);
    case SO_PEERCRED:
      return room.give(ucred{peers_process_, own_user(), own_group()});
    default:
      return Socket::get_option(level, name, room);
  }
}

long check_stream(const char* call, int family, int type) {
  if (family == AF_UNIX && (type & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM) return 0;
  return refuse(call, "of Unix sockets a guest has only streams, and datagrams for NOTIFY_SOCKET",
                EPROTONOSUPPORT);
}

}  // namespace

long open_unix_socket(int type) {
  if (long failure = check_stream("socket", AF_UNIX, type)) return failure;
  return install(new UnixSocket, type);
}

long sys_socketpair(int family, int type, int, int* fds) {
  if (long failure = check_stream("socketpair", family, type)) return failure;
  auto* first = new UnixSocket;
  auto* second = new UnixSocket;
  first->join(*second);
  return install_pair(first, second, type, fds);
}

}  // namespace abreast::guest
