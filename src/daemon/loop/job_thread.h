#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <thread>

#include "base/doorbell.h"

namespace abreast::daemon {

// Does jobs that block, one after another. Its thread starts with the first and lasts as long as
// this does, as a guest that it has launched needs.
class JobThread {
 public:
  using Job = std::packaged_task<void(std::stop_token)>;

  // `doorbell` is rung after each job.
  JobThread(const char* name, const Doorbell& doorbell) : name_(name), doorbell_(doorbell) {}

  std::shared_future<void> add(Job job) {
    std::shared_future<void> result = job.get_future();
    const std::lock_guard lock(mutex_);
    if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&JobThread::run, this));
    jobs_.push_back(std::move(job));
    added_.notify_one();
    return result;
  }

 private:
  void run(const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), name_);
    for (std::unique_lock lock(mutex_); added_.wait(lock, stop, [&] { return !jobs_.empty(); });
         lock.lock()) {
      Job job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job(stop);
      doorbell_.ring();
    }
  }

  const char* const name_;
  const Doorbell& doorbell_;
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Job> jobs_;
  std::jthread thread_;
};

}  // namespace abreast::daemon
