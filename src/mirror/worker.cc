#include "mirror/worker.h"

#include "base/poll.h"

namespace abreast::mirror {

Worker::Worker(Setup setup) : setup_(std::move(setup)), news_(kMaxQueued, &setup_.doorbell) {}

void Worker::start(std::function<void()> body) {
  thread_ = std::thread([this, body = std::move(body)] {
    pthread_setname_np(pthread_self(), "image");
    try {
      body();
    } catch (const Stopping&) {
    } catch (const GuestGone&) {
      news_.post({.guest_gone = true});
    } catch (const Error& error) {
      tell_failure(error.what());
    }
  });
}

void Worker::stop() {
  stopping_ = true;
  wakeup_.ring();
  if (thread_.joinable()) thread_.join();
}

Worker::Setup Worker::turn(uint64_t epoch) {
  stop();
  setup_.lanes = lanes_.release();
  setup_.epoch = epoch;
  setup_.turned = true;
  return std::move(setup_);
}

void Worker::check_stopping() const {
  if (stopping_.load(std::memory_order_relaxed)) throw Stopping{};
}

void Worker::wait(Time deadline, short events) {
  check_stopping();
  watched_ = {{wakeup_.fd(), POLLIN}, {events != 0 ? setup_.bulk.fd() : -1, events}};
  lanes_.add_waits(watched_);
  while (!poll_until(watched_, Clock::now() < spin_until_ ? Time{} : deadline)) {
    if (Clock::now() >= deadline) break;
  }
  if (watched_[0].revents != 0) wakeup_.clear();
  check_stopping();
}

void Worker::expect_more(Duration within) {
  if (setup_.spin > Duration{}) spin_until_ = Clock::now() + within;
}

void Worker::send(BulkHeader::Kind kind, Bytes body, uint64_t number) {
  setup_.bulk.send({bytes_of(header(kind, number)), body});
}

std::optional<std::pair<BulkHeader, Bytes>> Worker::receive() {
  auto message = setup_.bulk.receive();
  if (!message && setup_.bulk.broken()) throw Error(setup_.bulk.broken_reason());
  if (!message) return std::nullopt;
  Reader reader(*message);
  auto header = reader.take<BulkHeader>();
  // An answer that the sender had yet to read when it was turned. No fill can have been owed for
  // it.
  if (header && setup_.turned && header->epoch < setup_.epoch) return receive();
  // Nobody waits long for a hint, so one may be late.
  if (!header || header->epoch != setup_.epoch ||
      (header->checkpoint != checkpoint_ && header->kind != BulkHeader::Kind::kCaughtUp)) {
    throw Error(kNonsense);
  }
  return std::pair(*header, reader.rest());
}

}  // namespace abreast::mirror
