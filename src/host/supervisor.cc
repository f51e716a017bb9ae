#include "host/supervisor.h"

#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <nlohmann/json.hpp>

#include "admin/admin_socket.h"
#include "admin/status_text.h"

namespace abreast::host {
namespace {

constexpr Duration kReportEvery = 1s;
constexpr int kLeastFeedsPerTimeout = 4;

// Never a primary, though it has a backup: whatever stopped this steward may have stopped that one.
bool can_be_spared(const nlohmann::json& status) {
  if (status.at("role") == "backup") return status.at("protected");
  return status.at("role") != "primary";
}

void report(const std::filesystem::path& admin_socket, bool steward_is_stuck) {
  try {
    auto status = nlohmann::json::parse(admin::ask(admin_socket, "status"));
    // In a fleet, "waiting" is the steward's own word for a replica that doesn't answer.
    bool starves = status.at("role") == "waiting" || (steward_is_stuck && can_be_spared(status));
    if (!starves) sd_notify(0, "WATCHDOG=1");
    sd_notifyf(0, "STATUS=%s%s", steward_is_stuck ? "The steward is stuck. " : "",
               admin::status_line(status).c_str());
  } catch (const std::exception&) {
    sd_notify(0, "STATUS=The main loop doesn't answer.");
  }
}

}  // namespace

Supervisor::Supervisor(const std::filesystem::path& admin_socket, IsStuck steward_is_stuck) {
  if (sd_notify(0, "READY=1") <= 0) return;
  Duration interval = kReportEvery;
  if (uint64_t timeout_us = 0; sd_watchdog_enabled(0, &timeout_us) > 0) {
    interval = std::min<Duration>(interval, timeout_us * 1us / kLeastFeedsPerTimeout);
  }
  thread_ = std::jthread([=, is_stuck = std::move(steward_is_stuck)](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      report(admin_socket, is_stuck && is_stuck());
      stopped.wait_for(lock, stop, interval, [] { return false; });
    }
  });
}

}  // namespace abreast::host
