// The sending half of a PacketPort: one queue of frames, and perhaps a thread that empties it.
#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <memory>
#include <thread>

#include "base/doorbell.h"
#include "base/ring.h"
#include "base/time.h"
#include "io/packet/interface.h"
#include "io/packet/pace.h"

namespace abreast::io {

// All methods but attach() are for the one thread that owns the port.
class FrameSender {
 public:
  static constexpr size_t kQueueBytes = 4 << 20;

  struct Counters {
    std::atomic<uint64_t> sent, overflowed, fenced, failed, sending_ns;
  };

  // Without `thread_spin` there is no thread, and flush() sends. `fence` must outlive the sender.
  // So must `pace`, which only a thread can keep.
  FrameSender(const Interface& interface, const std::atomic<Time>* fence,
              std::optional<Duration> thread_spin, Pace* pace);
  ~FrameSender();

  void attach(const Interface& interface) const { bind_packet_socket(socket_, interface, 0); }

  bool has_room(size_t bytes);
  // Frames are numbered from 1, as send() takes them.
  uint64_t last_queued() const { return queued_; }
  bool has_finished(uint64_t frame);
  bool has_waiting(size_t frames) {
    return queued_ >= frames && !has_finished(queued_ - frames + 1);
  }
  bool send(Bytes frame);
  void flush();
  bool is_drained() const { return finished_.load(std::memory_order_acquire) == queued_; }
  void send_ahead(Bytes frame);  // of the queue
  void send_unfenced(Bytes frame);
  const Counters& counters() const { return counters_; }

 private:
  std::atomic<int> wakers_core_;
  std::atomic<Time> rung_at_;
  // Small, because the fence is looked at only between batches.
  static constexpr size_t kBatchFrames = 16;

  bool may_send() const;
  void run(Duration spin);
  void sleep();
  bool send_batch(bool may_wait);
  size_t fill_batch();

  const std::atomic<Time>* const fence_;
  const size_t max_frame_bytes_;
  Pace* const pace_;
  const Descriptor socket_;
  const std::unique_ptr<Ring<kQueueBytes>> ring_;
  const Doorbell doorbell_;

  alignas(128) RingWriter<kQueueBytes> writer_;
  bool unpublished_ = false;
  uint64_t queued_ = 0;
  uint64_t finished_seen_ = 0;

  alignas(128) std::atomic<bool> asleep_ = false;
  std::atomic<bool> stopping_ = false;

  alignas(128) RingReader<kQueueBytes> reader_;
  Buffer batch_bytes_;
  std::array<iovec, kBatchFrames> batch_frames_{};
  std::array<mmsghdr, kBatchFrames> batch_{};
  Counters counters_{};
  std::atomic<uint64_t> finished_ = 0;  // of those queued
  std::thread thread_;
};

}  // namespace abreast::io
