// The primary's health: its probes, what it makes of them, and what it says of itself.
#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/roles/primary.h"
#include "protocol/wire/mount_address.h"

namespace abreast::replica {

// The longest stall that is promised.
constexpr Duration kNotServingOnceStuckFor = 2s;
constexpr int kStalledAtGuestTimeouts = 3;
// Longer than a joiner takes to dial.
constexpr Duration kStalledOnceDeafFor = 1s;

// It has won a vote, and so its own epoch is over.
static bool cannot_promise(const Replica& replica) {
  return replica.seats.claim() == Seats::Claim::kPromising &&
         (replica.disk.takes_no_writes() || replica.seats.own_word().stance.can_write == 0);
}

void Primary::bear_pauses() {
  if (!peer_) return;
  // A joiner has no place to lose, and one that is so late is probably behind a queue.
  const Duration hiccup =
      session_.record().backup ? replica_.settings.least_patience() : Duration{};
  peer_->bear_at_least(triage_.shared_forbearance(),
                       std::max(triage_.primarys_forbearance(), hiccup));
}

void Primary::examine() {
  const Clocks& clocks = replica_.clocks;
  triage_.examine_primary(symptoms());
  make_way_if_stalled();
  replica_.health.cross_check.follow_bounces(replica_.egress.has_lease());
  if (session_.record().backup && peer_) vouch_for_itself();
  backups_parting_.advance(
      peer_ && peer_->last_ack().leaving != Leaving::kNo &&
          !replica_.health.echo_probe.primary_is_missed(),
      clocks.awake, std::min(guest_consumed_at_, replica_.health.echo_probe.primary_passed_at()),
      lagged_at());
}

// Each of these can be seen to end without a lease or a keeper, since nobody may be there to take
// over. A joiner is the cure for a disk or a card, but can't be enrolled without the arbiter.
Primary::Stall Primary::find_stall() const {
  if (session_.record().backup || founding_ || deploy_.holds_guest() ||
      !replica_.seats.needs_second())
    return Stall::kNone;
  // A guest that has the processor would take as long on another machine.
  const Duration guest_timeout = std::max(replica_.settings.guest_timeout, kDefaultGuestTimeout);
  if (batcher_.guest_stuck_for() > kStalledAtGuestTimeouts * guest_timeout &&
      !controller_.guest_has_processor())
    return Stall::kGuest;
  // To put back a record that the arbiter has lost takes a second seat's backing.
  if (session_.trust() == ArbiterSession::Trust::kSound && session_.is_cut_off(touch_interval()))
    return Stall::kArbiter;
  if (cannot_promise(replica_)) return Stall::kDisk;
  // Until then it could neither try its disk again nor take a joiner.
  if (peer_ || !makes_commits()) return Stall::kNone;
  if (replica_.disk.takes_no_writes()) return Stall::kDisk;
  return replica_.health.gateway_probe.deaf_for() > kStalledOnceDeafFor ? Stall::kClients
                                                                        : Stall::kNone;
}

// It then has no lease, and gives its keeper nothing, so that a successor can catch up with that.
void Primary::make_way_if_stalled() {
  const Stall was = std::exchange(stall_, find_stall());
  replica_.seats.set_stalled(stall_ != Stall::kNone);
  if (stall_ == was) [[likely]]
    return;
  replica_.environment.log(stall_ == Stall::kNone ? "This machine makes way no longer."
                                                  : note_on(stall_));
}

const char* Primary::note_on(Stall stall) {
  switch (stall) {
    case Stall::kGuest:
      return "The guest takes no input. If it has been stopped or frozen, let it run again. Don't "
             "end it: it may have the only state.";
    case Stall::kDisk:
      return "No answer can leave, since this machine's disk is failing or hangs. Give it room, or "
             "start a machine whose disk is sound, which will take over.";
    case Stall::kArbiter:
      return "Waiting for a lease, since etcd does not answer. A machine that can reach it will "
             "take over.";
    case Stall::kClients:
      return "Neither the gateway nor any client can be heard. Check service.interface, or start a "
             "machine that can reach them, which will take over.";
    case Stall::kNone:
      break;
  }
  return "";
}

// Says when to call again at the latest, as the next does.
Time Primary::probe_paths() {
  const Clocks& clocks = replica_.clocks;
  const Egress& clients = replica_.egress;
  clients.has_lease() ? replica_.health.gateway_probe.lead(controller_.congested())
                      : replica_.health.gateway_probe.excuse();
  // A ping that the lease's end overtook on its way out would seem to have been lost.
  const Time pings_leave_by =
      clocks.now + replica_.settings.peer_timeout / tuning::kPingsLeaveInOneIn;
  if (session_.record().backup && lease_until() > pings_leave_by) {
    replica_.health.echo_probe.advance(
        true, triage_.ping_interval(replica_.health.echo_probe.primary_has_lost_a_ping()),
        replica_.health.cross_check.has_lost_some(triage_.in_touch_at()));
    if (peer_ && peer_->is_overdue())
      replica_.health.cross_check.ping_partner(triage_.in_touch_at());
  }
  if (controller_.congested()) replica_.health.echo_probe.excuse_backup();
  runaway_guard_.advance(replica_.environment.guest_faults(), controller_.guest_off_work_for(),
                         controller_.guest_has_processor());
  if (dial_back_) dial_back_->advance(replica_.environment, clocks.now, replica_.last_request_id);
  return checkpointer_ ? probe_delivery() : Time::max();
}

Time Primary::probe_gateway() {
  // Acks that come late have ended the lease well before the backup is silent.
  const bool probes = replica_.egress.has_lease() || triage_.seeks_evidence() ||
                      (peer_ && !peer_->is_silent()) || stall_ == Stall::kClients;
  return probes ? replica_.health.gateway_probe.probe(triage_.probe_interval()) : Time::max();
}

void Primary::hear_backups_health(const HeartbeatAck& ack) {
  triage_.on_partner(ack.vitals);
  replica_.health.gateway_probe.on_backups_word(ack.vitals.reaches_gateway != 0);
  if (ack.vitals.hears_only_partner != 0) replica_.health.gateway_probe.shun_neighbour();
  replica_.health.echo_probe.on_news(ack.echo, true);
  replica_.health.cross_check.on_partner(ack.echo.mac);
}

void Primary::watch_packet(const wire::Segment& segment) {
  if (wire::is_mount(segment.source)) return;  // its tunnel shows nothing of the way to clients
  delivery_probe_.on_any_packet();
  if (delivery_probe_.listens()) [[unlikely]] {
    delivery_probe_.on_segment(segment);
    if (comparator_.is_reply(guest_.rewriter().inbound(segment).incarnation, segment))
      delivery_probe_.on_reply();
  }
}

// The lease ends just before the backup's patience does, however late the last acks came. Once the
// backup is silent the gateway is no longer probed, so a proof from then on stands.
void Primary::vouch_for_itself() {
  const Time now = replica_.clocks.now;
  const bool proof_stands =
      std::exchange(backup_was_silent_, peer_->is_silent()) && is_proven_well_;
  const bool is_due = now > peer_->lease_until() && now < peer_->lease_until() + kLongestSelfDoubt;
  is_proven_well_ = is_due && (proof_stands || (triage_.is_well() && is_not_the_one_to_lose_ip()));
  if (is_proven_well_) replica_.health.cross_check.vouch();
}

// A sound card loses the odd ping too. If it has passed one well into the silence, it is not what
// has lost a whole burst.
bool Primary::is_not_the_one_to_lose_ip() const {
  const Time silent_since = triage_.in_touch_at();
  const Time well_into_it = silent_since + replica_.settings.peer_timeout / 2;
  return replica_.health.echo_probe.primary_passes_all() ||
         (replica_.health.cross_check.has_lost_all(silent_since) &&
          replica_.health.echo_probe.primary_was_answered_after(well_into_it));
}

// Clients are sent to the shared MAC address only while both replicas hear it, and the backup has a
// use for it. So a network that won't flood it costs nothing, and no resync competes with a flood.
void Primary::announce() {
  const Settings& settings = replica_.settings;
  if (const ArpProbe* gateway = replica_.health.gateway_probe.gateway())
    replica_.health.shared_mac.probe(gateway->target(), gateway->mac());
  const Hearing found = hearing();
  const bool shares = found == Hearing::kAll || found == Hearing::kPart;
  if (!shares) unshared_at_ = replica_.clocks.awake;
  const wire::MacAddress mac = shares ? settings.shared_mac.value_or(settings.mac) : settings.mac;
  replica_.egress.announce(mac);
  replica_.health.gateway_probe.speak_as(mac);
  if (found == Hearing::kNotAsked || !is_in_step() ||
      found == std::exchange(logged_hearing_, found))
    return;
  const char* advice = advice_on(found);
  replica_.environment.log(advice != nullptr ? advice : "The backup hears the clients again.");
}

Hearing Primary::hearing() const {
  if (!replica_.settings.shared_mac || !peer_ || !partner_releases()) return Hearing::kNotAsked;
  Hearing backups = peer_->last_ack().hearing;
  if (backups != Hearing::kAll && backups != Hearing::kPart) return Hearing::kBackupDeaf;
  if (!replica_.health.shared_mac.is_heard()) return Hearing::kPrimaryDeaf;
  if (!controller_.floods()) return Hearing::kNoRoom;
  // The backup takes a while to forget what it missed before clients were sent to that address.
  const Duration forgets_after = tuning::kHearingPeriod * tuning::kBadHearingPeriods;
  return replica_.clocks.awake < unshared_at_ + forgets_after ? Hearing::kAll : backups;
}

// Says when to call again at the latest.
Time Primary::probe_delivery() {
  const DeliveryProbe::Situation situation = delivery_situation();
  delivery_probe_.advance(situation);
  way_changes_.note_cause(delivery_probe_.wants_detour());
  PathProbe& paths = replica_.health.path_probe;
  const auto ping =
      paths.advance({.now = situation.now,
                     .both_may_send = situation.backup_may_send && !situation.congested,
                     .others_hear = delivery_probe_.is_content() && !situation.backup_detours,
                     .transit = situation.transit,
                     .backups_pings = peer_->last_ack().echo.client_pings},
                    replica_.environment);
  paths.forget_unless([&](wire::Ipv4Address client) { return guest_.rewriter().has(client); },
                      situation.now);
  if (ping) ping->by_backup != 0 ? peer_->send(0, *ping) : replica_.egress.ping(*ping);
  return replica_.clocks.now + paths.idle_for(situation.now);
}

DeliveryProbe::Situation Primary::delivery_situation() const {
  const Clocks& clocks = replica_.clocks;
  const Duration unread_for = takes_input() ? batcher_.last_wait() : clocks.now - took_input_at_;
  const Duration transit = unread_for + batcher_.guest_lag() +
                           replica_.health.gateway_probe.queueing() +
                           std::max({peer_->round_trip().recent(), batcher_.backup_lag(),
                                     checkpointer_->output_wait(), durability_.wait()});
  return {.now = clocks.awake,
          .backup_may_send = checkpointer_->last_confirmed() > 0 && replica_.egress.has_lease() &&
                             peer_->has_taken_lease() && !paused(),
          .backup_detours = peer_->last_ack().detours != 0,
          .has_backlog = controller_.has_backlog(),
          .congested = controller_.congested(),
          .has_connections = comparator_.connections() > 0,
          .repeats = replica_.outflow.repeats_discarded(),
          .transit = transit,
          .hold_limit =
              std::max(controller_.hold_limit(), controller_.was_loaded() ? transit : Duration{})};
}

void Primary::read_processor_time() {
  if (replica_.clocks.now < guest_ran_read_at_ + tuning::kReadProcessorTimeEvery) return;
  guest_ran_read_at_ = replica_.clocks.now;
  guest_ran_ = replica_.environment.guest_processor_time();
  copier_ran_ = replica_.environment.copier_processor_time();
}

Readings Primary::readings() const {
  const Clocks& clocks = replica_.clocks;
  // Once packets stop, the last one's wait means nothing, unless they are being left unread.
  bool input_is_flowing =
      clocks.now < batcher_.last_packet_at() + replica_.settings.heartbeat || !takes_input();
  Readings readings{.now = clocks.awake,
                    .input_wait = input_is_flowing ? batcher_.last_wait() : Duration{},
                    .guest_lag = batcher_.guest_lag(),
                    .gateway_queueing = replica_.health.gateway_probe.queueing(),
                    .guest_busy = clocks.guest_busy,
                    .guest_ran = guest_ran_,
                    .packets = batcher_.packets(),
                    .answers = answers_};
  if (!partner_releases()) readings.release_wait = comparator_.release_wait();
  if (!checkpointer_) return readings;
  const HeartbeatAck& ack = peer_->last_ack();
  if (partner_releases())
    readings.release_wait = std::clamp<Duration>(Duration(ack.release_wait_ns), 0s, 1h);
  readings.held_bytes = held_bytes();
  readings.flood_is_lossy = replica_.health.shared_mac.is_lossy();
  readings.backup_lag = batcher_.backup_lag();
  readings.lagging_batch_took = batcher_.lagging_batch_took();
  readings.compared_bytes = batcher_.retired_output_bytes();
  readings.image_effort = replica_.environment.image_effort();
  readings.outruns_joiner = checkpointer_->outruns_joiner();
  readings.joiner_can_wait = readings.outruns_joiner && joiner_can_wait();
  readings.checkpoint_wait = checkpointer_->output_wait();
  readings.checkpoint_head_start = checkpointer_->head_start();
  readings.disks_hold_output = durability_.holds_output();
  readings.image_bytes = replica_.environment.delivered_image_bytes();
  readings.copier_has_work = replica_.environment.copier_has_work();
  readings.copier_ran = copier_ran_;
  readings.backups_copier_is_loaded = ack.copier_is_loaded != 0 && !peer_->is_silent();
  readings.image_is_behind = checkpointer_->is_preparing();
  readings.cut_awaits_guest = checkpointer_->is_parking();
  readings.captures = checkpointer_->is_capturing();
  readings.round_trip = peer_->round_trip().recent();
  readings.queueing = peer_->queueing();
  readings.lease_has_lapsed = peer_->lease_until() < clocks.now;
  readings.drop_has_begun = backups_tenure_ == Tenure::kEnding;
  readings.backup_detours = partner_releases() && ack.detours != 0 &&
                            (forces_detour(ack.obstacle) || delivery_probe_.doubts_backup() ||
                             replica_.health.path_probe.has_found_a_break());
  readings.backup_suspects_primary = suspicion_.is_voiced() && !peer_->is_silent();
  readings.backup_installs = ack.installs != 0;
  readings.backup_stutters = partner_releases() && triage_.partner_stutters();
  readings.backup_only_waits =
      replica_.settings.mode == Mode::kPeriodic || (twin_rests() && !batcher_.backup_has_input());
  readings.backup_is_silent = peer_->is_silent();
  // A joiner's guest is idle until it has the first checkpoint, which says nothing of its speed.
  // After a switchover, nothing is known of the backup's until its first ack.
  if (batcher_.backup_has_input() && checkpointer_->last_confirmed() > 0 &&
      ack.guest_busy_ns != 0) {
    readings.backups_guest_busy = Duration(ack.guest_busy_ns);
  }
  readings.write_faults = replica_.environment.guest_faults();
  return readings;
}

// Whenever input waits because of the backup, the fault may be this machine's.
bool Primary::awaits_probes() const {
  // A deploy may outlast a client's patience with ARP.
  if (deploy_.holds_input()) return true;
  if (triage_.seeks_evidence() || stall_ == Stall::kClients) return true;
  // While it is out of touch, another may announce the address.
  if (!session_.record().backup || !peer_) return session_.is_out_of_touch(Duration{});
  const bool has_gateway = replica_.health.gateway_probe.gateway() != nullptr;
  return peer_->is_overdue() || peer_->lease_until() < replica_.clocks.now ||
         (has_gateway && batcher_.backup_lag() > tuning::kCongestedAt) ||
         (controller_.pushes_back() && has_gateway && triage_.checks_card());
}

std::optional<Triage::Symptoms> Primary::symptoms() const {
  if (!session_.record().backup || !checkpointer_) return std::nullopt;
  Duration third_seats_queueing{};
  for (const OtherSeat& seat : replica_.seats.others()) {
    const Acquaintance* one = replica_.seats.table().acquaintances.with_id(seat.id);
    if (one != nullptr && seat.name != session_.record().backup->name)
      third_seats_queueing = one->queueing();
  }
  return Triage::Symptoms{
      .guest_stuck_for = deploy_.trial
                             ? deploy_.trial->old_guest_stuck_for()
                             : std::min(batcher_.guest_stuck_for(), runaway_guard_.idle_for()),
      .twin_ahead_for = batcher_.backup_has_input() && !deploy_.trial
                            ? std::optional(batcher_.backup_ahead_for())
                            : std::nullopt,
      .parking_for = checkpointer_->parking_for(),
      .guest_crawls = controller_.primary_must_step_down(),
      .copier_is_starved = controller_.copier_is_starved(),
      .has_runaway = runaway_guard_.suspects_primary() || suspicion_.exists(),
      // A keeper counts only once the record names it.
      .disk_holds_all_up = !durability_.partners_absence() &&
                           (cannot_promise(replica_) ||
                            (replica_.disk.takes_no_writes() && durability_.keeper().kept() == 0 &&
                             session_.is_cut_off(touch_interval()))),
      .clients_wait = controller_.pauses_may_matter(),
      .is_congested = controller_.congested(),
      .waits_for_network = controller_.waits_for_network(),
      .backup_reaches_clients = peer_->last_ack().reaches_clients != 0,
      .is_blocked = replica_.health.echo_probe.primary_is_blocked(),
      .loses_pings = replica_.health.echo_probe.primary_loses_pings(),
      .lacks_an_echo = replica_.health.echo_probe.primary_passes_only_some(),
      .pings_unanswered_since = replica_.health.echo_probe.primary_unanswered_since(),
      .backup_must_go = controller_.backup_must_go(),
      .link_queueing = peer_->round_trip().queueing(),
      .third_seats_queueing = third_seats_queueing,
      .has_warm_spare = replica_.has_warm_spare,
      .backup = session_.record().backup->name};
}

void Primary::on_testimony(const Testimony& testimony) {
  if (dial_back_) dial_back_->on_testimony(testimony);
}

Obstacle Primary::own_obstacle() const {
  if (delivery_probe_.backup_is_unheard() || replica_.health.path_probe.has_found_a_break())
    return Obstacle::kBackupUnheard;
  if (dial_back_ && !dial_back_->has_answered()) {
    return dial_back_->is_overdue(replica_.clocks.now) ? Obstacle::kBackupUndialable
                                                       : Obstacle::kBackupUntested;
  }
  if (replica_.health.echo_probe.backup_is_deaf()) return Obstacle::kBackupCutOff;
  if (replica_.health.echo_probe.backup_is_mute()) return Obstacle::kBackupUnheard;
  // Too little for an alarm. But a takeover may well fail, and clients depend on the primary's
  // path.
  if (delivery_probe_.backup_has_failed_a_client()) return Obstacle::kBackupUntested;
  if (session_.is_unreliable(replica_.settings.touch_interval))
    return Obstacle::kPrimaryWithoutArbiter;
  if (controller_.backup_is_on_trial()) return Obstacle::kBackupOnTrial;
  const Obstacle disks = disks_obstacle();
  const bool has_expired = replica_.environment.certificate_has_expired() ||
                           (peer_ && peer_->last_ack().certificate_has_expired != 0);
  return has_expired && disks == Obstacle::kNone ? Obstacle::kCertificateExpired : disks;
}

Obstacle Primary::obstacle() const {
  if (!peer_) return Obstacle::kNone;
  Obstacle backups = peer_->last_ack().obstacle;
  Obstacle found = backups != Obstacle::kNone ? backups : own_obstacle();
  return found != Obstacle::kNone && is_in_step() ? found : Obstacle::kNone;
}

bool Primary::is_in_step() const {
  return serving() && session_.record().backup && stage_ >= PartnerStage::kEnrolled &&
         !session_.swapping() && !peer_fault() && health() == Health::kHealthy;
}

void Primary::describe(Status& status) const {
  status.role = "primary";
  status.serving = serving();
  status.is_protected = is_in_step();
  status.wants_backup = replica_.settings.mode != Mode::kSolo && !founding_ &&
                        !session_.record().backup &&
                        session_.trust() == ArbiterSession::Trust::kSound;
  if (peer_) status.spare = std::min(peer_->last_ack().spare, Warmth::kWarm);
  status.note = session_.record().backup ? "" : note_;
  if (stall_ != Stall::kNone) {
    status.serving = false;
    status.note = note_on(stall_);
  } else if (awaits_backup() && session_.record().standby) {
    status.note =
        fmt::format("Output waits for a new backup, because {}.", session_.record().reason);
  } else if (!status.serving) {
    status.note = has_listened_ ? "Waiting for a lease." : "Waiting for the server to listen.";
  } else if (server_has_ended_) {
    status.serving = false;
    status.note =
        "The server has exited or crashed. Its files and its store of descriptors are kept, and "
        "`abreast restart` on this machine starts it anew.";
  } else if (batcher_.guest_stuck_for() > kNotServingOnceStuckFor) {
    status.serving = status.is_protected = false;
    status.note = note_on(Stall::kGuest);
  } else if (!session_.record().backup &&
             replica_.health.gateway_probe.reach() == GatewayProbe::Reach::kCutOff) {
    status.serving = false;
    status.note = note_on(Stall::kClients);
  }
  describe_disks(status);
  status.hearing = hearing();
  status.congested = controller_.congested();
  if (status.note.empty() && (status.congested || controller_.cause() != Cause::kNone)) {
    status.note =
        fmt::format("Clients are being kept waiting: {}.",
                    replica::describe(status.congested ? Cause::kNetwork : controller_.cause()));
  }
  status.checkpoints = counts_.committed;
  status.forced_checkpoints = counts_.forced;
  status.twin_rests = twin_rests();
  status.checkpoints_paused = counts_.paused;
  status.checkpoints_waited = counts_.waited;
  status.miscompares = miscompares_;
  const lockstep::Comparator::Measures& measures = comparator_.measures();
  status.waits = answer_waits_.waits(replica_.clocks.now);
  if (peer_) status.longest_silence = peer_->longest_silence();
  status.backup_lag = backup_lag_;
  if (takeover_) status.takeover = takeover_->result(measures.inherited, measures.inherited_heard);
  status.connections = comparator_.connections();
  status.held_bytes = held_bytes();
}

}  // namespace abreast::replica
