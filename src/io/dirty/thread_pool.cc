#include "io/dirty/thread_pool.h"

#include <utility>

#include "base/spin.h"

namespace abreast::dirty {
namespace {

// A round of the main load has fewer pages than this, and is done before helpers that slept would
// pay for the cores that they spin on. A full message of a resync or a bulk rewrite has more.
constexpr size_t kPagesWorthSharing = 448;
// A thread that is busy for half of the time hardly catches up before a cut. So from that load, in
// cores, the helpers share small jobs too, until it has fallen well below.
constexpr double kLoadForHelpers = 0.45;
constexpr double kLoadForOneThread = 0.35;
constexpr size_t kPagesWorthSharingUnderLoad = 64;
// Long enough for the next job of the same round. Spinning until the next round costs whole cores.
constexpr Duration kSpinAfterSmallJob = 40us;
constexpr Duration kJudgeLoadEvery = 100ms;

// Returns the new value.
uint32_t await_change(const std::atomic<uint32_t>& word, uint32_t old, Duration spin) {
  spin_until([&] { return word != old; }, spin);
  word.wait(old);
  return word;
}

}  // namespace

void ThreadPool::start_helpers() {
  if (std::exchange(has_started_, true)) return;
  try {
    helpers_.reserve(kMaxWorkers);
    for (size_t worker = 1; spin_ > Duration{} && worker < kMaxWorkers; ++worker) {
      helpers_.emplace_back([this, worker] { help(worker); });
    }
  } catch (const std::exception&) {  // The caller takes the shares that have no helper.
  }
}

ThreadPool::~ThreadPool() {
  ending_ = true;
  ++jobs_;
  jobs_.notify_all();
}

void ThreadPool::run(size_t pages, const std::function<void(checkpoint::Share)>& job) {
  start_helpers();
  if (helpers_.empty()) return job({});
  judge_load();
  if (pages < (is_loaded_ ? kPagesWorthSharingUnderLoad : kPagesWorthSharing)) return work(job, {});
  job_ = &job;
  job_is_small_ = pages < kPagesWorthSharing;
  unfinished_ = kMaxWorkers;
  for (std::atomic<bool>& share : unclaimed_) share = true;
  ++jobs_;
  jobs_.notify_all();
  for (size_t worker = 0; worker < kMaxWorkers; ++worker) work_if_unclaimed(worker);
  for (uint32_t left = unfinished_; left != 0;) left = await_change(unfinished_, left, spin_);
  for (std::exception_ptr& failure : std::exchange(failures_, {})) {
    if (failure) std::rethrow_exception(failure);
  }
}

void ThreadPool::judge_load() {
  const Duration passed = Clock::now() - judged_at_;
  if (passed < kJudgeLoadEvery) return;
  judged_at_ += passed;
  is_loaded_ =
      Duration(worked_.exchange(0)) > passed * (is_loaded_ ? kLoadForOneThread : kLoadForHelpers);
}

void ThreadPool::work(const std::function<void(checkpoint::Share)>& job, checkpoint::Share share) {
  const Time began = Clock::now();
  job(share);
  worked_ += Duration(Clock::now() - began).count();
}

void ThreadPool::work_if_unclaimed(size_t worker) {
  if (!unclaimed_[worker].exchange(false)) return;
  try {
    work(*job_, {worker, kMaxWorkers});
  } catch (...) {
    failures_[worker] = std::current_exception();
  }
  --unfinished_;
  unfinished_.notify_one();
}

void ThreadPool::help(size_t worker) {
  pthread_setname_np(pthread_self(), "image-helper");
  for (uint32_t seen = 0;;) {
    seen = await_change(jobs_, seen, job_is_small_ ? std::min(spin_, kSpinAfterSmallJob) : spin_);
    if (ending_) return;
    work_if_unclaimed(worker);
  }
}

}  // namespace abreast::dirty
