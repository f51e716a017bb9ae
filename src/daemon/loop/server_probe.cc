#include "daemon/loop/server_probe.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/error.h"
#include "config/storage_key.h"

namespace abreast::daemon {

constexpr int kFailuresInARow = 3;  // a failover or a deploy may cost one or two

ServerProbe::ServerProbe(const config::Probe& settings) : settings_(settings) {
  if (!settings.command.empty())
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

std::string ServerProbe::failure() const {
  const std::lock_guard lock(mutex_);
  return failure_;
}

// What the command prints may be a client's data, so it is not kept.
void ServerProbe::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "probe");
  std::condition_variable_any pause;
  for (int failures = 0; !stop.stop_requested();) {
    const Time next = Clock::now() + settings_.every;
    try {
      config::output_of(settings_.command, "probe.command", settings_.timeout);
      failures = 0;
      tell("");
    } catch (const Error& error) {
      failures = std::min(failures + 1, kFailuresInARow);
      if (failures == kFailuresInARow)
        tell(std::string("The server fails its probe: ") + error.what());
    }
    std::unique_lock lock(mutex_);
    pause.wait_until(lock, stop, next, [] { return false; });
  }
}

void ServerProbe::tell(const std::string& failure) {
  const std::lock_guard lock(mutex_);
  if (failure == std::exchange(failure_, failure)) return;
  failure.empty() ? spdlog::info("The server passes its probe again.") : spdlog::warn(failure);
}

}  // namespace abreast::daemon
