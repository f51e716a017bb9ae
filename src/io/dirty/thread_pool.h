// Shares large jobs among a few threads, which sleep while the jobs are small.
//
// One thread keeps up with the main load. It takes a guest that rewrites hundreds of megabytes a
// second, or a resync, to need more.
#pragma once

#include <array>
#include <atomic>
#include <exception>
#include <thread>

#include "base/time.h"
#include "protocol/checkpoint/worker_pool.h"

namespace abreast::dirty {

// For one caller, which takes a share itself, and then any that a helper has yet to begin. A helper
// that wakes behind a spinning thread would keep it waiting until the scheduler's next tick.
class ThreadPool final : public checkpoint::WorkerPool {
 public:
  // Helpers poll for `spin` after a job. With none there are no helpers: cores must be scarce.
  explicit ThreadPool(Duration spin) : spin_(spin) {}
  ~ThreadPool() override;

  // The first job does this, unless the caller has. As many start as there is memory for.
  void start_helpers();
  void run(size_t pages, const std::function<void(checkpoint::Share)>& job) override;

 private:
  void help(size_t worker);
  void work_if_unclaimed(size_t worker);
  void work(const std::function<void(checkpoint::Share)>& job, checkpoint::Share share);
  void judge_load();

  const Duration spin_;
  const std::function<void(checkpoint::Share)>* job_ = nullptr;  // for whoever has claimed a share
  std::atomic<bool> ending_ = false;
  std::atomic<uint32_t> jobs_ = 0;
  std::array<std::atomic<bool>, kMaxWorkers> unclaimed_{};
  std::array<std::exception_ptr, kMaxWorkers> failures_;  // for the caller to throw
  std::atomic<uint32_t> unfinished_ = 0;
  std::atomic<Duration::rep> worked_ = 0;  // by all threads, since the load was judged
  Time judged_at_ = Clock::now();
  std::atomic<bool> job_is_small_ = false;
  bool is_loaded_ = false;
  bool has_started_ = false;
  std::vector<std::jthread> helpers_;
};

}  // namespace abreast::dirty
