// Keeps systemd informed, if it started this process: readiness, and a line of status.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

namespace abreast::daemon {

// Its thread asks the admin socket for the status, so the main loop never waits for systemd.
//
// It turns systemd's watchdog off: a machine that is paused, or has lost its socket's file, may
// have the only state. See watchdog.h for what takes its place.
class Supervisor {
 public:
  using IsStuck = std::function<bool()>;

  // Says that the process is ready. `loop_is_stuck` is called on the supervisor's thread.
  Supervisor(const std::filesystem::path& admin_socket, IsStuck loop_is_stuck);
  ~Supervisor();
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;

 private:
  struct Reporter;

  // Shared with the thread, which nobody joins: it waits for as long as systemd doesn't listen.
  std::shared_ptr<Reporter> reporter_;
};

}  // namespace abreast::daemon
