#include "mirror/thread_crew.h"

#include "base/spin.h"

namespace abreast::mirror {
namespace {

// Waking the helpers takes about as long as this many pages do.
constexpr size_t kPagesWorthSharing = 160;

// Returns the new value.
uint32_t await_change(const std::atomic<uint32_t>& word, uint32_t old, Duration spin) {
  spin_until([&] { return word != old; }, spin);
  word.wait(old);
  return word;
}

}  // namespace

ThreadCrew::ThreadCrew(Duration spin) : spin_(spin) {
  for (size_t hand = 1; spin > Duration{} && hand < kMaxHands; ++hand) {
    helpers_.emplace_back([this, hand] { help(hand); });
  }
}

ThreadCrew::~ThreadCrew() {
  ending_ = true;
  ++jobs_;
  jobs_.notify_all();
}

void ThreadCrew::run(size_t pages, const std::function<void(memory::Share)>& job) {
  if (helpers_.empty() || pages < kPagesWorthSharing) return job({});
  job_ = &job;
  unfinished_ = kMaxHands;
  for (std::atomic<bool>& share : unclaimed_) share = true;
  ++jobs_;
  jobs_.notify_all();
  for (size_t hand = 0; hand < kMaxHands; ++hand) work_if_unclaimed(hand);
  for (uint32_t left = unfinished_; left != 0;) left = await_change(unfinished_, left, spin_);
}

void ThreadCrew::work_if_unclaimed(size_t hand) {
  if (!unclaimed_[hand].exchange(false)) return;
  (*job_)({hand, kMaxHands});
  --unfinished_;
  unfinished_.notify_one();
}

void ThreadCrew::help(size_t hand) {
  pthread_setname_np(pthread_self(), "image-helper");
  for (uint32_t seen = 0;;) {
    seen = await_change(jobs_, seen, spin_);
    if (ending_) return;
    work_if_unclaimed(hand);
  }
}

}  // namespace abreast::mirror
