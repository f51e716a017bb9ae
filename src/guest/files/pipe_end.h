#pragma once

#include "guest/files/file.h"

namespace abreast::guest {

// One end of a pipe, or of a Unix stream socket. It holds what it has yet to read.
class PipeEnd {
 public:
  static constexpr size_t kMaxUnreadBytes = 64 << 10;

  explicit PipeEnd(File& owner) : owner_(owner) {}
  PipeEnd(const PipeEnd&) = delete;
  PipeEnd& operator=(const PipeEnd&) = delete;
  ~PipeEnd();

  void join(PipeEnd& peer);
  // The peer reads to the end, and then no more.
  void stop_writing();

  // For the owner's methods of the same names.
  long read(Buffers& buffers, int flags);
  long write(Buffers& buffers);
  uint32_t readiness();
  size_t unread_bytes() const { return unread_.size(); }

 private:
  size_t room() const { return kMaxUnreadBytes - peer_->unread_.size(); }
  bool peer_has_finished() const { return peer_ == nullptr || peer_->finished_; }

  File& owner_;
  PipeEnd* peer_ = nullptr;
  bool finished_ = false;
  ChunkQueue unread_;
};

}  // namespace abreast::guest
