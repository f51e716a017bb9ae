// The thread that drives a backup's FeedSender. Its methods are for the main loop.
#pragma once

#include <mutex>
#include <thread>

#include "base/mailbox.h"
#include "io/dirty/tracked_image.h"
#include "io/link/peer_link.h"
#include "protocol/checkpoint/throttle.h"

namespace abreast::dirty {

class FeedThread {
 public:
  // `image` must outlive it. Whatever is queued on the link's `stream` is sent first.
  FeedThread(TrackedImage& image, io::PeerLink link, uint64_t epoch);
  // Waits for the thread to wake and to close the link, which takes a millisecond or more.
  ~FeedThread();

  // It will soon close the link and end. This returns at once.
  void stop();
  // The same, but waits for any step that is under way, after which the shadow is read no more.
  void let_go_of_shadow();
  void set_pace(checkpoint::FeedPace pace) { pace_.store(pace, std::memory_order_relaxed); }
  // By the link's `stream`.
  void send(std::initializer_list<Bytes> message);
  std::optional<Buffer> take_message() { return from_spare_.take(); }

  bool has_ended() const { return stopping_.load(std::memory_order_relaxed); }
  bool spare_is_warm() const { return spare_is_warm_.load(std::memory_order_relaxed); }
  uint64_t sent_bytes() const { return sent_bytes_.load(std::memory_order_relaxed); }

 private:
  static constexpr size_t kMaxMessages = 16;

  void run(TrackedImage& image, io::PeerLink link, uint64_t epoch);
  void exchange_messages(io::TlsStream& stream);

  Doorbell wakeup_;
  Mailbox<Buffer> to_spare_{kMaxMessages, &wakeup_};
  Mailbox<Buffer> from_spare_{kMaxMessages};
  std::mutex stepping_;
  std::atomic<bool> stopping_ = false;
  std::atomic<checkpoint::FeedPace> pace_ = checkpoint::FeedPace::kUsual;
  std::atomic<bool> spare_is_warm_ = false;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::thread thread_;
};

}  // namespace abreast::dirty
