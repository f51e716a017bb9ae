#include "guest/files/pipe_end.h"

#include <sys/socket.h>

#include <climits>

#include "guest/signals/signals.h"

namespace abreast::guest {

PipeEnd::~PipeEnd() {
  if (!unread_.empty()) reset_peer();
  unread_.clear();
  loan_.set(0);
  if (peer_ != nullptr) {
    peer_->peer_ = nullptr;
    peer_->tell(kEveryEvent, POLL_HUP);
  }
  while (!parcels_.empty()) parcels_.front().discard();
}

void PipeEnd::tell(uint32_t events, int code) {
  owner_.notify(events);
  if ((owner_.status_flags & O_ASYNC) == 0 || signalled_id == 0) return;
  if (code == POLL_OUT && !std::exchange(has_lacked_room_, false)) return;
  (void)send_signal_by_id({.si_signo = SIGIO, .si_code = SI_KERNEL}, signalled_id);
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
  if (peer_ != nullptr) peer_->tell(kEveryEvent, POLL_IN);
}

void PipeEnd::stop_reading() {
  peer_ != nullptr ? peer_->stop_writing() : owner_.notify(kEveryEvent);
}

long PipeEnd::read(Buffers& buffers, int flags) {
  if (unread_.empty()) return peer_has_finished() ? -take_error() : -EAGAIN;
  // As on Linux, a read ends with the bytes that came with files.
  size_t count = buffers.fill_from(
      unread_, 0, parcels_.empty() ? SIZE_MAX : parcels_.front().end - bytes_read_);
  const bool is_peek = (flags & MSG_PEEK) != 0;
  const uint64_t read_to = bytes_read_ + count;
  if (!is_peek) {
    unread_.drop(count);
    bytes_read_ = read_to;
  }
  loan_.set(beyond(PIPE_BUF, unread_.size()));
  if (peer_ != nullptr) peer_->tell(EPOLLOUT, POLL_OUT);
  pass_parcel(read_to, buffers, is_peek);
  return count;
}

void PipeEnd::pass_parcel(uint64_t read_to, Buffers& buffers, bool is_peek) {
  if (parcels_.empty() || parcels_.front().begin >= read_to) return;
  if (buffers.files == nullptr) buffers.files = &ParcelInCall::make();
  FileParcel& first = parcels_.front();
  if (!is_peek) parcels_.pop_front();
  buffers.files->parcel = is_peek ? first.copy() : &first;
}

size_t PipeEnd::room() const {
  return beyond(peer_->unread_.size(), PIPE_BUF + Pool::share(kMaxUnreadBytes - PIPE_BUF, 0));
}

long PipeEnd::write(Buffers& buffers) {
  if (peer_ == nullptr || finished_) return -EPIPE;
  if (room() < buffers.remaining() && Pool::under_pressure()) Pool::count_refusal();
  if (room() < std::min<size_t>(buffers.remaining(), PIPE_BUF)) {
    has_lacked_room_ = true;
    return -EAGAIN;
  }
  size_t count = buffers.drain_to(peer_->unread_, room());
  if (count > 0 && buffers.files != nullptr && buffers.files->parcel != nullptr) {
    FileParcel& parcel = *std::exchange(buffers.files->parcel, nullptr);
    parcel.end = peer_->bytes_read_ + peer_->unread_.size();
    parcel.begin = parcel.end - count;
    peer_->parcels_.push_back(parcel);
  }
  peer_->loan_.set(beyond(PIPE_BUF, peer_->unread_.size()));
  peer_->tell(EPOLLIN, POLL_IN);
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
