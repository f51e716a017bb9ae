// A machine in a fleet's pool may be given any service, long after an update of its files. So it
// keeps a copy of each service's, by starting a guest that is ended before it has run.
#pragma once

#include <map>

#include "config/config.h"
#include "daemon/loop/guest_origin.h"
#include "io/etcd/etcd.h"

namespace abreast::daemon {

class FleetFiles {
 public:
  // `config` was read from `file`. Both must outlive it.
  FleetFiles(const config::Config& config, const config::Path& file)
      : config_(config), file_(file) {}

  // Every few seconds it looks for new or changed services and for updates, and tries again what
  // has failed. Each takes some milliseconds. It removes old copies that no service runs.
  void keep(io::Etcd& etcd);

 private:
  struct Server {
    launch::GuestProcess::Options options;
    GuestOrigin origin;
    bool is_kept = false;
    std::string failure;  // the last that was logged
  };

  void read_service(const std::string& service);
  static void keep_files_of(Server& server);
  void prune(io::Etcd& etcd);

  const config::Config& config_;
  const config::Path& file_;
  Time look_at_{};
  std::map<std::string, Digest> settings_;  // of each service, when it was last read
  std::map<std::vector<std::string>, Server>
      servers_;  // by all that decides which files are loaded
};

}  // namespace abreast::daemon
