// The main loop of a keeper: the third seat of a pair that has no spare.
#pragma once

#include "daemon/admin/admin_socket.h"
#include "daemon/admin/web.h"
#include "daemon/loop/keeper_environment.h"
#include "daemon/loop/questions.h"
#include "daemon/loop/watchdog.h"

namespace abreast::daemon {

class KeeperLoop {
 public:
  // Throws Error if the keeper can't be set up. `config` must outlive it.
  explicit KeeperLoop(const config::Config& config);

  // Ends by throwing Error, for `abreast stop`, or after SIGTERM once the service can do without
  // this keeper.
  void run();
  // Whether it has ended for `abreast stop`.
  bool was_stopped() const { return environment_.stop_watch().is_stopping(); }
  bool is_stuck() const {
    return Clock::now() > turned_at_.load() + kLoopIsStuckAfter;
  }  // any thread

 private:
  void read_mailboxes();
  // Throws Error if the command is refused.
  Answer answer(const std::string& command);

  const config::Config& config_;
  KeeperEnvironment environment_;
  replica::Node node_;
  std::atomic<Time> turned_at_ = Clock::now();
  Questions questions_{environment_.doorbell()};
  admin::AdminServer admin_;
  std::shared_ptr<admin::Web> web_;
};

}  // namespace abreast::daemon
