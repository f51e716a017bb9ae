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

void report(const std::filesystem::path& admin_socket) {
  try {
    auto status = nlohmann::json::parse(admin::ask(admin_socket, "status"));
    // In a fleet, "waiting" is the steward's own word for a replica that doesn't answer.
    if (status.at("role") != "waiting") sd_notify(0, "WATCHDOG=1");
    sd_notifyf(0, "STATUS=%s", admin::status_line(status).c_str());
  } catch (const std::exception&) {
    sd_notify(0, "STATUS=The main loop doesn't answer.");
  }
}

}  // namespace

Supervisor::Supervisor(const std::filesystem::path& admin_socket) {
  if (sd_notify(0, "READY=1") <= 0) return;
  Duration interval = kReportEvery;
  if (uint64_t timeout_us = 0; sd_watchdog_enabled(0, &timeout_us) > 0) {
    interval = std::min<Duration>(interval, timeout_us * 1us / kLeastFeedsPerTimeout);
  }
  thread_ = std::jthread([=](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    while (!stop.stop_requested()) {
      report(admin_socket);
      stopped.wait_for(lock, stop, interval, [] { return false; });
    }
  });
}

}  // namespace abreast::host
