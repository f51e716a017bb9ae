#include "io/dirty/feed_thread.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/poll.h"
#include "io/dirty/tls_image_link.h"
#include "protocol/checkpoint/feed_sender.h"

namespace abreast::dirty {

FeedThread::FeedThread(TrackedImage& image, io::PeerLink link, uint64_t epoch)
    : thread_([this, &image, link = std::move(link), epoch]() mutable {
        pthread_setname_np(pthread_self(), "feed");
        // On waking, it then never takes a core from a thread that clients wait for.
        const sched_param no_priority{};
        pthread_setschedparam(pthread_self(), SCHED_BATCH, &no_priority);
        try {
          run(image, std::move(link), epoch);
        } catch (const std::exception& error) {  // The pair can do without a warm spare.
          spdlog::info("The spare is no longer fed: {}.", error.what());
        }
        stopping_ = true;
      }) {}

FeedThread::~FeedThread() {
  stop();
  thread_.join();
}

void FeedThread::stop() {
  if (!stopping_.exchange(true)) wakeup_.ring();
}

void FeedThread::let_go_of_shadow() {
  stop();
  const std::lock_guard step(stepping_);
}

void FeedThread::send(std::initializer_list<Bytes> message) {
  Buffer whole;
  for (Bytes part : message) append(whole, part);
  if (!to_spare_.post(std::move(whole))) stop();
}

void FeedThread::exchange_messages(io::TlsStream& stream) {
  while (const std::optional<Buffer> message = to_spare_.take()) stream.send({*message});
  stream.flush();
  while (const std::optional<Bytes> message = stream.receive()) {
    if (!from_spare_.post(Buffer(message->begin(), message->end())))
      throw Error("it said too much");
  }
  if (stream.broken()) throw Error(stream.broken_reason());
}

void FeedThread::run(TrackedImage& image, io::PeerLink link, uint64_t epoch) {
  checkpoint::WorkerPool& pool = checkpoint::WorkerPool::alone();
  TlsImageLink image_link(std::move(link.bulk), std::move(link.parallel), pool);
  checkpoint::PageHashKey key;
  ABREAST_CHECK(RAND_priv_bytes(key.data(), key.size()) == 1);
  checkpoint::FeedSender sender({image, image_link, pool, epoch}, key);
  std::vector<pollfd> watched;
  for (;;) {
    wakeup_.clear();
    exchange_messages(link.stream);
    std::unique_lock step(stepping_);
    if (has_ended()) return;
    sender.set_pace(pace_.load(std::memory_order_relaxed));
    const Time now = Clock::now();
    const checkpoint::FeedSender::Wait next = sender.step(now);
    step.unlock();
    if (auto news = sender.take_news(); news && news->failure) throw Error(*news->failure);
    spare_is_warm_.store(sender.spare_is_warm(now), std::memory_order_relaxed);
    sent_bytes_.store(image_link.sent_bytes(), std::memory_order_relaxed);
    if (next.until <= now) continue;
    watched = {{wakeup_.fd(), POLLIN}, {link.stream.fd(), POLLIN}};
    image_link.add_waits(watched, next.for_message, next.for_room);
    poll_until(watched, next.until);
  }
}

}  // namespace abreast::dirty
