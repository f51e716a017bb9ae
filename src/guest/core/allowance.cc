#include "guest/core/allowance.h"

#include <algorithm>

#include "guest/core/clock.h"
#include "guest/core/machine.h"
#include "guest/core/own_timer.h"
#include "guest/core/window.h"

namespace abreast::guest::allowance {
namespace {

// No core touches new pages faster than this.
constexpr uint64_t kBytesForEachMs = 8 << 20;
// The host may lower the allowance at any time.
constexpr uint64_t kMostMsBetweenLooks = 100;

void look_again_before_using(uint64_t room_bytes) {
  const uint64_t rate = kBytesForEachMs * std::max<uint64_t>(control().server_cores, 1);
  const uint64_t ms = std::clamp<uint64_t>(room_bytes / rate, 1, kMostMsBetweenLooks);
  const timespec pause = to_timespec(ms * kMillisecond);
  const itimerspec setting{.it_interval = pause, .it_value = pause};
  or_die(kernel(SYS_timer_settime, machine().allowance_timer, 0, &setting, nullptr), "set a timer");
}

}  // namespace

void start_looking() {
  create_own_timer(CLOCK_MONOTONIC, kSignal, machine().allowance_timer);
  look_again_before_using(UINT64_MAX);
}

void look() {
  // Only the host adds to a parked guest's image.
  while (!machine().parked && control().image_allowance_bytes != 0) {
    const uint64_t allowed = control().image_allowance_bytes;
    const uint64_t used = window::resident_bytes();
    if (used <= allowed) return look_again_before_using(allowed - used);
    pause_briefly();
  }
  look_again_before_using(UINT64_MAX);
}

}  // namespace abreast::guest::allowance
