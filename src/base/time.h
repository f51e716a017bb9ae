// Time on one machine. Protocol cores are handed it; only code that does I/O reads the clock.
#pragma once

#include <chrono>

namespace abreast {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = std::chrono::nanoseconds;
using namespace std::chrono_literals;

// Since 1970.
inline Duration wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace abreast
