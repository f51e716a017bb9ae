// Why a pair that is whole and in step would still not survive the loss of one replica.
#pragma once

#include <array>
#include <cstdint>

namespace abreast::replica {

enum class Obstacle : uint8_t {
  kNone,
  kBackupUntested,
  kBackupCutOff,
  kClientsUnreached,
  kBackupWithoutArbiter,
  kPrimaryWithoutArbiter,
  kBackupUnheard,
  kUnlikeSettings,
  kBackupUndialable,
  kBackupLossy,
  kBackupOnTrial,
  kDiskCatchingUp,
  kDiskStruck,
  kBackupFailsServer,
  kTwinHasDrifted,
  kReplicaWithoutStorage,
  kCertificateExpired,
  kSeatAway,
  kSeatWithoutStorage,
  kOldRuntime,  // only the status has it
};

// The backup then sends what it releases by way of the primary, without being told to.
inline bool forces_detour(Obstacle obstacle) {
  return obstacle == Obstacle::kBackupCutOff || obstacle == Obstacle::kBackupLossy;
}

struct ObstacleWords {
  const char* name;
  const char* sentence;
};

inline constexpr std::array<ObstacleWords, 20> kObstacleWords = {{
    {"none", ""},
    {"backup_untested",
     "The backup has yet to show that it can reach the clients, and be dialled."},
    {"backup_cut_off",
     "The backup cannot reach the clients, so a takeover would fail. Check its "
     "service.interface and its port on the switch."},
    {"clients_unreached",
     "No gateway answers, and the backup cannot reach the primary on the clients' network, so a "
     "takeover may fail. Check service.gateway, and service.interface on both machines."},
    {"backup_without_arbiter", "The backup cannot write to etcd, so it could not take over."},
    {"primary_without_arbiter",
     "The primary cannot write to etcd, so it would pause if its backup failed."},
    {"backup_unheard",
     "Clients do not hear the backup, though they hear the primary, so a takeover would fail. "
     "Check "
     "that the network lets the backup send from the service's address."},
    {"unlike_settings",
     "The replicas' settings differ, so a takeover would work, but change how the service behaves. "
     "Restart the backup with the primary's, or go over to the backup's by `abreast switchover "
     "--yes`."},
    {"backup_undialable",
     "The backup does not answer at its link.address, so after a takeover nobody could join it. "
     "Check that address, and any firewall in between."},
    {"backup_lossy",
     "The backup loses frames on the clients' network, and the primary does not, so clients would "
     "suffer after a takeover. Check its card, its cable and its port on the switch."},
    {"backup_on_trial", "The pair has been unable to keep a backup, and this one has yet to last."},
    {"disk_catching_up", "One replica's disk has yet to catch up, so a keeper stands in."},
    {"disk_struck",
     "One replica's disk is slow, full or failing, so a keeper stands in. If another machine fails "
     "too, no answer can leave."},
    {"backup_fails_server",
     "The backup's machine has lately failed the server where the primary's has not, so the server "
     "may fail after a takeover. Check its disks and mounts. Its log names the file."},
    {"twin_has_drifted",
     "The twins' memory differs so much that a takeover would be slow. The backup's is kept, since "
     "a "
     "thread may have hung on the primary. If the server works as it should, restart the backup."},
    {"replica_without_storage",
     "A replica has no storage, so a power cut would leave only one disk with the state. Give all "
     "machines the same storage.mode."},
    {"certificate_expired",
     "A replica's certificate for the link or for etcd has expired, so it could make no new "
     "connection after a failure. Renew it."},
    {"seat_away",
     "One of the three seats is not heard, or cannot write, so no answer could leave after a "
     "replica's loss. Start the spare or the keeper, and check its disk and its network."},
    {"seat_without_storage",
     "The spare or keeper in the third seat has no storage, so after a replica's loss only one "
     "disk "
     "would have the answers. Give all machines the same storage.mode."},
    {"old_runtime",
     "The server still has the runtime of 0.1.0, whose writes only Linux 6.7 or later can track. "
     "So "
     "each checkpoint compares its whole image, and load can cost it its backup. Run `abreast "
     "deploy`, or use a newer kernel."},
}};

inline ObstacleWords words_for(Obstacle obstacle) {
  // The other replica's word may be anything.
  auto index = static_cast<size_t>(obstacle);
  return index < kObstacleWords.size() ? kObstacleWords[index]
                                       : ObstacleWords{"unknown", "The other replica is unwell."};
}

}  // namespace abreast::replica
