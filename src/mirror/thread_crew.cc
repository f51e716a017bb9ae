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
  job_ = nullptr;
  ++jobs_;
  jobs_.notify_all();
}

void ThreadCrew::run(size_t pages, const std::function<void(memory::Share)>& job) {
  if (helpers_.empty() || pages < kPagesWorthSharing) return job({});
  job_ = &job;
  busy_ = helpers_.size();
  ++jobs_;
  jobs_.notify_all();
  job({0, kMaxHands});
  for (uint32_t busy = busy_; busy != 0;) busy = await_change(busy_, busy, spin_);
}

void ThreadCrew::help(size_t hand) {
  pthread_setname_np(pthread_self(), "image-helper");
  for (uint32_t seen = 0;;) {
    seen = await_change(jobs_, seen, spin_);
    if (job_ == nullptr) return;
    (*job_)({hand, kMaxHands});
    --busy_;
    busy_.notify_one();
  }
}

}  // namespace abreast::mirror
