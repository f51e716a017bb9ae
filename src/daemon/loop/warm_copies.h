// The processes in which a fleet's spare keeps warm copies, one for each pair. Each is a replica
// that may only be fed. When the machine claims a place, that service's becomes its replica, and
// the rest are ended. A copy whose files have changed is begun anew, if they are still there.
#pragma once

#include <memory>

#include "daemon/loop/replica_process.h"
#include "daemon/loop/upkeep.h"
#include "io/etcd/etcd.h"
#include "protocol/fleet/warming_plan.h"

namespace abreast::daemon {

class WarmCopies {
 public:
  // All four must outlive it. `config` is the machine's, and was read from `file`.
  WarmCopies(const config::Config& config, const config::Path& program, const config::Path& file,
             const Upkeep& upkeep);

  // For as long as the machine has no replica: looks at the copies, and starts and ends some.
  void keep(io::Etcd& etcd);
  // Ends all but the copy of `service`. Gives that, if there is one, at the replica's own socket.
  std::unique_ptr<ReplicaProcess> give_up_for(const std::string& service);
  // Notes those that were ended and have gone.
  void reap();

  fleet::Copies states() const;
  std::set<std::string> warm() const;
  uint64_t room_bytes() const { return plan_.room_bytes(); }

 private:
  struct Copy {
    std::unique_ptr<ReplicaProcess> process;
    config::Path socket;
    std::string interface;
    config::Overlay overlay;
    std::string state;
    bool has_old_settings = false;
    Time looked_at{};
  };

  void look_at_copies(Time now);
  void start(const std::string& service);
  void end(const std::string& service);

  const config::Config& config_;
  const config::Path& program_;
  const config::Path& file_;
  const Upkeep& upkeep_;
  fleet::WarmingPlan plan_;
  std::map<std::string, Copy> copies_;
  std::vector<std::unique_ptr<ReplicaProcess>> ending_;
};

}  // namespace abreast::daemon
