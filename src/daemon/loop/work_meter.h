// Says how much of a long round the main loop spent working, as opposed to being held up.
#pragma once

#include <algorithm>
#include <ctime>
#include <utility>

#include "base/time.h"

namespace abreast::daemon {

// For the thread that makes it.
class WorkMeter {
 public:
  // Call it as each round begins. It never says too much, and for a short round it may say nothing.
  Duration in_last_round(Time now) {
    const Time began_at = std::exchange(round_at_, now);
    if (now < read_at_ + kReadEvery) return {};
    const Duration before_round = began_at - std::exchange(read_at_, now);
    const Duration earlier = std::exchange(ran_, processor_time());
    return std::max(ran_ - earlier - before_round, Duration{});
  }

 private:
  // It takes a system call, which most rounds are too short for.
  static constexpr Duration kReadEvery = 1ms;

  static Duration processor_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  Duration ran_ = processor_time();
  Time read_at_ = Clock::now();
  Time round_at_ = read_at_;
};

}  // namespace abreast::daemon
