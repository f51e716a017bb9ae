// Keeps systemd informed, if it started this process: readiness, a line of status, the watchdog.
#pragma once

#include <filesystem>
#include <thread>

namespace abreast::host {

// Its thread asks the admin socket for the status, which the main loop answers, and only an answer
// feeds the watchdog. So a stuck loop starves it, and the loop itself never waits for systemd.
class Supervisor {
 public:
  // Says that the process is ready.
  explicit Supervisor(const std::filesystem::path& admin_socket);

 private:
  std::jthread thread_;
};

}  // namespace abreast::host
