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
  // With sanitizers, GCC 12 takes an array of pollfd for the first field of its first element.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wstringop-overflow"
#endif
  return ppoll(watched.data(), watched.size(), &timeout, nullptr) > 0;
#pragma GCC diagnostic pop
}

}  // namespace abreast
