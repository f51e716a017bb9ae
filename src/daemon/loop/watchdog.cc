#include "daemon/loop/watchdog.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "io/log/process_log.h"

namespace abreast::daemon {
namespace {

// Counted, and not timed, so that a pause of the whole machine adds nothing.
constexpr int kMostStuckLooks = 60;

bool can_be_spared(const Watchdog::Loop& loop) {
  try {
    return loop.can_be_spared() && loop.is_stuck();  // still, since asking takes time
  } catch (const std::exception&) {
    return false;
  }
}

void watch(const std::stop_token& stop, const Watchdog::Loop& loop, Duration look_every) {
  std::mutex mutex;
  std::condition_variable_any stopped;
  std::unique_lock lock(mutex);
  for (int stuck_looks = 0; !stop.stop_requested();) {
    stuck_looks = loop.is_stuck() ? stuck_looks + 1 : 0;
    if (stuck_looks > kMostStuckLooks && can_be_spared(loop)) return loop.end();
    stopped.wait_for(lock, stop, look_every, [] { return false; });
  }
}

}  // namespace

Watchdog::Watchdog(Loop loop, Duration look_every) : thread_(watch, std::move(loop), look_every) {}

void Watchdog::end_process() {
  spdlog::error("The main loop is stuck, and the service can do without it, so this process ends.");
  io::drain_process_log();
  _exit(1);
}

}  // namespace abreast::daemon
