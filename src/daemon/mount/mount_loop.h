// Serves one service's volumes on this machine, whatever the machine's role, and even if it runs no
// replica. It needs only a way to the replicas' links.
#pragma once

#include <future>

#include "config/config.h"
#include "daemon/mount/file_system.h"
#include "daemon/mount/mount_point.h"
#include "io/mount/mount_tunnels.h"

namespace abreast::daemon {

class MountLoop {
 public:
  // Their real paths. Throws Error.
  static std::vector<config::Path> volumes_of(const config::Config& config);

  // Mounts the volumes. Throws Error.
  explicit MountLoop(const config::Config& config);

  // Returns when an operator has unmounted them all.
  void run();

 private:
  // What takes a disk or the arbiter to find out, and so is done on another thread.
  struct Findings {
    config::Config config;
    std::optional<io::TlsContext> context;
    std::optional<io::MountTunnels::Addresses> machines;
  };

  struct Served {
    io::MountId id;
    Descriptor mark;
    std::unique_ptr<FileSystem> files;
  };

  void mount(uint16_t volume);
  void mount_hidden_volumes();
  static Findings find_out(config::Config last);
  void look_for_service(Time now);
  void log_trouble();

  config::Config config_;  // as it could last be read
  const std::vector<config::Path> volumes_;
  const wire::Ipv4Address address_;
  io::MountTunnels tunnels_;
  mount::Client client_;
  const Descriptor mount_table_;
  std::vector<Served> served_;       // hidden ones too, since programs may have files open there
  std::vector<io::MountId> latest_;  // for each volume
  std::future<Findings> findings_;
  Time find_out_at_{};
  std::string logged_trouble_;
};

}  // namespace abreast::daemon
