#include "daemon/loop/supervisor.h"

#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/admin/admin_socket.h"
#include "daemon/admin/status_text.h"

namespace abreast::daemon {
namespace {

constexpr Duration kReportEvery = 1s;
constexpr Duration kStatusComesWithin = 500ms;

void report_status(const std::filesystem::path& admin_socket, bool is_stuck) {
  std::string line = "The admin socket doesn't answer.";
  try {
    line = admin::status_line(
        nlohmann::json::parse(admin::ask(admin_socket, "status", kStatusComesWithin)));
  } catch (const std::exception&) {  // The line says so.
  }
  sd_notifyf(0, "STATUS=%s%s", is_stuck ? "The main loop is stuck. " : "", line.c_str());
}

}  // namespace

struct Supervisor::Reporter {
  void run() {
    // The operator's own unit, or one from an earlier package, may have set a watchdog.
    if (sd_notify(0, "READY=1\nWATCHDOG_USEC=0") <= 0) return;
    for (std::unique_lock lock(mutex); !stopped;) {
      const bool stuck = is_stuck();
      lock.unlock();
      report_status(admin_socket, stuck);
      lock.lock();
      stop.wait_for(lock, kReportEvery, [this] { return stopped; });
    }
  }

  std::filesystem::path admin_socket;
  IsStuck is_stuck;  // only until it is stopped
  std::mutex mutex;
  std::condition_variable stop;
  bool stopped = false;
};

Supervisor::Supervisor(const std::filesystem::path& admin_socket, IsStuck loop_is_stuck)
    : reporter_(std::make_shared<Reporter>()) {
  reporter_->admin_socket = admin_socket;
  reporter_->is_stuck = std::move(loop_is_stuck);
  std::thread(&Reporter::run, reporter_).detach();
}

Supervisor::~Supervisor() {
  std::lock_guard lock(reporter_->mutex);
  reporter_->stopped = true;
  reporter_->stop.notify_one();
}

}  // namespace abreast::daemon
