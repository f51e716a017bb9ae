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
  thread_.join();
}

void Worker::check_stopping() const {
  if (stopping_.load(std::memory_order_relaxed)) throw Stopping{};
}

void Worker::wait(Time deadline, short events) {
  check_stopping();
  std::array<pollfd, 2> watched = {
      {{wakeup_.fd(), POLLIN}, {events != 0 ? setup_.bulk.fd() : -1, events}}};
  Time spin_until = std::min(deadline, Clock::now() + setup_.spin);
  while (!poll_until(watched, Clock::now() < spin_until ? Time{} : deadline)) {
    if (Clock::now() >= deadline) break;
  }
  if (watched[0].revents != 0) wakeup_.clear();
  check_stopping();
}

}  // namespace abreast::mirror
