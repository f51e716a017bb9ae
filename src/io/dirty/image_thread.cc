#include "io/dirty/image_thread.h"

#include <openssl/rand.h>

#include "base/check.h"
#include "base/poll.h"
#include "base/random.h"

namespace abreast::dirty {

using checkpoint::ImageEndpoint;

constexpr Duration kCheckGuestEvery = 100ms;
constexpr Duration kCheckDeliveryEvery = 20ms;  // it takes a system call for each stream
constexpr Duration kAskAfterFilesEvery = 50us;
constexpr Duration kHasHungAfter = 200ms;  // without a step, though it polls for its disk
constexpr int kMaxStoppedChecks = 5;

ImageThread::ImageThread(Setup setup, Role role, uint64_t epoch, bool switched_over)
    : image_(setup.image),
      verdicts_(setup.verdicts),
      backup_runs_(setup.backup_runs),
      spin_(setup.spin),
      journals_(setup.journals),
      plan_(std::move(setup.plan)),
      news_(kMaxQueued, &setup.doorbell) {
  if (setup.bulk) link_.emplace(std::move(*setup.bulk), std::move(setup.parallel), pool_);
  // Where memory is short, a join had better fail at once. But a lone primary must go on saving.
  if (link_) pool_.start_helpers();
  start(role, epoch, switched_over);
}

void ImageThread::switch_over(uint64_t epoch) {
  stop();
  while (commands_.take() || news_.take()) {
  }
  // A file that this machine missed as the primary may have been closed long since.
  if (sender_) image_.guest().reconsider_unlike_twin();
  start(sender_ ? Role::kReceiver : Role::kSender, epoch, true);
}

checkpoint::ResyncProgress ImageThread::resync_progress() const {
  uint64_t total_bytes = resync_bytes_;
  return {std::min<uint64_t>(resynced_bytes_, total_bytes), total_bytes};
}

checkpoint::Effort ImageThread::effort() const {
  const Time awaited_disk_at = awaited_disk_at_.load(std::memory_order_relaxed);
  return {
      .pages = sent_pages_.load(std::memory_order_relaxed),
      .is_behind = is_behind_.load(std::memory_order_relaxed),
      .rests = rests_.load(std::memory_order_relaxed),
      .awaits_disk = awaited_disk_at != Time{} && Clock::now() < awaited_disk_at + kHasHungAfter};
}

Duration ImageThread::processor_time() {
  clockid_t clock{};
  timespec time{};
  if (thread_.joinable() && pthread_getcpuclockid(thread_.native_handle(), &clock) == 0)
    clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void ImageThread::start(Role role, uint64_t epoch, bool switched_over) {
  sender_.reset();
  receiver_.reset();
  verifier_.reset();
  checkpoint::ImageLink& link = link_ ? static_cast<checkpoint::ImageLink&>(*link_) : no_link_;
  ImageEndpoint::Setup setup{image_, link,          pool_,
                             epoch,  switched_over, [this] { check_stopping(); }};
  if (role == Role::kSender) {
    checkpoint::PageHashKey key;
    ABREAST_CHECK(RAND_priv_bytes(key.data(), key.size()) == 1);
    sender_.emplace(std::move(setup), key, random_number(), verdicts_ != nullptr);
  } else if (role == Role::kLoader) {
    loader_.emplace(std::move(setup), *journals_, plan_);
  } else {
    Verifier* verifier = verdicts_ != nullptr ? &verifier_.emplace(image_, *verdicts_) : nullptr;
    receiver_.emplace(std::move(setup), backup_runs_, verifier);
  }
  stale_bytes_ = 0;
  stopping_ = false;
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "image");
    try {
      run();
    } catch (const Stopping&) {
      endpoint().hand_over();
    } catch (const GuestGone&) {
      news_.post({{}, true});
    } catch (const std::exception& error) {
      news_.post({{.failure = error.what()}});
    }
    image_.guest().call_off_file_check();  // whoever has the image next may change it
  });
}

void ImageThread::stop() {
  stopping_ = true;
  wakeup_.ring();
  if (thread_.joinable()) thread_.join();
}

ImageEndpoint& ImageThread::endpoint() {
  if (loader_) return *loader_;
  return sender_ ? static_cast<ImageEndpoint&>(*sender_) : receiver_.value();
}

void ImageThread::run() {
  ImageEndpoint& endpoint = this->endpoint();
  if (receiver_) await_file_check();  // that an earlier one asked for
  for (;;) {
    check_stopping();
    while (std::optional<Command> command = commands_.take()) obey(*command);
    if (sender_) sender_->throttle(throttle_.load(std::memory_order_relaxed));
    const Time now = Clock::now();
    ImageEndpoint::Wait next = endpoint.step(now);
    publish(endpoint);
    awaited_disk_at_.store(endpoint.sink_holds_shadow() ? now : Time{}, std::memory_order_relaxed);
    try {
      if (sender_) check_delivery(now);
    } catch (const Error&) {
      // Only the link is lost. The tracked writes still serve the next, if this replica joins
      // again.
      endpoint.hand_over();
      throw;
    }
    // A sender that is woken and then not run would otherwise seem to be waiting for the link.
    next.until =
        std::min(next.until, receiver_ ? check_guest_can_run(now) : now + kCheckDeliveryEvery);
    if (next.until > now) wait(next, endpoint.alert_until());
  }
}

void ImageThread::obey(const Command& command) {
  switch (command.order) {
    case Order::kPrepare:
      return sender_.value().prepare_cut();
    case Order::kCapture:
      return sender_.value().capture(command.checkpoint);
    case Order::kSave:
      return sender_.value().save();
    case Order::kReview:
      return receiver_.value().review();
    case Order::kKeepAside:
      return receiver_.value().keep_aside();
    case Order::kRest:
    case Order::kWake:
      backup_runs_ = command.order == Order::kWake;
      return sender_ ? sender_->set_twin_rests(!backup_runs_)
                     : receiver_.value().set_guest_runs(backup_runs_);
    case Order::kRewind:
      return loader_.value().rewind();
    case Order::kInstall:
      image_.guest().call_off_file_check();
      await_file_check();
      return receiver_.value().install();
  }
}

void ImageThread::publish(ImageEndpoint& endpoint) {
  const checkpoint::ResyncProgress progress = endpoint.resync_progress();
  resynced_bytes_.store(progress.done_bytes, std::memory_order_relaxed);
  resync_bytes_.store(progress.total_bytes, std::memory_order_relaxed);
  if (receiver_) stale_bytes_.store(receiver_->stale_bytes(), std::memory_order_relaxed);
  const checkpoint::Effort effort = sender_ ? sender_->effort() : checkpoint::Effort{};
  sent_pages_.store(effort.pages, std::memory_order_relaxed);
  is_behind_.store(effort.is_behind, std::memory_order_relaxed);
  while (auto news = endpoint.take_news()) {
    if (!news->failure && news->event == checkpoint::ImageEvent::kInstalled)
      check_files(news->checkpoint);
    news_.post({std::move(*news)});
  }
}

// A joiner's check is part of its first install, so that the verdict is in before it is enrolled. A
// guest that doesn't run is asked after each later one too, so that it has the server's files open
// before a deployment replaces them.
void ImageThread::check_files(uint64_t installed) {
  if (installed == 1 || !backup_runs_) image_.guest().check_files();
  if (installed == 1) await_file_check();
}

void ImageThread::await_file_check() {
  while (image_.guest().is_checking_files()) {
    check_stopping();
    check_guest_can_run(Clock::now());
    std::this_thread::sleep_for(kAskAfterFilesEvery);
  }
}

void ImageThread::check_delivery(Time now) {
  if (!link_ || now < delivery_checked_at_ + kCheckDeliveryEvery) return;
  delivery_checked_at_ = now;
  link_->check_connections(now);
  delivered_bytes_.store(link_->sent_bytes() + link_->unsent_bytes() - link_->undelivered_bytes(),
                         std::memory_order_relaxed);
}

// In periodic mode the backup's guest stays parked, so nothing else would show that it can't take
// over. Says when to look again.
Time ImageThread::check_guest_can_run(Time now) {
  if (now >= guest_checked_at_ + kCheckGuestEvery) {
    guest_checked_at_ = now;
    const bool is_stopped = image_.guest().is_stopped() || (!backup_runs_ && !guest_stirs());
    stopped_checks_ = is_stopped ? stopped_checks_ + 1 : 0;
    // The thread carries on, since this guest may yet turn out to have the last state.
    if (stopped_checks_ == kMaxStoppedChecks + 1)
      news_.post({{.event = checkpoint::ImageEvent::kGuestStopped}});
  }
  return guest_checked_at_ + kCheckGuestEvery;
}

// A control group or a debugger stops a process without a word to its parent. So the guest is woken
// at each look, and must have used some processor time by the next.
bool ImageThread::guest_stirs() {
  const std::optional<Duration> used = image_.guest().processor_time();
  image_.guest().wake_core(0);
  return std::exchange(guests_time_, used) != used || !used;
}

void ImageThread::wait(const ImageEndpoint::Wait& what, Time alert_until) {
  watched_ = {{wakeup_.fd(), POLLIN}};
  if (link_) link_->add_waits(watched_, what.for_message, what.for_room);
  const Time spin_until = spin_ > Duration{} ? alert_until : Time{};
  rests_.fetch_add(1, std::memory_order_relaxed);
  rests_until_.store(what.until, std::memory_order_relaxed);
  while (!poll_until(watched_, Clock::now() < spin_until ? Time{} : what.until)) {
    if (Clock::now() >= what.until) break;
    sched_yield();  // see Vigil
  }
  rests_until_.store({}, std::memory_order_relaxed);
  if (watched_[0].revents != 0) wakeup_.clear();
}

// The main loop waits in stop(), so long steps call this every millisecond or so.
void ImageThread::check_stopping() const {
  if (stopping_.load(std::memory_order_relaxed)) throw Stopping{};
}

}  // namespace abreast::dirty
