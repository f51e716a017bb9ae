#include "authorizer/server.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>

#include "authorizer/checked.h"

namespace authorizer {
namespace {

using Next = Service::Next;

constexpr int kListenBacklog = 65535;

void switch_on(int fd, int level, int option) {
  int on = 1;
  setsockopt(fd, level, option, &on, sizeof on);
}

uint16_t port_of(int fd) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  checked(getsockname(fd, reinterpret_cast<sockaddr*>(&address), &size), "Cannot learn the port");
  return ntohs(address.sin_port);
}

int listen_on(uint16_t port, int last) {
  if (last >= 0 && (port == 0 || port == port_of(last))) return last;
  if (last >= 0) close(last);
  int fd = checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                   "Cannot create a socket");
  switch_on(fd, SOL_SOCKET, SO_REUSEADDR);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  checked(bind(fd, reinterpret_cast<sockaddr*>(&address), sizeof address), "Cannot bind the port");
  checked(listen(fd, kListenBacklog), "Cannot listen");
  return fd;
}

int create_epoll() { return checked(epoll_create1(EPOLL_CLOEXEC), "Cannot create an epoll set"); }

bool may_retry() { return errno == EAGAIN || errno == EINTR; }

// Sends what the socket will take, and leaves the rest in `unsent`.
bool send_some(int fd, std::string_view bytes, std::string& unsent) {
  if (bytes.empty()) return true;
  ssize_t sent = send(fd, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent < 0 && !may_retry()) return false;
  unsent = bytes.substr(sent < 0 ? 0 : sent);
  return true;
}

// A client that doesn't take its answers is not read from.
uint32_t event_for(const Server::Backlog& backlog) {
  return !backlog.output.empty() || backlog.next == Next::kRespond ? EPOLLOUT : EPOLLIN;
}

int64_t unix_seconds() {
  using namespace std::chrono;
  return duration_cast<seconds>(system_clock::now().time_since_epoch()).count();
}

}  // namespace

Server::Server(uint16_t port, int listener, Service& service, Churn* churn)
    : service_(service),
      churn_(churn),
      listener_(listen_on(port, listener)),
      epoll_(create_epoll()) {
  output_.reserve(Service::kOutputLimitBytes + kMaxMessageBytes);
  set_accepting(true);
}

Server::Server(Server* listening)
    : service_(listening->service_), epoll_(create_epoll()), listening_(*listening) {
  output_.reserve(Service::kOutputLimitBytes + kMaxMessageBytes);
  listening->takers_.push_back(this);
}

uint16_t Server::port() const { return port_of(listener_); }

void Server::adopt(Connection connection) {
  Backlog& backlog = connection.backlog;
  backlog.awaited_event = event_for(backlog);
  Server* taker = deal(connection.fd, backlog.awaited_event);
  if (taker == nullptr)
    throw std::runtime_error("Cannot watch one of the last build's connections");
  if (!backlog.empty()) taker->backlogs_.emplace(connection.fd, std::move(backlog));
}

std::vector<Server::Connection> Server::connections() const {
  std::vector<Connection> all;
  std::vector<bool> is_idle = is_open_;
  all.reserve(is_idle.size());
  for (const Server* taker : takers_) {
    for (const auto& [fd, backlog] : taker->backlogs_) {
      all.push_back({fd, backlog});
      is_idle[fd] = false;
    }
  }
  for (int fd = 0; fd < std::ssize(is_idle); ++fd) {
    if (is_idle[fd]) all.push_back({fd, {}});
  }
  return all;
}

void Server::run(int stop) {
  if (stop >= 0 && !watch(EPOLL_CTL_ADD, stop, EPOLLIN)) checked(-1, "Cannot watch for SIGTERM");
  std::array<epoll_event, kEventsPerWait> events{};
  for (;;) {
    int ready = epoll_wait(epoll_, events.data(), kEventsPerWait, wait_ms());
    if (ready < 0 && errno == EINTR) continue;
    // Another thread may have closed a connection, and left a descriptor free.
    const bool timed_out = checked(ready, "Cannot wait for events") == 0;
    if (timed_out || takers_.size() > 1) set_accepting(true);
    for (int i = 0; i < ready; ++i) {
      int fd = events[i].data.fd;
      if (fd == stop) return;
      fd == listener_ ? accept_connections() : serve(fd);
    }
  }
}

// Does any churn that is due, and says how long the loop may then sleep.
int Server::wait_ms() {
  if (churn_ == nullptr) return is_resting() ? kAcceptRetryMs : -1;
  bool behind = churn_->advance(std::chrono::steady_clock::now().time_since_epoch());
  return behind ? 0 : Churn::kStep.count();
}

void Server::accept_connections() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    int fd = accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (fd < 0) {
      // The listener stays ready while we can't accept, and would make the loop spin.
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        set_accepting(false);
      }
      return;
    }
    switch_on(fd, IPPROTO_TCP, TCP_NODELAY);
    deal(fd, EPOLLIN);
  }
}

// Says who has it. If nobody can, it is closed.
Server* Server::deal(int fd, uint32_t event) {
  {
    const std::scoped_lock lock(open_lock_);
    if (fd >= std::ssize(is_open_)) is_open_.resize(fd + 1);
    is_open_[fd] = true;
  }
  Server* taker = takers_[accepted_++ % takers_.size()];
  if (taker->watch(EPOLL_CTL_ADD, fd, event)) return taker;
  close_connection(fd);
  return nullptr;
}

void Server::close_connection(int fd) {
  {
    const std::scoped_lock lock(listening_.open_lock_);
    listening_.is_open_[fd] = false;
  }
  close(fd);
}

void Server::set_accepting(bool accepting) {
  if (listener_ < 0 || accepting == accepting_) return;
  if (watch(accepting ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, listener_, EPOLLIN)) accepting_ = accepting;
}

void Server::serve(int fd) {
  Backlog fresh;
  auto stored = backlogs_.find(fd);
  bool was_stored = stored != backlogs_.end();
  Backlog& backlog = was_stored ? stored->second : fresh;

  bool open = take_turn(fd, backlog);
  uint32_t event = event_for(backlog);
  if (open && event != backlog.awaited_event) {
    backlog.awaited_event = event;
    open = watch(EPOLL_CTL_MOD, fd, event);
  }

  if (!open || backlog.empty()) {
    if (was_stored) backlogs_.erase(stored);
  } else if (!was_stored) {
    backlogs_.emplace(fd, std::move(fresh));
  }
  if (!open) {
    close_connection(fd);
    set_accepting(true);
  }
}

bool Server::take_turn(int fd, Backlog& backlog) {
  if (!backlog.output.empty()) {
    if (!send_some(fd, backlog.output, backlog.output)) return false;
  } else if (backlog.next == Next::kClose) {
    return discard_input(fd, backlog);
  } else if (!read_and_respond(fd, backlog)) {
    return false;
  }
  // Closing with input unread would send a reset, which destroys answers still on their way.
  if (backlog.next == Next::kClose && backlog.output.empty()) return shutdown(fd, SHUT_WR) == 0;
  return true;
}

bool Server::read_and_respond(int fd, Backlog& backlog) {
  size_t size = backlog.input.copy(input_.data(), input_.size());
  if (backlog.next == Next::kRead) {
    ssize_t received = recv(fd, input_.data() + size, kReadBytesPerTurn, 0);
    // We read only when all is answered, so the client's FIN leaves nothing to do.
    if (received <= 0) return received < 0 && may_retry();
    size += received;
  }
  std::string_view input(input_.data(), size);
  output_.clear();
  backlog.next = service_.respond(input, backlog.download, unix_seconds(), output_);
  backlog.input = input;
  return send_some(fd, output_, backlog.output);
}

bool Server::discard_input(int fd, Backlog& backlog) {
  ssize_t received = recv(fd, input_.data(), kReadBytesPerTurn, 0);
  if (received <= 0) return received < 0 && may_retry();
  backlog.discarded_bytes += received;
  return backlog.discarded_bytes <= kMaxDiscardedBytes;
}

bool Server::watch(int operation, int fd, uint32_t event) const {
  epoll_event interest{.events = event, .data = {.u64 = 0}};
  interest.data.fd = fd;
  return epoll_ctl(epoll_, operation, fd, &interest) == 0;
}

}  // namespace authorizer
