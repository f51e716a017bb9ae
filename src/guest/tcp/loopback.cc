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
  if (other_ != nullptr) {
    other_->other_ = nullptr;
    options.reset_on_close || unread_bytes() > 0 ? other_->take_reset() : other_->take_fin();
  }
  forget_tuning();
}

void LoopbackEnd::join(LoopbackEnd& other) {
  end_.join(other.end_);
  other_ = &other;
  other.other_ = this;
}

void LoopbackEnd::take_fin() {
  if (!connected()) return;
  has_fin_ = reading_is_shut_ = true;
  notify(PipeEnd::kEveryEvent);
}

void LoopbackEnd::take_reset() {
  if (!connected()) return;
  error = has_fin_ ? EPIPE : ECONNRESET;
  was_reset_ = reading_is_shut_ = writing_is_shut_ = true;
  notify(PipeEnd::kEveryEvent | EPOLLERR);
}

long LoopbackEnd::read(Buffers& buffers, int flags) {
  if (unread_bytes() > 0) return end_.read(buffers, flags);
  if (!reading_is_shut_) return -EAGAIN;
  return has_fin_ ? 0 : -std::exchange(error, 0);
}

// As in TCP, bytes for an end that is closed, or shut both ways, are taken and draw a reset.
long LoopbackEnd::write(Buffers& buffers) {
  if (writing_is_shut_) return error != 0 ? -std::exchange(error, 0) : -EPIPE;
  if (other_ != nullptr && !other_->is_shut_both_ways()) return end_.write(buffers);
  if (buffers.remaining() == 0) return 0;
  if (other_ != nullptr) other_->take_reset();
  take_reset();
  return static_cast<long>(buffers.skip(SIZE_MAX));
}

uint32_t LoopbackEnd::readiness() {
  return (end_.readiness() & (EPOLLIN | EPOLLOUT)) |
         (reading_is_shut_ ? uint32_t{EPOLLIN | EPOLLRDHUP} : 0) |
         (writing_is_shut_ ? uint32_t{EPOLLOUT} : 0) |
         (is_shut_both_ways() ? uint32_t{EPOLLHUP} : 0) | (error != 0 ? uint32_t{EPOLLERR} : 0);
}

// Until a reset, or both FINs.
bool LoopbackEnd::connected() const { return !was_reset_ && !(has_fin_ && writing_is_shut_); }

long LoopbackEnd::shutdown(int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  if (!connected()) return -ENOTCONN;
  reading_is_shut_ |= how != SHUT_WR;
  writing_is_shut_ |= how != SHUT_RD;
  notify(PipeEnd::kEveryEvent);
  if (writing_is_shut_ && other_ != nullptr) other_->take_fin();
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
