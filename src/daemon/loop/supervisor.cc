#include "daemon/loop/supervisor.h"

#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/admin/admin_socket.h"
#include "daemon/admin/status_text.h"

namespace abreast::daemon {
namespace {

// Counted, and not timed, so that a pause of the whole machine adds nothing.
constexpr int kStuckReportsBeforeRestart = 60;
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
    int stuck_reports = 0;
    for (std::unique_lock lock(mutex); !stopped;) {
      stuck_reports = loop.is_stuck() ? stuck_reports + 1 : 0;
      const bool restarts = stuck_reports > kStuckReportsBeforeRestart && loop_can_be_spared();
      lock.unlock();
      if (restarts) sd_notify(0, "WATCHDOG=trigger");
      report_status(admin_socket, stuck_reports > 0);
      lock.lock();
      stop.wait_for(lock, report_every, [this] { return stopped; });
    }
  }

  bool loop_can_be_spared() const {
    try {
      return loop.can_be_spared() && loop.is_stuck();  // still, since asking takes time
    } catch (const std::exception&) {
      return false;
    }
  }

  std::filesystem::path admin_socket;
  Loop loop;  // only until it is stopped
  Duration report_every;
  std::mutex mutex;
  std::condition_variable stop;
  bool stopped = false;
};

Supervisor::Supervisor(const std::filesystem::path& admin_socket, Loop loop, Duration report_every)
    : reporter_(std::make_shared<Reporter>()) {
  reporter_->admin_socket = admin_socket;
  reporter_->loop = std::move(loop);
  reporter_->report_every = report_every;
  std::thread(&Reporter::run, reporter_).detach();
}

Supervisor::~Supervisor() {
  std::lock_guard lock(reporter_->mutex);
  reporter_->stopped = true;
  reporter_->stop.notify_one();
}

}  // namespace abreast::daemon
