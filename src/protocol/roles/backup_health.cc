// The backup's health: its probes, what it makes of them, and what it says of itself.
#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/roles/backup.h"

namespace abreast::replica {

void Backup::hear_primarys_health(const Heartbeat& heartbeat, Duration deaf_for) {
  replica_.health.gateway_probe.follow(heartbeat.gateway);
  replica_.health.triage.on_partner(heartbeat.vitals, deaf_for);
  replica_.health.echo_probe.on_news(heartbeat.echo, false);
  replica_.health.cross_check.on_partner(heartbeat.echo.mac);
}

void Backup::probe_paths() {
  if (replica_.egress.has_lease() && enrolled()) {
    replica_.health.echo_probe.advance(false);
    if (primary_is_overdue())
      replica_.health.cross_check.ping_partner(replica_.health.triage.in_touch_at());
  }
  hearing_check_.advance(replica_.clocks.awake);
  listen_for_primarys_machine();
}

// Says when to call again at the latest.
Time Backup::probe_gateway() {
  const bool probes = patience_left() > Duration{} || replica_.health.triage.seeks_evidence();
  return probes ? replica_.health.gateway_probe.probe(replica_.health.triage.probe_interval())
                : Time::max();
}

Hearing Backup::hearing() const {
  if (!replica_.health.shared_mac.is_heard()) return Hearing::kBackupDeaf;
  return hearing_check_.misses_some() ? Hearing::kPart : Hearing::kAll;
}

// Says whether it is loaded.
bool Backup::watch_copier() {
  ImagePort& image = replica_.environment;
  copier_.update(replica_.clocks.awake, image.copier_has_work(), image.copier_processor_time(),
                 image.image_effort());
  return copier_.is_loaded();
}

void Backup::choose_way() {
  const bool detours = forces_detour(own_obstacle()) || heartbeat_.delivery.detours != 0;
  if (std::exchange(detours_, detours)) detour_ended_at_ = replica_.clocks.now;
}

void Backup::ask_clients() {
  if (replica_.clocks.now < asked_at_ + tuning::kAskClientsEvery) return;
  asked_at_ = replica_.clocks.now;
  comparator_.ask_some(tuning::kClientsAskedAtOnce);
}

// A backup otherwise speaks only when it is spoken to.
void Backup::listen_for_primarys_machine() {
  const Clocks& clocks = replica_.clocks;
  forbearance_ = replica_.health.triage.backups_forbearance();
  if (!replica_.health.triage.backup_may_forbear() || !primary_is_overdue() || !is_in_step() ||
      clocks.now < knocked_at_ + replica_.settings.heartbeat) {
    return;
  }
  knocked_at_ = clocks.now;
  send(Knock{});
}

// A twin that doesn't run, as in periodic mode, has had no setback.
bool Backup::holds_checkpoint(const Cut& cut, bool overwrites) {
  const bool has_runaway = cut.is_in_doubt != 0 && heartbeat_.sound_batch < cut.batch &&
                           cut.runaway_threads > consumed_.runaway_threads;
  AnswerGuard::Signs signs{.batch = cut.batch,
                           .primarys_setbacks = cut.setbacks,
                           .twins_setbacks = consumed_.setbacks,
                           .twin_runs = guest_runs(),
                           .primary_has_runaway = overwrites && has_runaway,
                           .primary_is_at_work = heartbeat_.guest_is_at_work != 0};
  if ((cut.has_inner_waits != 0 || consumed_.has_inner_waits != 0) &&
      cut.has_paused_call <= consumed_.has_paused_call)
    signs.differences = releaser_.differences();
  const wire::Digests own = replica_.environment.guest_digests();
  signs.files_differ =
      guest_runs() && cut.digests.paths == own.paths && cut.digests.files != own.files;
  signs.primary_drops_client =
      signs.files_differ && comparator_.differences().primary_has_dropped_client;
  return replica_.answer_guard.holds_checkpoint(signs);
}

Obstacle Backup::own_obstacle() const {
  switch (replica_.health.gateway_probe.reach()) {
    case GatewayProbe::Reach::kUntested:
      return Obstacle::kBackupUntested;
    case GatewayProbe::Reach::kCutOff:
      return Obstacle::kBackupCutOff;
    case GatewayProbe::Reach::kUnproven:
      return Obstacle::kClientsUnreached;
    case GatewayProbe::Reach::kClients:
      break;
  }
  if (replica_.health.triage.is_lossy()) return Obstacle::kBackupLossy;
  if (replica_.answer_guard.twin_is_unfit(consumed_)) return Obstacle::kBackupFailsServer;
  if (keeps_drift_ && has_drifted(tuning::kDriftStallsTakeoverAt)) return Obstacle::kTwinHasDrifted;
  if (replica_.session->is_unreliable(replica_.settings.touch_interval))
    return Obstacle::kBackupWithoutArbiter;
  return Obstacle::kNone;
}

Obstacle Backup::obstacle() const {
  Obstacle own = own_obstacle();
  Obstacle found = own != Obstacle::kNone ? own : heartbeat_.obstacle;
  return found != Obstacle::kNone && is_in_step() ? found : Obstacle::kNone;
}

void Backup::describe(Status& status) const {
  std::optional<std::string> why = doubt();
  status.role = enrolled() ? "backup" : "joining";
  status.is_protected = is_in_step();
  status.spare = replica_.environment.fed_spare();
  const DiskHealth primarys = durability_.clearance().primarys_disk;
  if (status.record && (primarys == DiskHealth::kSlow || primarys == DiskHealth::kFailing))
    std::erase(status.storage.disks_that_count, status.record->primary.name);
  if (why) status.note = fmt::format("Waiting for the arbiter, because {}.", *why);
}

}  // namespace abreast::replica
