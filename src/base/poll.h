#pragma once

#include <poll.h>

#include <algorithm>
#include <span>

#include "base/time.h"

namespace abreast {

// Sleeps until something in `watched` is ready, and says whether it is. May give up before
// `deadline`. With `Time{}` it only looks.
inline bool poll_until(std::span<pollfd> watched, Time deadline) {
  Duration left{};
  if (deadline != Time{}) left = std::clamp<Duration>(deadline - Clock::now(), 0s, 999ms);
  timespec timeout{0, left.count()};
  return ppoll(watched.data(), watched.size(), &timeout, nullptr) > 0;
}

}  // namespace abreast
