#include "protocol/replica/primary.h"

#include <fmt/core.h>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

constexpr Duration kTouchEveryAlone = 100ms;
// The longest stall that is promised.
constexpr Duration kNotServingOnceStuckFor = 2s;

// How long the arbiter's word lasts. No other replica can take over from a lone primary, so this
// guards only against one that an operator has replaced.
constexpr Duration kArbiterLeaseLasts = 750ms;

constexpr const char* kResyncStoodStill =
    "its copy stood still, as on a path that drops packets of the link's full MTU";

// A backup brings its table along. In any other case the guest makes a new one.
lockstep::Comparator& first_comparator(Replica& replica) {
  if (replica.hands_on_table) return *replica.comparator;
  return replica.comparator.emplace(replica.outflow, replica.settings.max_connections);
}

}  // namespace

Primary::Primary(Replica& replica)
    : Role(replica),
      guest_(*replica.guest),
      session_(*replica.session),
      batcher_(replica.environment, guest_, replica.clocks, replica.service_clock),
      comparator_(first_comparator(replica)),
      first_batch_(guest_.last_fed() + 1),
      founding_(session_.record().epoch == 0),
      has_listened_(!founding_),
      knows_table_(replica.hands_on_table) {
  replica.outflow.direct_to(replica.egress);
  replica.path_probe.on_backup_gone();
  replica.inherited_link ? inherit(*replica.inherited_link) : replica.environment.hang_up();
  for (const wire::NewLimit& limit : replica.settings.least_limits) batcher_.add(limit);
  guest_.set_follows(false);
  if (session_.record().reason == kRevivedReason) {
    // Another replica may have used this epoch's incarnations, and so their sequence numbers.
    replica.environment.random_bytes(replica.secret);
    replica.environment.seed_guest();
    owed_batch_ = wire::Batch::kRevived;
  }
  if (std::exchange(replica.took_over_from_stuck_guest, false))
    runaway_guard_.expect_long_request();
  if (guest_.parked()) guest_.resume();
  if (!founding_) {
    takeover_.emplace(session_.record().epoch, replica.primary_heard_at,
                      replica.egress.resets_sent());
  }
}

Time Primary::advance() {
  const Clocks& clocks = replica_.clocks;
  Egress& clients = replica_.egress;
  guest_.pump();
  read_processor_time();
  if (peer_) peer_->bear_at_least(triage_.shared_forbearance(), triage_.primarys_forbearance());
  controller_.update(readings());
  triage_.examine_primary(symptoms());
  if (session_.record().backup && peer_) vouch_for_itself();
  replica_.pacer.set_queueing(controller_.paced_queueing());
  if (checkpointer_) replica_.environment.throttle_resync(controller_.resync_throttle());
  backups_parting_.advance(peer_ && peer_->last_ack().leaving != Leaving::kNo &&
                               !replica_.echo_probe.primary_is_missed(),
                           clocks.awake,
                           std::min(guest_consumed_at_, replica_.echo_probe.primary_passed_at()),
                           lagged_at());
  keep_session();
  if (successor()) return clocks.now;
  session_.advance(session_.record().backup ? replica_.settings.touch_interval : kTouchEveryAlone);
  clients.follow_clock(replica_.service_clock.stamp(clocks.now));
  clients.set_lease(lease_until());
  announce();
  if (is_resending()) rto_recovery_.ask_no_sooner_than(clocks.now + replica_.settings.heartbeat);
  rto_recovery_.advance(clocks.now, output_flows());
  clients.has_lease() ? replica_.gateway_probe.lead(controller_.congested())
                      : replica_.gateway_probe.excuse();
  // A ping that the lease's end overtook on its way out would seem to have been lost.
  const Time pings_leave_by =
      clocks.now + replica_.settings.peer_timeout / tuning::kPingsLeaveInOneIn;
  if (session_.record().backup && lease_until() > pings_leave_by) {
    replica_.echo_probe.advance(
        true, triage_.ping_interval(replica_.echo_probe.primary_has_lost_a_ping()));
    if (peer_ && peer_->is_overdue()) replica_.cross_check.ping_partner(triage_.in_touch_at());
  }
  if (controller_.congested()) replica_.echo_probe.excuse_backup();
  runaway_guard_.advance();
  if (dial_back_) dial_back_->advance(replica_.environment, clocks.now, replica_.last_request_id);
  const Time next_ping = checkpointer_ ? probe_delivery() : Time::max();

  Time next = peer_ ? send_heartbeat() : clocks.now + replica_.settings.heartbeat;
  next = std::min(next, next_ping);
  // Acks that come late have ended the lease well before the backup is silent.
  if (clients.has_lease() || triage_.seeks_evidence() || (peer_ && !peer_->is_silent()))
    next = std::min(next, replica_.gateway_probe.probe(triage_.probe_interval()));
  const bool may_checkpoint =
      checkpointer_ && !triage_.primary_stands_aside() && !session_.swapping() && !paused();
  if (may_checkpoint) next = std::min(next, keep_checkpoints());
  issue_input(may_checkpoint);
  if (checkpointer_ && !replica_.outflow.discards()) copy_table_ahead();
  if (takes_input()) {
    took_input_at_ = clocks.now;
    next = std::min(next, next_tick());
  }
  if (stream_) next = std::min(next, stream_->advance());
  if (takeover_ && started() && clients.has_lease()) {
    takeover_->serving(clocks.now, clients.resets_sent());
  }
  if (switchover_phase_ == SwitchoverPhase::kPaused) demote_if_still();
  return std::min(next, release());
}

// The lease ends just before the backup's patience does, however late the last acks came. Once the
// backup is silent the gateway is no longer probed, so a proof from then on stands.
void Primary::vouch_for_itself() {
  const Time now = replica_.clocks.now;
  const bool proof_stands =
      std::exchange(backup_was_silent_, peer_->is_silent()) && is_proven_well_;
  const bool is_due =
      now > peer_->lease_until() && now < peer_->lease_until() + tuning::kSickReplicaWaits;
  is_proven_well_ = is_due && (proof_stands || (triage_.is_well() && is_not_the_one_to_lose_ip()));
  if (is_proven_well_) replica_.cross_check.vouch();
}

// A sound card loses the odd ping too. If it has passed one well into the silence, it is not what
// has lost a whole burst.
bool Primary::is_not_the_one_to_lose_ip() const {
  const Time silent_since = triage_.in_touch_at();
  const Time well_into_it = silent_since + replica_.settings.peer_timeout / 2;
  return replica_.echo_probe.primary_passes_all() ||
         (replica_.cross_check.has_lost_all(silent_since) &&
          replica_.echo_probe.primary_was_answered_after(well_into_it));
}

// Clients are sent to the shared MAC address only while both replicas hear it, and the backup has a
// use for it. So a network that won't flood it costs nothing, and no resync competes with a flood.
void Primary::announce() {
  const Settings& settings = replica_.settings;
  if (const ArpProbe* gateway = replica_.gateway_probe.gateway())
    replica_.shared_mac.probe(gateway->target(), gateway->mac());
  const Hearing found = hearing();
  const bool shares = found == Hearing::kAll || found == Hearing::kPart;
  if (!shares) unshared_at_ = replica_.clocks.awake;
  const wire::MacAddress mac = shares ? settings.shared_mac.value_or(settings.mac) : settings.mac;
  replica_.egress.announce(mac);
  replica_.gateway_probe.speak_as(mac);
  if (found == Hearing::kNotAsked || !is_in_step() ||
      found == std::exchange(logged_hearing_, found))
    return;
  const char* advice = advice_on(found);
  replica_.environment.log(advice != nullptr ? advice : "The backup hears the clients again.");
}

Hearing Primary::hearing() const {
  if (!replica_.settings.shared_mac || !peer_ || !replica_.outflow.discards())
    return Hearing::kNotAsked;
  Hearing backups = peer_->last_ack().hearing;
  if (backups != Hearing::kAll && backups != Hearing::kPart) return Hearing::kBackupDeaf;
  if (!replica_.shared_mac.is_heard()) return Hearing::kPrimaryDeaf;
  if (!controller_.floods()) return Hearing::kNoRoom;
  // The backup takes a while to forget what it missed before clients were sent to that address.
  const Duration forgets_after = tuning::kHearingPeriod * tuning::kBadHearingPeriods;
  return replica_.clocks.awake < unshared_at_ + forgets_after ? Hearing::kAll : backups;
}

// As far as this replica can tell, clients are being answered, by one machine or the other.
bool Primary::output_flows() const {
  bool is_released = !replica_.outflow.discards() || !comparator_.has_output() ||
                     replica_.clocks.now < released_at_ + tuning::kGuestIsSilentAfter;
  return is_released && replica_.egress.has_lease() &&
         batcher_.guest_stuck_for() < tuning::kGuestIsSilentAfter;
}

Time Primary::send_heartbeat() {
  if (is_releasing_ && replica_.outflow.discards())
    is_releasing_ = !replica_.environment.frames_have_left();
  if (peer_->has_detoured_frames() && replica_.environment.frames_have_left())
    peer_->on_detoured_frames_left();
  return peer_->beat(
      checkpointer_ ? checkpointer_->last_cut() : 0,
      {.stamp_ns = replica_.service_clock.stamp(replica_.clocks.now),
       .day_offset_ns = replica_.service_clock.day_offset_ns(),
       .restoration_to_await = session_.restoration_to_await(),
       .health = health(),
       .enrolled = session_.record().backup == peer_->member(),
       .wants_switchover = paused() || wants_switchover(),
       .obstacle = own_obstacle(),
       .gateway = replica_.gateway_probe.news(
           peer_->latest_queueing(), peer_->round_trip().queueing() >= tuning::kCongestedAt),
       .delivery = {.detoured_frames_left = peer_->detoured_frames_left(),
                    .detours =
                        delivery_probe_.wants_detour() || replica_.path_probe.has_found_a_break(),
                    // A keepalive names the end of all that has been released.
                    .asks = delivery_probe_.asks() && !is_resending()},
       .queueing_ns = controller_.paced_queueing().count(),
       .throttles_feed = controller_.throttles_feed(),
       .vitals = triage_.vitals(),
       .echo = replica_.echo_probe.news()},
      grant_until());
}

// Says when to call again at the latest.
Time Primary::probe_delivery() {
  const DeliveryProbe::Situation situation = delivery_situation();
  delivery_probe_.advance(situation);
  way_changes_.note_cause(delivery_probe_.wants_detour());
  PathProbe& paths = replica_.path_probe;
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
  return {.now = clocks.awake,
          .backup_may_send = checkpointer_->last_confirmed() > 0 && replica_.egress.has_lease() &&
                             peer_->has_taken_lease() && !paused(),
          .backup_detours = peer_->last_ack().detours != 0,
          .has_backlog = controller_.has_backlog(),
          .congested = controller_.congested(),
          .has_connections = comparator_.connections() > 0,
          .repeats = replica_.outflow.repeats_discarded(),
          .transit = unread_for + batcher_.guest_lag() + replica_.gateway_probe.queueing() +
                     std::max({peer_->round_trip().recent(), batcher_.backup_lag(),
                               checkpointer_->output_wait()}),
          .hold_limit = controller_.hold_limit()};
}

Time Primary::keep_checkpoints() {
  if (may_switch_over()) checkpointer_->request();
  // In periodic mode only a confirmation clears this comparator of an ACK that has waited.
  if (!batcher_.mirroring() && comparator_.has_output() &&
      checkpointer_->last_confirmed() == std::max<uint64_t>(checkpointer_->last_cut(), 1)) {
    checkpointer_->need();
  }
  return checkpointer_->advance();
}

void Primary::issue_input(bool may_cut) {
  const bool has_lease = replica_.egress.has_lease();
  // What a guest sends again, even by its own timers, must not fall into the moment before the
  // lease is in. But a service that is starting, or that pauses when alone, needs a first batch
  // before any lease.
  const bool is_first = guest_.last_fed() < first_batch_;
  const bool needs_no_lease =
      is_first && (founding_ || (replica_.settings.pause_when_alone && !session_.record().backup));
  // The output of any batch after a joiner's first cut is the joiner's to release.
  const bool can_resend = has_lease && (!has_cut() || peer_->has_taken_lease());
  if (owed_batch_ && (can_resend || needs_no_lease)) {
    if ((*owed_batch_ & wire::Batch::kResend) != 0 && !founding_)
      replica_.recent_resets.repeat_from(released_at_);
    issue_batch(*owed_batch_ |
                (std::exchange(knows_table_, true) ? wire::Batch::kTableIsKnown : 0));
    resend_batch_ = guest_.last_fed();
    owed_batch_ = has_lease || founding_ ? std::nullopt : std::optional(wire::Batch::kResend);
  } else if (may_cut && wants_cut()) {
    cut();
  } else if (!batcher_.empty() ||
             (takes_input() && (has_new_answer_ || replica_.clocks.now >= next_tick()))) {
    issue_batch(0);
  }
}

// What a guest is about to send again would otherwise leave twice.
Time Primary::release() {
  if (replica_.outflow.discards() || !replica_.egress.has_lease() || is_resending())
    return Time::max();
  comparator_.release(replica_.clocks.now);
  released_at_ = replica_.clocks.now;
  return comparator_.has_output() ? replica_.clocks.now + tuning::kRetrySendingAfter : Time::max();
}

// Clients wait for whatever is left of it at a joiner's first cut.
void Primary::copy_table_ahead() {
  if (replica_.clocks.now < next_table_copy_ || controller_.throttles_resync()) return;
  next_table_copy_ = replica_.clocks.now + tuning::kTableCopyEvery;
  stream_->send_table(comparator_.copy_more(tuning::kSlotsInTableCopy));
}

// At a joiner's first cut. What has not left by now, the guests must send again.
void Primary::stop_releasing() {
  rto_recovery_.end();
  release();
  if (comparator_.has_output() && !owed_batch_) owed_batch_ = wire::Batch::kResend;
  replica_.outflow.discard();
  comparator_.release(replica_.clocks.now);
  stream_->send_table(comparator_.summaries());
  if (!owed_batch_) return;
  for (const auto& reset : replica_.recent_resets.perhaps_lost(released_at_)) stream_->add({reset});
}

// The guest has forgotten their connections, and so can't send them again itself.
void Primary::repeat_resets() {
  auto is_in_use = [&](const wire::Tuple& tuple) { return guest_.rewriter().has(tuple); };
  for (const lockstep::Report& reset :
       replica_.recent_resets.take_repeats(replica_.clocks.now, is_in_use)) {
    if (replica_.outflow.discards()) {
      stream_->add({reset});
    } else {
      comparator_.repeat_reset(reset);
    }
  }
}

// Nobody knows how much of what the backup was given has left.
void Primary::resume_releasing() {
  if (!replica_.outflow.discards()) return;
  replica_.outflow.direct_to(replica_.egress);
  is_releasing_ = true;
  hold_timer_.on_released_through(UINT64_MAX, replica_.clocks.now);
  is_suspected_ = false;
  backups_held_bytes_ = 0;
  owed_batch_ = wire::Batch::kResend;
}

// The backup is getting on. That includes the last round trip's output, which it has yet to see, so
// resume_releasing() can't rely on the comparator alone.
void Primary::note_released() {
  ABREAST_CHECK(replica_.outflow.discards());
  comparator_.release(replica_.clocks.now);
  Duration silence = replica_.clocks.now - released_at_;
  if (silence > replica_.settings.peer_timeout) replica_.recent_resets.note_outage(silence);
  released_at_ = replica_.clocks.now;
}

size_t Primary::held_bytes() const {
  return std::max(comparator_.held_bytes(), backups_held_bytes_);
}

// Without a lease the guest gets no batches, so its connections can't time out during an outage.
bool Primary::takes_input() const {
  // A guest that is suspected needs its time to pass, to show that it has not hung.
  const bool pushes_back = controller_.pushes_back() && !is_suspected_;
  return replica_.egress.has_lease() && !owed_batch_ && batcher_.has_room() &&
         held_bytes() < tuning::kMaxHeldBytes && !pushes_back && !paused();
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
                    .gateway_queueing = replica_.gateway_probe.queueing(),
                    .guest_busy = clocks.guest_busy,
                    .guest_ran = guest_ran_,
                    .packets = batcher_.packets()};
  if (!replica_.outflow.discards()) readings.release_wait = comparator_.release_wait();
  if (!checkpointer_) return readings;
  const HeartbeatAck& ack = peer_->last_ack();
  if (replica_.outflow.discards())
    readings.release_wait = std::clamp<Duration>(Duration(ack.release_wait_ns), 0s, 1h);
  readings.held_bytes = held_bytes();
  readings.flood_is_lossy = replica_.shared_mac.is_lossy();
  readings.backup_lag = batcher_.backup_lag();
  readings.checkpoint_wait = checkpointer_->output_wait();
  readings.checkpoint_head_start = checkpointer_->head_start();
  readings.image_bytes = replica_.environment.delivered_image_bytes();
  readings.copier_has_work = replica_.environment.copier_has_work();
  readings.copier_ran = copier_ran_;
  readings.image_is_behind = checkpointer_->is_preparing();
  readings.captures = checkpointer_->is_capturing();
  readings.round_trip = peer_->round_trip().recent();
  readings.queueing = peer_->round_trip().queueing();
  readings.lease_has_lapsed = peer_->lease_until() < clocks.now;
  readings.drop_has_begun = backups_tenure_ == Tenure::kEnding;
  readings.backup_detours = replica_.outflow.discards() && ack.detours != 0 &&
                            (forces_detour(ack.obstacle) || delivery_probe_.doubts_backup() ||
                             replica_.path_probe.has_found_a_break());
  readings.backup_installs = ack.installs != 0;
  readings.backup_stutters = replica_.outflow.discards() && triage_.partner_stutters();
  readings.backup_only_waits = replica_.settings.mode == Mode::kPeriodic;
  readings.backup_is_silent = peer_->is_silent();
  // A joiner's guest is idle until it has the first checkpoint, which says nothing of its speed.
  // After a switchover, nothing is known of the backup's until its first ack.
  if (batcher_.mirroring() && checkpointer_->last_confirmed() > 0 && ack.guest_busy_ns != 0) {
    readings.backups_guest_busy = Duration(ack.guest_busy_ns);
  }
  readings.write_faults = replica_.environment.guest_faults();
  return readings;
}

Time Primary::next_tick() const {
  bool slowed = checkpointer_ && checkpointer_->outruns_joiner() &&
                replica_.clocks.now > batcher_.last_packet_at() + tuning::kClientsQuietAfter;
  return slowed ? batcher_.issued_at() + tuning::kSlowedTick : batcher_.next_tick();
}

bool Primary::wants_packets() {
  bool wants =
      (takes_input() && !batcher_.full()) || switchover_phase_ == SwitchoverPhase::kDemoted;
  if (!wants) {
    replica_.gateway_probe.excuse();
    replica_.shared_mac.excuse();
  }
  return wants;
}

// Whenever input waits because of the backup, the fault may be this machine's.
bool Primary::awaits_probes() const {
  if (triage_.seeks_evidence()) return true;
  // While it is out of touch, another may announce the address: see Canvass.
  if (!session_.record().backup || !peer_) return session_.is_out_of_touch(Duration{});
  const bool has_gateway = replica_.gateway_probe.gateway() != nullptr;
  return peer_->is_overdue() || peer_->lease_until() < replica_.clocks.now ||
         (has_gateway && batcher_.backup_lag() > tuning::kCongestedAt) ||
         (controller_.pushes_back() && has_gateway && triage_.checks_card());
}

void Primary::on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                        Duration waited) {
  if (switchover_phase_ == SwitchoverPhase::kDemoted) [[unlikely]] {
    return peer_->send(0, Relay{next_hop, packet.bytes});
  }
  rto_recovery_.on_segment(packet.segment, replica_.clocks.now, waited);
  delivery_probe_.on_any_packet();
  if (delivery_probe_.listens()) [[unlikely]] {
    const wire::Segment& segment = packet.segment;
    delivery_probe_.on_segment(segment);
    if (comparator_.is_reply(guest_.rewriter().inbound(segment).incarnation, segment))
      delivery_probe_.on_reply();
  }
  batcher_.add(next_hop, packet, waited, controller_.has_backlog());
}

void Primary::issue_batch(uint8_t flags) {
  if (controller_.has_backlog()) flags |= wire::Batch::kBacklog;
  if (!has_cut()) file_answer_ = {};
  file_answer_.has_backup = (flags & wire::Batch::kCut) != 0 || has_cut();
  has_new_answer_ = false;
  auto [header, bytes, waited] = batcher_.issue(flags, file_answer_);
  if (batcher_.mirroring()) stream_->send_input(bytes, waited);
  if ((flags & wire::Batch::kCut) != 0) checkpointer_->cut(header, paused());
}

void Primary::start_checkpointer(Checkpointer::Start start) {
  checkpointer_.emplace(replica_.environment, guest_, replica_.clocks, replica_.settings, batcher_,
                        *peer_, controller_, counts_, start);
  stream_.emplace(*peer_, replica_.clocks, checkpointer_->last_cut(),
                  random_number(replica_.environment));
}

bool Primary::wants_cut() const {
  if (checkpointer_->last_cut() == 0 && !controller_.lets_joiner_cut()) return false;
  return checkpointer_->wants_cut() && guest_.last_fed() >= first_batch_ &&
         !runaway_guard_.delays_cut();
}

void Primary::cut() {
  if (may_switch_over()) {
    switchover_phase_ = SwitchoverPhase::kPaused;
    replica_.switchover.pause(replica_.clocks.now);
  }
  runaway_guard_.guard(guest_.last_fed() + 1);
  issue_batch(wire::Batch::kCut);
}

void Primary::on_guest_output(const Output& output) {
  // A promoted guest first finishes the old primary's batches. It will send all of that again,
  // unless it has forgotten the connection.
  bool before_our_time = guest_.consumed() + 1 < first_batch_;
  // What a guest sends again isn't held, so without a lease it is lost and must be asked for anew.
  bool is_resent = guest_.consumed() + 1 == resend_batch_ && !replica_.outflow.discards();
  if (is_resent && !replica_.egress.has_lease() && !owed_batch_) owed_batch_ = wire::Batch::kResend;
  replica_.recent_resets.note(output.report, replica_.clocks.now);
  if (before_our_time && output.report.kind != lockstep::Report::Kind::kClosed) return;
  Time timed_from = replica_.outflow.discards() ? Time{} : replica_.clocks.now;
  comparator_.take(lockstep::kPrimary, output.report, output.payload, timed_from);
  if (!replica_.outflow.discards()) return;
  if (!output.payload.empty()) hold_timer_.on_response(guest_.consumed() + 1, replica_.clocks);
  if (delivery_probe_.listens()) delivery_probe_.on_output(output.report, output.payload);
  if (guest_.consumed() + 1 == resend_batch_ && !output.payload.empty())
    delivery_probe_.on_bytes_resent();
  stream_->add(output);
  batcher_.primary_made(output.payload.size());
  if (!batcher_.mirroring()) checkpointer_->need();
}

void Primary::on_guest_consumed(const wire::Consumed& consumed) {
  has_listened_ |= consumed.not_listening == 0;
  guest_consumed_at_ = replica_.clocks.awake;
  if (consumed.batch == first_batch_) replica_.switchover.finish(replica_.clocks.now);
  if (consumed.batch >= resend_batch_ && !owed_batch_) repeat_resets();
  runaway_guard_.primary_consumed(consumed);
  batcher_.primary_consumed(consumed.batch, replica_.settings.guest_timeout / 2);
  comparator_.consumed(lockstep::kPrimary, consumed.batch);
  if (checkpointer_) checkpointer_->on_guest_consumed(consumed);
  if (replica_.outflow.discards()) stream_->end_batch(consumed.batch);
}

void Primary::on_guest_parked() {
  std::optional<Cut> cut = checkpointer_ ? checkpointer_->capture() : std::nullopt;
  if (!cut) return guest_.resume();
  bool first = checkpointer_->last_cut() == 1;
  if (first) {
    stop_releasing();
    controller_.on_paired();
  }
  stream_->send_cut(guest_.rewriter().take_changes(), *cut);
}

void Primary::on_guest_question(const wire::FileQuestion& question) {
  if (has_cut() && !paused()) peer_->send(0, question);
}

void Primary::on_guest_lost(const std::string& how) {
  if (!session_.record().backup && !session_.swapping()) {
    return replica_.environment.fail(
        fmt::format("The guest {}, and no backup has its state.", how));
  }
  if (peer_) peer_->send(0, GuestLost{});
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica steps down.", how));
}

bool Primary::on_message(const Message& message) {
  if (!peer_ || peer_->lost()) return false;
  if (message.epoch != peer_->epoch()) {
    if (const auto* promoted = std::get_if<Promoted>(&message.body)) return on_promoted(*promoted);
    // The old primary's heartbeats and pings go on until it hears of the switchover.
    return message.epoch + 1 == peer_->epoch() &&
           (std::holds_alternative<Heartbeat>(message.body) ||
            std::holds_alternative<Ping>(message.body));
  }
  if (const auto* hello = std::get_if<Hello>(&message.body)) {
    if (!peer_->on_hello(*hello, replica_.self)) return false;
    replica_.meet_partner(hello->terms);
    dial_back_.emplace(hello->member);
    replica_.environment.log(fmt::format("Resyncing {}.", hello->member.name));
    start_checkpointer(Checkpointer::Start::kCopying);
    stream_->send_offsets(guest_.rewriter().take_everything());
    comparator_.begin_copy();
    return true;
  }
  if (std::holds_alternative<GuestLost>(message.body)) {  // it can overtake the Hello
    peer_->lose_guest();
    return true;
  }
  if (!checkpointer_) return false;
  if (const auto* ack = std::get_if<HeartbeatAck>(&message.body)) {
    on_ack(*ack);
    // A checkpoint counts as confirmed from when its install begins.
    const uint64_t installing = ack->installs != 0 ? 1 : 0;
    joiner_has_installed_ |= message.checkpoint > installing;
    return true;
  }
  if (const auto* answer = std::get_if<wire::FileAnswer>(&message.body)) {
    file_answer_ = *answer;
    has_new_answer_ = true;
    return true;
  }
  if (std::holds_alternative<Withdraw>(message.body)) {
    peer_->withdraw();
    replica_.egress.silence();
    return true;
  }
  if (std::holds_alternative<Confirm>(message.body)) {
    if (!checkpointer_->on_confirm(message.checkpoint)) return false;
    hold_timer_.on_released_through(checkpointer_->last_cuts_batch(), replica_.clocks.now);
    note_released();
    return true;
  }

  // The rest counts only if it follows from the latest confirmed checkpoint.
  if (message.checkpoint != checkpointer_->last_confirmed() || message.checkpoint == 0)
    return false;
  if (const auto* progress = std::get_if<Progress>(&message.body)) return on_progress(*progress);
  if (const auto* detour = std::get_if<Detour>(&message.body)) return on_detour(*detour);
  const auto* found = std::get_if<Divergences>(&message.body);
  if (found != nullptr) note_miscompares(*found);
  return found != nullptr;
}

// What the backup released by the way that it has just given up may be lost. The guests' timers
// would repeat only a little of that at a time, and a client ignores keepalives from beyond a gap,
// which would cast doubt on the new way.
void Primary::on_ack(const HeartbeatAck& ack) {
  const bool changes_way = ack.detours != peer_->last_ack().detours;
  peer_->on_ack(ack);
  triage_.on_partner(ack.vitals);
  replica_.gateway_probe.on_backups_word(ack.vitals.reaches_gateway != 0);
  if (ack.vitals.hears_only_partner != 0) replica_.gateway_probe.shun_neighbour();
  replica_.echo_probe.on_news(ack.echo, true);
  replica_.cross_check.on_partner(ack.echo.mac);
  if (ack.spare == Warmth::kWarm) replica_.other_spare_fed_at = replica_.clocks.now;
  way_changes_.note_cause(forces_detour(ack.obstacle));
  if (changes_way && replica_.outflow.discards() && switchover_phase_ == SwitchoverPhase::kNone &&
      way_changes_.calls_for_resend(ack.detours != 0, replica_.clocks.awake)) {
    owed_batch_ = owed_batch_.value_or(0) | wire::Batch::kResend;
  }
}

bool Primary::on_progress(const Progress& progress) {
  Duration lag = batcher_.backup_lag();
  if (!batcher_.backup_consumed(progress.consumed)) return false;
  backup_lag_.add(lag);
  // What has miscompared is no older than the oldest output that had yet to be compared.
  const Duration waited = std::max(lag, hold_timer_.longest_wait(replica_.clocks.awake));
  hold_timer_.on_released_through(progress.compared_batch, replica_.clocks.now);
  runaway_guard_.backup_consumed(progress.consumed);
  is_suspected_ = progress.suspects_primary != 0;
  backups_held_bytes_ = progress.held_bytes;
  miscompares_ += progress.new_miscompares;
  if (progress.needs_checkpoint != 0) checkpointer_->need(waited);
  if (batcher_.backup_lag() < lag || batcher_.backup_lag() == Duration{}) note_released();
  return true;
}

bool Primary::on_detour(const Detour& detour) {
  auto packet = wire::parse_packet(detour.packet);
  if (!packet) return false;
  peer_->on_detoured_frame();
  wire::Segment& segment = packet->segment;
  segment.may_fragment = detour.way.may_fragment != 0;
  detour.way.repeat != 0 ? replica_.egress.repeat(detour.way.next_hop, segment)
                         : replica_.egress.release(detour.way.next_hop, segment);
  return true;
}

void Primary::on_image(ImageEvent event, uint64_t /*checkpoint*/) {
  if (!checkpointer_) return;
  if (event == ImageEvent::kJoinerIsWarm)
    replica_.environment.log("The joiner is warm, and needs only what has changed.");
  bool knew = checkpointer_->outruns_joiner();
  checkpointer_->on_image(event);
  if (!knew && checkpointer_->outruns_joiner()) {
    note_ = fmt::format("The resync is slow for now, but goes on: {}.",
                        replica::describe(Cause::kImage));
    replica_.environment.log(note_);
  }
}

void Primary::on_testimony(const Testimony& testimony) {
  if (dial_back_) dial_back_->on_testimony(testimony);
}

bool Primary::request_checkpoint() {
  if (checkpointer_) checkpointer_->request();
  return checkpointer_.has_value();
}

// The record: the lease, a backup's joining, and going alone.

Time Primary::arbiter_allows_until() const {
  const Settings& settings = replica_.settings;
  if (founding_ || session_.trust() == ArbiterSession::Trust::kForeign) return Time::min();
  Time by_arbiter = session_.vouched_at() + kArbiterLeaseLasts;
  if (!session_.record().backup) return settings.pause_when_alone ? Time::min() : by_arbiter;
  return settings.pause_without_arbiter ? by_arbiter : Time::max();
}

Time Primary::lease_until() const {
  if (session_.swapping() || switchover_phase_ == SwitchoverPhase::kDemoted) return Time::min();
  if (!session_.record().backup) return arbiter_allows_until();
  return std::min(peer_ ? peer_->lease_until() : Time::min(), arbiter_allows_until());
}

Time Primary::grant_until() const {
  if (backups_tenure_ == Tenure::kEnding || is_releasing_) return Time::min();
  return std::min(arbiter_allows_until(), replica_.clocks.now + controller_.longest_lease());
}

void Primary::keep_session() {
  if (session_.swapping()) return;
  const Record& record = session_.record();
  if (record.epoch == 0) return claim_first_epoch();
  if (record.primary != replica_.self) return step_down();
  // A new Primary holds none of the output that this one does.
  if (record.epoch != first_epoch_ && record.reason == kRevivedReason) {
    replica_.switchover.fail(record.reason);
    replica_.primary_heard_at = replica_.clocks.now;
    return become(RoleName::kPrimary,
                  fmt::format("Starting over in epoch {}: {}.", record.epoch, record.reason));
  }
  if (std::exchange(founding_, false)) {
    replica_.environment.started_empty();
    replica_.environment.log("The service has started.");
  }
  if (peer_ && peer_->epoch() != record.epoch) {
    note_ = fmt::format("Alone in epoch {}: {}.", record.epoch, record.reason);
    drop_peer();
  }
  if (record.backup) {
    keep_backup();
  } else if (peer_) {
    keep_joiner();
  }
}

// Only once the guest is up, so a server that can't start doesn't use up the operator's word.
void Primary::claim_first_epoch() {
  if (session_.trust() != ArbiterSession::Trust::kSound) {
    return become(RoleName::kSpare, "The record changed before the service had started.");
  }
  if (!started()) return;
  session_.swap(session_.with_only(replica_.self, "the service started"));
}

void Primary::keep_joiner() {
  std::optional<std::string> fault = peer_fault();
  backups_tenure_ = fault ? Tenure::kEnding : Tenure::kWelcome;
  if (fault) {
    if (peer_->may_release() && replica_.outflow.discards()) return;
    note_ = fmt::format("A backup could not join: {}.", *fault);
    session_.never_mind();
    return drop_peer();
  }
  if (!checkpointer_) return;
  bool has_state = checkpointer_->last_confirmed() > 0 && joiner_has_installed_;
  // One that is about to be given up for its silence would only cost an epoch.
  if (!has_state || peer_->is_overdue() || !session_.arbiter_answers()) return;
  Record next = session_.record();
  next.backup = peer_->member();
  replica_.environment.log(
      fmt::format("{} has caught up, and enters the record.", next.backup->name));
  session_.swap(std::move(next));
}

void Primary::keep_backup() {
  std::optional<std::string> fault = peer_fault();
  // One that is leaving counts too, since it can be dropped only by way of a sound record.
  if (peer_ && peer_->is_heard()) repair_rollback();
  if (!fault) peer_->is_overdue() ? session_.prepare_to_swap() : session_.never_mind();
  // A sick primary still asks, to learn soon that it has been replaced.
  const bool may_part = fault && session_.arbiter_answers();
  if (!may_part) triage_.never_mind();
  const bool drops = may_part && triage_.may_put_out();
  backups_tenure_ = drops ? Tenure::kEnding : Tenure::kWelcome;
  // One machine releases at a time.
  if (!drops || (peer_ && peer_->may_release())) return;
  session_.swap(session_.with_only(replica_.self, *fault));
}

void Primary::repair_rollback() {
  session_.on_restoration_needed(peer_->last_ack().restoration_needed);
  // A backup that awaits the repair has won no later epoch, and wins none before it has seen that.
  if (session_.trust() == ArbiterSession::Trust::kRolledBack && session_.partner_awaits())
    session_.restore();
}

void Primary::drop_peer() {
  // A pair that parts because of its load needs all the relief that it can get.
  if (controller_.backup_must_go()) replica_.other_spare_fed_at = Time::min();
  controller_.on_backup_gone();
  delivery_probe_.on_backup_gone();
  replica_.path_probe.on_backup_gone();
  triage_.on_partner_gone();
  replica_.echo_probe.on_partner_gone();
  replica_.cross_check.on_partner_gone();
  replica_.environment.log(note_);
  replica_.environment.hang_up();
  if (checkpointer_) checkpointer_->abandon();
  switchover_phase_ = SwitchoverPhase::kNone;
  replica_.switchover.fail(session_.record().reason);
  resume_releasing();
  backups_tenure_ = Tenure::kWelcome;
  joiner_has_installed_ = false;
  dial_back_.reset();
  stream_.reset();
  checkpointer_.reset();
  peer_.reset();
}

// The revival may be written and its answer lost, so the old pair must not serve again meanwhile.
bool Primary::prepare_to_revive() {
  if (founding_) return false;
  if (peer_) peer_->lose("an operator gave it up");
  replica_.egress.silence();
  return true;
}

std::optional<std::string> Primary::peer_fault() const {
  if (!peer_) return "the backup was gone";
  if (auto fault = peer_->fault(backups_parting_.is_safe())) return fault;
  if (checkpointer_ && checkpointer_->resync_is_stuck()) return kResyncStoodStill;
  if (paused() && checkpointer_->still_for() > replica_.settings.hold_limit) {
    return "a switchover took too long";
  }
  // One that is leaving may have stopped taking checkpoints, which is no fault of the link's.
  if (auto cause = controller_.backup_must_go())
    return peer_->fault(/*may_leave=*/true).value_or(replica::describe(*cause));
  return std::nullopt;
}

std::optional<Triage::Symptoms> Primary::symptoms() const {
  if (!session_.record().backup || !checkpointer_) return std::nullopt;
  return Triage::Symptoms{.guest_stuck_for = batcher_.guest_stuck_for(),
                          .twin_ahead_for = batcher_.mirroring()
                                                ? std::optional(batcher_.backup_ahead_for())
                                                : std::nullopt,
                          .parking_for = checkpointer_->parking_for(),
                          .guest_crawls = controller_.primary_must_step_down(),
                          .copier_is_starved = controller_.copier_is_starved(),
                          .has_runaway = runaway_guard_.suspects_primary() || is_suspected_,
                          .clients_wait = controller_.pauses_may_matter(),
                          .is_congested = controller_.congested(),
                          .waits_for_network = controller_.waits_for_network(),
                          .backup_reaches_clients = peer_->last_ack().reaches_clients != 0,
                          .is_blocked = replica_.echo_probe.primary_is_blocked(),
                          .loses_pings = replica_.echo_probe.primary_loses_pings(),
                          .lacks_an_echo = replica_.echo_probe.primary_passes_only_some(),
                          .pings_unanswered_since = replica_.echo_probe.primary_unanswered_since(),
                          .backup_must_go = controller_.backup_must_go()};
}

bool Primary::accepts_link() const {
  return replica_.settings.mode != Mode::kSolo && !peer_ && !founding_ && !session_.swapping() &&
         !session_.record().backup && session_.trust() == ArbiterSession::Trust::kSound &&
         started() && controller_.admits_backup();
}

void Primary::on_link_up() {
  peer_.emplace(replica_.environment, replica_.clocks, replica_.settings, session_.record().epoch,
                std::nullopt);
  peer_->send(0, Welcome{session_.record(), session_.version(), replica_.secret,
                         replica_.environment.guest_fingerprint(), replica_.settings.mode,
                         replica_.history, terms_of(replica_.settings)});
}

void Primary::on_link_down(const std::string& reason) {
  if (peer_) peer_->lose(reason);
}

// A switchover, at either end of it: see switchover.h.

void Primary::inherit(const InheritedLink& link) {
  peer_.emplace(replica_.environment, replica_.clocks, replica_.settings, session_.record().epoch,
                session_.record().backup.value_or(Member{}));
  peer_->send(0, Promoted{session_.version()});
  peer_->on_demoted(link.demoted, link.demoted_at);
  if (link.lost) on_link_down(kLostInSwitchover);
  start_checkpointer(Checkpointer::Start::kEqual);
  runaway_guard_.backup_consumed(
      {.runaway_threads = link.cut.runaway_threads, .deadlocks = link.cut.deadlocks});
  replica_.outflow.discard();
  is_releasing_ = false;
  comparator_.commit(lockstep::Comparator::Mode::kAlone);
  comparator_.count_all_as_inherited();
  owed_batch_ = wire::Batch::kSwitchedOver;  // nothing was lost, so nothing is sent again
}

// Either replica may have been asked.
bool Primary::wants_switchover() const {
  return replica_.switchover.asked() || (peer_ && peer_->last_ack().asks_for_switchover != 0);
}

bool Primary::may_switch_over() const {
  if (!wants_switchover() || !is_in_step()) return false;
  if (owed_batch_) return false;  // no batch may follow the last cut
  // A primary that distrusts the arbiter would ignore the new record, and grant no lease under it.
  if (session_.trust() != ArbiterSession::Trust::kSound) return false;
  const HeartbeatAck& ack = peer_->last_ack();
  if (ack.detours != 0 || delivery_probe_.wants_detour() || delivery_probe_.doubts_backup())
    return false;
  if (replica_.echo_probe.backup_is_deaf()) return false;
  return ack.ready_for_switchover != 0 && ack.obstacle == Obstacle::kNone &&
         (ack.reaches_clients != 0 || !replica_.gateway_probe.answers());
}

void Primary::demote_if_still() {
  if (!checkpointer_->stands_still()) return;
  rto_recovery_.end();
  note_released();
  demoted_ = {replica_.clocks.now.time_since_epoch().count(),
              peer_->round_trip().timeout(replica_.settings).count()};
  peer_->send(checkpointer_->last_cut(), demoted_);
  switchover_phase_ = SwitchoverPhase::kDemoted;
  replica_.egress.silence();
}

// The arbiter would say the same, a round trip later. A backup's place gives no authority, so the
// new primary's word for it is enough.
bool Primary::on_promoted(const Promoted& promoted) {
  if (switchover_phase_ != SwitchoverPhase::kDemoted) return false;
  if (session_.record().epoch == peer_->epoch()) session_.on_exchanged(promoted.version);
  keep_session();
  return true;
}

void Primary::step_down() {
  const Record& record = session_.record();
  if (switchover_phase_ != SwitchoverPhase::kDemoted || record.backup != replica_.self) {
    return become(RoleName::kSpare, fmt::format("{} is the primary in epoch {}: {}.",
                                                record.primary.name, record.epoch, record.reason));
  }
  replica_.inherited_link.emplace(
      InheritedLink{peer_->lost().has_value(), demoted_, Time(Duration(demoted_.sent_ns))});
  become(RoleName::kBackup,
         fmt::format("Switched over to {} in epoch {}.", record.primary.name, record.epoch));
}

// What the primary says of itself.

void Primary::note_miscompares(const Divergences& found) {
  Miscompares& latest = replica_.miscompares;
  int64_t now_ms = unix_ms(replica_.environment);
  for (const lockstep::Divergence& each : found.divergences) {
    wire::Sequence first_byte =
        guest_.rewriter().initial_sequence(each.incarnation, each.tuple) + 1;
    latest.push_back({now_ms, session_.record().epoch, each.tuple,
                      each.agreed_until.distance_from(first_byte), each.cause});
    if (latest.size() > kMaxMiscompares) latest.pop_front();
  }
}

Obstacle Primary::own_obstacle() const {
  if (delivery_probe_.backup_is_unheard() || replica_.path_probe.has_found_a_break())
    return Obstacle::kBackupUnheard;
  if (dial_back_ && !dial_back_->has_answered()) {
    return dial_back_->is_overdue(replica_.clocks.now) ? Obstacle::kBackupUndialable
                                                       : Obstacle::kBackupUntested;
  }
  if (replica_.echo_probe.backup_is_deaf()) return Obstacle::kBackupCutOff;
  if (replica_.echo_probe.backup_is_mute()) return Obstacle::kBackupUnheard;
  // Too little for an alarm. But a takeover may well fail, and clients depend on the primary's
  // path.
  if (delivery_probe_.backup_has_failed_a_client()) return Obstacle::kBackupUntested;
  if (session_.is_out_of_touch(replica_.settings.touch_interval))
    return Obstacle::kPrimaryWithoutArbiter;
  return controller_.backup_is_on_trial() ? Obstacle::kBackupOnTrial : Obstacle::kNone;
}

Obstacle Primary::obstacle() const {
  if (!peer_) return Obstacle::kNone;
  Obstacle backups = peer_->last_ack().obstacle;
  Obstacle found = backups != Obstacle::kNone ? backups : own_obstacle();
  return found != Obstacle::kNone && is_in_step() ? found : Obstacle::kNone;
}

bool Primary::is_in_step() const {
  return serving() && session_.record().backup && !session_.swapping() && !peer_fault() &&
         health() == Health::kHealthy;
}

// Without a backup by design, it has nobody to wait for.
bool Primary::may_end() const {
  return replica_.settings.mode == Mode::kSolo ||
         (session_.record().epoch == 0 && !session_.swapping());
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
  if (!status.serving) {
    status.note = has_listened_ ? "Waiting for a lease." : "Waiting for the server to listen.";
  } else if (batcher_.guest_stuck_for() > kNotServingOnceStuckFor) {
    status.serving = status.is_protected = false;
    status.note =
        "The guest takes no input. If it has been stopped or frozen, let it run again. Don't end "
        "it: it may have the only state.";
  } else if (!session_.record().backup &&
             replica_.gateway_probe.reach() == GatewayProbe::Reach::kCutOff) {
    status.serving = false;
    status.note =
        "Neither the gateway nor any client can be heard. Check service.interface, or start a "
        "machine that can reach them, which will take over. This one has the only state.";
  }
  status.hearing = hearing();
  status.congested = controller_.congested();
  if (status.note.empty() && (status.congested || controller_.cause() != Cause::kNone)) {
    status.note =
        fmt::format("Clients are being kept waiting: {}.",
                    replica::describe(status.congested ? Cause::kNetwork : controller_.cause()));
  }
  status.checkpoints = counts_.committed;
  status.forced_checkpoints = counts_.forced;
  status.checkpoints_paused = counts_.paused;
  status.checkpoints_waited = counts_.waited;
  status.miscompares = miscompares_;
  const lockstep::Comparator::Measures& measures = comparator_.measures();
  status.output_held = measures.held;
  status.output_held.add(hold_timer_.held());
  if (peer_) status.longest_silence = peer_->longest_silence();
  status.backup_lag = backup_lag_;
  if (takeover_) status.takeover = takeover_->result(measures.inherited, measures.inherited_heard);
  status.connections = comparator_.connections();
  status.held_bytes = held_bytes();
}

}  // namespace abreast::replica
