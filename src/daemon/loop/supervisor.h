// Keeps systemd informed, if it started this process: readiness, a line of status, and when to
// restart it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "base/time.h"

namespace abreast::daemon {

// Its thread asks the admin socket for the status, so the main loop never waits for systemd.
//
// Silence never gets the process killed: a machine that is paused, or has lost its socket's file,
// may have the only state. So systemd's watchdog is turned off, and is triggered only for a loop
// that has been stuck for a minute of this thread's own time, and that the service can do without.
class Supervisor {
 public:
  // Both are called on the supervisor's thread, and only while it exists.
  struct Loop {
    std::function<bool()> is_stuck;
    // Asked only of one that is stuck. It may throw, which means no.
    std::function<bool()> can_be_spared;
  };

  // Says that the process is ready.
  Supervisor(const std::filesystem::path& admin_socket, Loop loop, Duration report_every = 1s);
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

 private:
  struct Reporter;

  // Shared with the thread, which nobody joins: it waits for as long as systemd doesn't listen.
  std::shared_ptr<Reporter> reporter_;
};

}  // namespace abreast::daemon
