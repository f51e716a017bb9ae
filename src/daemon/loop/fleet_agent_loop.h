// Drives a fleet::FleetAgent on a real machine: asks its replica how it is, reads and changes the
// registry in etcd, and says there what the machine is doing. No request waits for any of this, so
// the calls here simply block.
#pragma once

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/mailbox.h"
#include "daemon/admin/admin_socket.h"
#include "daemon/admin/web.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/fleet_files.h"
#include "daemon/loop/upkeep.h"
#include "daemon/loop/warm_copies.h"
#include "io/etcd/etcd.h"
#include "protocol/fleet/fleet_agent.h"
#include "protocol/fleet/overview.h"

namespace abreast::daemon {

// A command of the admin socket's, before a service's name. It lapses unless it is repeated.
inline constexpr const char* kCallToRevive = "revive-service ";

class FleetAgentLoop {
 public:
  // Throws Error if the machine can't be set up. `config` was read from `file`, and must outlive
  // it.
  FleetAgentLoop(const config::Config& config, const config::Path& file);

  // Throws Error only before it has started a replica, which would leave with it. SIGTERM is
  // passed on to the replica, and this returns once that has ended.
  void run();
  // For any thread: no step has begun for much longer than any call in one should take.
  bool is_stuck() const;
  // For any thread: no state would be lost with the agent. Throws Error if that can't be told.
  bool can_be_spared();
  // The rule for that, by the status of the agent's replica.
  static bool can_spare_replica(const nlohmann::ordered_json& status);

 private:
  using Json = nlohmann::ordered_json;

  Duration step();  // says how long to pause
  void look_at_replica(fleet::Sight& sight);
  bool is_answer(const io::EtcdReply& reply);  // and notes why not
  void look_at_board(fleet::Sight& sight);
  bool look_at_permit(const Permit& permit, fleet::Sight& sight);
  void apply(const fleet::Change& change);
  void start_replica();
  void publish();
  Json own_status(const std::string& role, const std::string& service) const;
  std::string answer(std::string_view command);

  const config::Config& config_;
  const config::Path file_;
  const config::Path program_;
  const std::string registry_folder_;
  const io::EtcdAccess first_access_;
  io::Etcd etcd_;
  Mailbox<io::EtcdAccess> renewals_{SIZE_MAX};
  Upkeep upkeep_;
  fleet::FleetAgent agent_;
  fleet::Order order_;
  std::unique_ptr<ReplicaProcess> replica_;
  bool replica_is_needed_ = false;  // when it was last asked
  bool doubts_join_ = false;        // see fleet::Plan
  WarmCopies copies_{config_, program_, file_, upkeep_};
  FleetFiles files_{config_, file_};
  bool stopping_ = false;
  bool start_failed_ = false;
  std::optional<std::string> arbiter_error_;  // unless it answered the last request
  std::string note_;                          // the last thing that went wrong
  fleet::Presence published_;
  Time publish_at_{};
  std::atomic<Time> stepped_at_ = Clock::now();

  std::mutex mutex_;  // for the next four, which the admin and web threads use
  std::string called_to_revive_;
  Time called_at_{};
  Json status_;
  std::set<std::string> services_ = config::list_services(config_.fleet);
  admin::AdminServer admin_;
  std::shared_ptr<admin::Web> web_;
};

}  // namespace abreast::daemon
