// A machine in a fleet's pool may be given any service, long after an update of its files. So it
// keeps a copy of each service's, by starting a guest that is ended before it has run.
#pragma once

#include <map>
#include <set>

#include "config/config.h"
#include "daemon/loop/guest_origin.h"
#include "io/etcd/etcd.h"

namespace abreast::daemon {

class FleetFiles {
 public:
  // `config` was read from `file`. Both must outlive it.
  FleetFiles(const config::Config& config, const config::Path& file)
      : config_(config), file_(file) {}

  // Every few seconds it looks for new services, and for updates. Each takes some milliseconds.
  // It removes old copies that no service runs.
  void keep(io::Etcd& etcd);

 private:
  struct Server {
    launch::GuestProcess::Options options;
    GuestOrigin origin;
  };

  static void keep_files_of(Server& server);
  void prune(io::Etcd& etcd);

  const config::Config& config_;
  const config::Path& file_;
  Time look_at_{};
  std::set<std::string> services_;
  std::map<std::vector<std::string>, Server>
      servers_;  // by all that decides which files are loaded
};

}  // namespace abreast::daemon
