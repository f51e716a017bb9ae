#include "guest/tcp/loopback.h"

#include "guest/core/gauges.h"
#include "guest/core/immortal.h"
#include "guest/files/descriptors.h"
#include "guest/tcp/stack.h"

namespace abreast::guest::tcp {

LoopbackEnd::LoopbackEnd(const TcpSocket& model, const Endpoint& own, const Endpoint& peer)
    : own_(own), peer_(peer) {
  inherit_options(model);
}

LoopbackEnd::~LoopbackEnd() {
  if (options.reset_on_close) end_.reset_peer();
  forget_tuning();
}

void LoopbackEnd::notice_reset() {
  if (end_.take_error() == 0) return;
  error = ECONNRESET;
  writing_is_over_ = true;
}

long LoopbackEnd::read(Buffers& buffers, int flags) {
  notice_reset();
  if (unread_bytes() == 0 && (error != 0 || reading_is_shut_)) return -std::exchange(error, 0);
  return end_.read(buffers, flags);
}

// As in TCP, only the first write after the other end has closed finds that out.
long LoopbackEnd::write(Buffers& buffers) {
  notice_reset();
  if (error != 0) return -std::exchange(error, 0);
  const long count = end_.write(buffers);
  if (count != -EPIPE || std::exchange(writing_is_over_, true)) return count;
  return static_cast<long>(buffers.skip(SIZE_MAX));
}

uint32_t LoopbackEnd::readiness() {
  notice_reset();
  return (end_.readiness() & ~(writing_is_over_ ? 0 : uint32_t{EPOLLHUP})) |
         (reading_is_shut_ ? uint32_t{EPOLLIN | EPOLLRDHUP} : 0) |
         (reading_is_shut_ && writing_is_over_ ? uint32_t{EPOLLHUP} : 0) |
         (error != 0 ? uint32_t{EPOLLERR} : 0);
}

// Until a reset, or both FINs.
bool LoopbackEnd::connected() const {
  return !end_.has_error() && !(writing_is_over_ && end_.peer_has_finished());
}

long LoopbackEnd::shutdown(int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  if (!connected()) return -ENOTCONN;
  reading_is_shut_ |= how != SHUT_WR;
  writing_is_over_ |= how != SHUT_RD;
  how == SHUT_RD ? notify(EPOLLIN | EPOLLRDHUP | EPOLLHUP) : end_.stop_writing();
  return 0;
}

LoopbackPort::LoopbackPort(Listener& listener) : listener_(listener) { all().push_back(*this); }

List<LoopbackPort, &LoopbackPort::link_>& LoopbackPort::all() {
  static Immortal<List<LoopbackPort, &LoopbackPort::link_>> ports;
  return *ports;
}

long LoopbackPort::dial(const TcpSocket& socket, int fd, Endpoint own, const Endpoint& peer) {
  Listener* listener = find_listener([&](const Listener& each) {
    return each.listening() && !each.is_stand_in && each.port() == peer.port &&
           each.binding().covers(peer.address);
  });
  if (listener == nullptr) return refuse_own_port("connect", peer.port);
  LoopbackPort& port = listener->loopback;
  if (port.queued_ >= gauge(Limit::kUnixAcceptQueue).limit)
    return refuse_at(Limit::kUnixAcceptQueue, "connect", EAGAIN);
  own.address = Binding{own.address}.source_towards(peer.address);
  if (own.port == 0)
    own.port = kFirstChosenPort + socket.stack().ports.chosen_count++ % kChosenPorts;

  auto* caller = new LoopbackEnd(socket, own, peer);
  auto* called =
      new LoopbackEnd(*listener, peer, own);  // NOLINT(readability-suspicious-call-argument)
  caller->join(*called);
  port.queue_.push_back(*called);
  ++port.queued_;
  ++gauge(Limit::kUnixAcceptQueue).used;
  listener->notify(EPOLLIN);
  replace_file(fd, *caller);
  caller->notify(EPOLLOUT);
  return 0;
}

LoopbackEnd* LoopbackPort::accept() {
  if (queue_.empty()) return nullptr;
  LoopbackEnd& accepted = queue_.front();
  queue_.pop_front();
  --queued_;
  --gauge(Limit::kUnixAcceptQueue).used;
  return &accepted;
}

void LoopbackPort::reset_callers() {
  while (LoopbackEnd* never_accepted = accept()) {
    never_accepted->options.reset_on_close = true;
    delete never_accepted;
  }
}

}  // namespace abreast::guest::tcp
