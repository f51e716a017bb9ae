// The thread that drives the image's sender or receiver. Its methods are for the main loop.
#pragma once

#include <thread>

#include "base/mailbox.h"
#include "io/dirty/thread_pool.h"
#include "io/dirty/tls_image_link.h"
#include "io/dirty/verifier.h"
#include "protocol/checkpoint/image_sender.h"
#include "protocol/checkpoint/no_link.h"
#include "protocol/store/loader.h"

namespace abreast::dirty {

class ImageThread {
 public:
  enum class Role { kSender, kReceiver, kLoader };
  enum class Order {
    kPrepare,
    kCapture,
    kSave,
    kReview,
    kInstall,
    kKeepAside,
    kRest,
    kWake,
    kRewind
  };

  // All that it refers to must outlive the thread.
  struct Setup {
    TrackedImage& image;                // the thread's alone
    std::optional<io::TlsStream> bulk;  // none for a loader, or a sender that only saves
    std::vector<io::TlsStream> parallel;
    Verdicts* verdicts = nullptr;  // if checkpoints are to be verified
    bool backup_runs = true;       // between checkpoints, from its first on
    Duration spin{};
    const Doorbell& doorbell;             // rung when there is news
    store::Journals* journals = nullptr;  // these two for a loader
    std::optional<store::LoadPlan> plan;
  };

  struct Command {
    Order order;
    uint64_t checkpoint = 0;
  };

  struct News : checkpoint::ImageNews {
    bool guest_gone = false;  // like a failure, but the fault is this machine's own
  };

  // With `switched_over` there is nothing to resync: see ImageEndpoint::Setup.
  ImageThread(Setup setup, Role role, uint64_t epoch, bool switched_over = false);
  ~ImageThread() { stop(); }
  // After this it touches nothing of its Setup, and any thread may destroy it.
  void stop();

  void command(Command command) { commands_.post(command); }
  void throttle_resync(checkpoint::Throttle throttle) {
    throttle_.store(throttle, std::memory_order_relaxed);
  }
  std::optional<News> poll() { return news_.take(); }
  // Carries on in the other role from the last checkpoint. Neither guest may have run since that.
  void switch_over(uint64_t epoch);

  checkpoint::ResyncProgress resync_progress() const;
  size_t stale_bytes() const { return stale_bytes_.load(std::memory_order_relaxed); }
  uint64_t delivered_bytes() const { return delivered_bytes_.load(std::memory_order_relaxed); }
  checkpoint::Effort effort() const;
  // It is working, or would be if it had a processor.
  bool has_work() const { return Clock::now() > rests_until_.load(std::memory_order_relaxed); }
  Duration processor_time();
  uint64_t guest_batched_protects() const { return sender_ ? image_.batched_protects() : 0; }

 private:
  struct Stopping {};  // thrown to unwind the thread

  // Each command waits for news of the last, so few are ever queued.
  static constexpr size_t kMaxQueued = 64;

  void start(Role role, uint64_t epoch, bool switched_over);
  checkpoint::ImageEndpoint& endpoint();
  void run();
  void obey(const Command& command);
  void publish(checkpoint::ImageEndpoint& endpoint);
  void check_files(uint64_t installed);
  void await_file_check();
  void check_delivery(Time now);
  Time check_guest_can_run(Time now);
  bool guest_stirs();
  void wait(const checkpoint::ImageEndpoint::Wait& what, Time alert_until);
  void check_stopping() const;

  TrackedImage& image_;
  Verdicts* const verdicts_;
  bool backup_runs_;
  const Duration spin_;
  ThreadPool pool_{spin_};
  store::Journals* const journals_;
  const std::optional<store::LoadPlan> plan_;
  std::optional<TlsImageLink> link_;
  checkpoint::NoLink no_link_;
  std::optional<Verifier> verifier_;
  std::optional<checkpoint::ImageSender> sender_;
  std::optional<checkpoint::ImageReceiver> receiver_;
  std::optional<store::Loader> loader_;
  Time guest_checked_at_{};
  Time delivery_checked_at_{};
  int stopped_checks_ = 0;
  std::optional<Duration> guests_time_;  // at the last check
  std::vector<pollfd> watched_;

  Doorbell wakeup_;
  Mailbox<Command> commands_{kMaxQueued, &wakeup_};
  Mailbox<News> news_;
  std::atomic<bool> stopping_ = false;
  std::atomic<checkpoint::Throttle> throttle_ = checkpoint::Throttle::kNone;
  std::atomic<uint64_t> resynced_bytes_ = 0;
  std::atomic<uint64_t> resync_bytes_ = 0;
  std::atomic<size_t> stale_bytes_ = 0;
  std::atomic<uint64_t> delivered_bytes_ = 0;
  std::atomic<uint64_t> sent_pages_ = 0;
  std::atomic<bool> is_behind_ = false;
  std::atomic<Time> rests_until_ = Time{};
  std::atomic<uint64_t> rests_ = 0;
  std::atomic<Time> awaited_disk_at_ = Time{};  // at its last step, if it did
  std::thread thread_;
};

}  // namespace abreast::dirty
