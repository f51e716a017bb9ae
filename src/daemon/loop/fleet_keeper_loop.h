// A fleet's keeper: the third seat of each service whose `service.keeper` is on this machine. Each
// has a KeeperLoop, a thread and a port of its own.
#pragma once

#include <future>
#include <map>

#include "daemon/loop/keeper_loop.h"

namespace abreast::daemon {

class FleetKeeperLoop {
 public:
  // Throws Error if the machine's own sockets can't be had. `config` must outlive it.
  explicit FleetKeeperLoop(const config::Config& config);

  // Ends after SIGTERM, once every service can do without this machine.
  KeeperEnding run();
  bool is_stuck() const;  // for any thread

 private:
  struct Seat {
    explicit Seat(config::Config given) : config(std::move(given)), loop(config) {}

    const config::Config config;
    KeeperLoop loop;
    std::future<KeeperEnding> ending = std::async(std::launch::async, &KeeperLoop::run, &loop);
  };
  using Seats = std::map<std::string, std::shared_ptr<Seat>>;  // by service

  Seats seats() const;
  void follow_files(bool is_leaving);
  std::optional<config::Config> settings_for(const std::string& service) const;
  std::string answer(std::string_view command) const;

  const config::Config& config_;
  mutable std::mutex mutex_;
  Seats seats_;
  std::vector<std::string> troubles_;
  admin::AdminServer admin_;
  std::shared_ptr<admin::Web> web_;
};

}  // namespace abreast::daemon
