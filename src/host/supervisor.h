// Keeps systemd informed, if it started this process: readiness, a line of status, the watchdog.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>

namespace abreast::host {

// Its thread asks the admin socket for the status, which the main loop answers, and only an answer
// feeds the watchdog. So a stuck loop starves it, and the loop itself never waits for systemd.
//
// A fleet's steward that is stuck starves it too, but only while the service can do without this
// machine: the replica would die with its steward.
class Supervisor {
 public:
  using IsStuck = std::function<bool()>;

  // Says that the process is ready. `steward_is_stuck` is called on the supervisor's thread.
  explicit Supervisor(const std::filesystem::path& admin_socket, IsStuck steward_is_stuck = {});

 private:
  std::jthread thread_;
};

}  // namespace abreast::host
