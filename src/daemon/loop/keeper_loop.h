// The main loop of a keeper: the third seat of a pair that has no spare.
#pragma once

#include "daemon/admin/admin_socket.h"
#include "daemon/admin/web.h"
#include "daemon/loop/keeper_environment.h"
#include "daemon/loop/questions.h"
#include "daemon/loop/server_probe.h"
#include "daemon/loop/watchdog.h"

namespace abreast::daemon {

enum class KeeperEnding { kLeft, kStopped };  // the second is for `abreast stop`

class KeeperLoop {
 public:
  // Throws Error if the keeper can't be set up. `config` must outlive it.
  explicit KeeperLoop(const config::Config& config);

  // Ends by throwing Error, for `abreast stop`, or once the service can do without this keeper,
  // after SIGTERM or leave().
  KeeperEnding run();

  // These three are for any thread.
  void leave();
  std::string ask(std::string_view command) { return questions_.ask(command); }
  bool is_stuck() const { return Clock::now() > turned_at_.load() + kLoopIsStuckAfter; }

 private:
  void read_mailboxes();
  // Throws Error if the command is refused.
  Answer answer(const std::string& command);

  const config::Config& config_;
  ServerProbe probe_{config_.probe};  // it ends last, since that waits for its command
  KeeperEnvironment environment_;
  replica::Node node_;
  std::atomic<Time> turned_at_ = Clock::now();
  std::atomic<bool> leaves_ = false;
  Questions questions_{environment_.doorbell()};
  admin::AdminServer admin_;
  std::shared_ptr<admin::Web> web_;
};

}  // namespace abreast::daemon
