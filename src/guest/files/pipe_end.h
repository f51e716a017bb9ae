#pragma once

#include "guest/files/file.h"

namespace abreast::guest {

// One end of a pipe, or of a Unix stream socket. It holds what it has yet to read.
class PipeEnd : public File {
 public:
  static constexpr size_t kMaxUnreadBytes = 64 << 10;

  using File::File;
  ~PipeEnd() override;

  void join(PipeEnd& peer);
  // The peer reads to the end, and then no more.
  void stop_writing();

  long read(Buffers& buffers, int flags) override;
  long write(Buffers& buffers) override;
  uint32_t readiness() override;
  size_t unread_bytes() const override { return unread_.size(); }

 private:
  static constexpr size_t kAtomicBytes = 4096;  // PIPE_BUF

  size_t room() const { return kMaxUnreadBytes - peer_->unread_.size(); }
  bool peer_has_finished() const { return peer_ == nullptr || peer_->finished_; }

  PipeEnd* peer_ = nullptr;
  bool finished_ = false;
  ByteQueue unread_;
};

// Joins the two, and gives each a descriptor.
long install_ends(PipeEnd* first, PipeEnd* second, int flags, int* fds);

}  // namespace abreast::guest
