// The processes in which a fleet's spare keeps warm copies, one for each pair. Each is a replica
// that may only be fed. When the machine claims a place, that service's becomes its replica. The
// rest are ended only once that replica is joining, since it may never get so far. A copy whose
// files have changed is begun anew, if they are still there.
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

  // While the machine has no replica, or an idle one of `replicas_service`: looks at the copies,
  // and starts and ends some.
  void keep(io::Etcd& etcd, const std::string& replicas_service);
  // Ends the copies that a replica of `service` can't run beside. Gives that service's own, if
  // there is one, at the replica's socket. Throws Error, and ends none, if its file is wrong.
  std::unique_ptr<ReplicaProcess> make_way_for(const std::string& service);
  void end_all();
  // Notes those that were ended and have gone.
  void reap();

  fleet::Copies states() const;
  std::set<std::string> warm() const;
  uint64_t room_bytes() const { return plan_.room_bytes(); }

 private:
  struct Network {
    std::string interface;
    config::Overlay overlay;

    bool clashes_with(const Network& other) const {
      return interface == other.interface && overlay != other.overlay;
    }
  };
  struct Copy {
    std::unique_ptr<ReplicaProcess> process;
    config::Path socket;
    Network network;
    std::string state;
    bool has_old_settings = false;
    Time looked_at{};
  };

  void look_at_copies(Time now);
  Network network_of(const std::string& service) const;
  void start(const std::string& service, const std::string& replicas_service);
  void end(const std::string& service);

  const config::Config& config_;
  const config::Path& program_;
  const config::Path& file_;
  const Upkeep& upkeep_;
  fleet::WarmingPlan plan_;
  std::map<std::string, Copy> copies_;
  config::Path replicas_old_socket_;  // a copy that became the replica removes that as it ends
  std::vector<std::unique_ptr<ReplicaProcess>> ending_;
};

}  // namespace abreast::daemon
