#pragma once

#include <utility>

#include "guest/core/buffer_pool.h"
#include "guest/files/file.h"
#include "guest/files/file_parcel.h"

namespace abreast::guest {

// One end of a pipe, or of a Unix stream socket. It holds what it has yet to read.
class PipeEnd {
 public:
  static constexpr size_t kMaxUnreadBytes = 64 << 10;
  // Linux wakes all who wait for a socket when its state changes, whatever they wait for.
  static constexpr uint32_t kEveryEvent = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP;

  explicit PipeEnd(File& owner) : owner_(owner) {}
  PipeEnd(const PipeEnd&) = delete;
  PipeEnd& operator=(const PipeEnd&) = delete;
  ~PipeEnd();

  void join(PipeEnd& peer);
  // The peer reads to the end, and then no more.
  void stop_writing();
  // The same, as if the peer had asked for it.
  void stop_reading();
  // For a socket that is about to be closed with something unread. The peer is told so, once.
  void reset_peer();
  int take_error() { return std::exchange(error_, 0); }

  // As the owner's notify(), and with O_ASYNC it sends SIGIO too. `code` is POLL_IN or the like.
  void tell(uint32_t events, int code);
  pid_t signalled_id = 0;  // as F_SETOWN has it

  // For the owner's methods of the same names.
  [[nodiscard]] long read(Buffers& buffers, int flags);
  [[nodiscard]] long write(Buffers& buffers);
  uint32_t readiness();
  size_t unread_bytes() const { return unread_.size(); }
  size_t unread_by_peer() const { return peer_ != nullptr ? peer_->unread_bytes() : 0; }

 private:
  // Under pressure a pipe holds one page, as in Linux.
  using Pool = BufferPool<Limit::kPipeBuffers>;

  size_t room() const;
  // Gives the first parcel to the call, if that has read any of its bytes.
  void pass_parcel(uint64_t read_to, Buffers& buffers, bool is_peek);
  bool peer_has_finished() const { return peer_ == nullptr || peer_->finished_; }

  File& owner_;
  PipeEnd* peer_ = nullptr;
  bool finished_ = false;
  bool has_lacked_room_ = false;
  int error_ = 0;
  uint64_t bytes_read_ = 0;
  List<FileParcel, &FileParcel::link> parcels_;  // that go with the unread bytes
  Pool::Loan loan_;
  ChunkQueue unread_;
};

}  // namespace abreast::guest
