#include "guest/files/pipe_end.h"

#include <sys/socket.h>

#include <climits>

namespace abreast::guest {

PipeEnd::~PipeEnd() {
  if (!unread_.empty()) reset_peer();
  unread_.clear();
  loan_.set(0);
  if (peer_ == nullptr) return;
  peer_->peer_ = nullptr;
  peer_->owner_.notify(kEveryEvent);
}

void PipeEnd::reset_peer() {
  if (peer_ != nullptr && peer_->owner_.kind == File::Kind::kSocket) peer_->error_ = ECONNRESET;
}

void PipeEnd::join(PipeEnd& peer) {
  peer_ = &peer;
  peer.peer_ = this;
}

void PipeEnd::stop_writing() {
  finished_ = true;
  owner_.notify(kEveryEvent);
  if (peer_ != nullptr) peer_->owner_.notify(kEveryEvent);
}

void PipeEnd::stop_reading() {
  peer_ != nullptr ? peer_->stop_writing() : owner_.notify(kEveryEvent);
}

long PipeEnd::read(Buffers& buffers, int flags) {
  if (unread_.empty()) return peer_has_finished() ? -take_error() : -EAGAIN;
  size_t count = buffers.fill_from(unread_);
  if ((flags & MSG_PEEK) == 0) unread_.drop(count);
  loan_.set(beyond(PIPE_BUF, unread_.size()));
  if (peer_ != nullptr) peer_->owner_.notify(EPOLLOUT);
  return count;
}

size_t PipeEnd::room() const {
  return beyond(peer_->unread_.size(), PIPE_BUF + Pool::share(kMaxUnreadBytes - PIPE_BUF, 0));
}

long PipeEnd::write(Buffers& buffers) {
  if (peer_ == nullptr || finished_) return -EPIPE;
  if (room() < buffers.remaining() && Pool::under_pressure()) Pool::count_refusal();
  if (room() < std::min<size_t>(buffers.remaining(), PIPE_BUF)) return -EAGAIN;
  size_t count = buffers.drain_to(peer_->unread_, room());
  peer_->loan_.set(beyond(PIPE_BUF, peer_->unread_.size()));
  peer_->owner_.notify(EPOLLIN);
  return count;
}

uint32_t PipeEnd::readiness() {
  uint32_t events = unread_.empty() ? 0 : uint32_t{EPOLLIN};
  if (peer_ != nullptr) {
    if (peer_->finished_) events |= EPOLLIN | EPOLLRDHUP | (finished_ ? uint32_t{EPOLLHUP} : 0);
    return events | (owner_.may_write() && room() >= PIPE_BUF ? uint32_t{EPOLLOUT} : 0);
  }
  if (owner_.may_read() && owner_.may_write()) {
    return kEveryEvent | (error_ != 0 ? uint32_t{EPOLLERR} : 0);
  }
  return owner_.may_read() ? events | EPOLLHUP : EPOLLOUT | EPOLLERR;
}

}  // namespace abreast::guest
