#include "protocol/roles/primary.h"

#include <fmt/core.h>

#include "base/check.h"
#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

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
      has_listened_(!founding_ && session_.record().reason != kRestartedReason),
      knows_table_(replica.hands_on_table) {
  replica.outflow.direct_to(replica.egress);
  update_clearance();
  // The table may show what the last primary never let leave.
  if (!replica.inherited_link) replica.outflow.gate().cover(first_batch_);
  replica.health.path_probe.on_backup_gone();
  replica.inherited_link ? inherit(*replica.inherited_link) : replica.environment.hang_up();
  for (const wire::Order& limit : replica.settings.least_limits) batcher_.add(limit);
  guest_.set_follows(false);
  if (session_.record().reason == kRevivedReason) {
    // Another replica may have used this epoch's incarnations, and so their sequence numbers.
    replica.environment.random_bytes(replica.secret);
    replica.environment.seed_guest();
    owed_batch_ = wire::Batch::kRevived;
    deploy_.keep_only_ends_of_connections();
  }
  if (std::exchange(replica.took_over_from_stuck_guest, false))
    runaway_guard_.expect_long_request();
  replica.crash_trial.take_up_inherited(guest_.last_fed());
  if (guest_.parked()) guest_.resume();
  if (!founding_) {
    takeover_.emplace(session_.record().epoch, replica.primary_heard_at,
                      replica.egress.resets_sent());
  }
}

void Primary::enter(PartnerStage stage) {
  ABREAST_CHECK(may_follow(stage, stage_));
  stage_ = stage;
}

// In each round, once the record has been acted on.
void Primary::check_stage() const {
  using enum PartnerStage;
  ABREAST_CHECK(peer_.has_value() == (stage_ >= kGreeting));
  ABREAST_CHECK(checkpointer_.has_value() == (stage_ >= kCopying));
  ABREAST_CHECK(has_cut() == (checkpointer_ && checkpointer_->last_cut() > 0));
  // One machine releases at a time.
  ABREAST_CHECK(partner_releases() == replica_.outflow.discards());
  // Only a twin that could take over, or an operator, lets output leave without a commit.
  ABREAST_CHECK(durability_.holds_output() || stage_ >= kEnrolled || durability_.is_alone());
}

Time Primary::advance() {
  const Clocks& clocks = replica_.clocks;
  Egress& clients = replica_.egress;
  guest_.pump();
  // Without a lease a server that is starting stands still, and so can't show that it will fail.
  if (!has_listened_ && !clients.has_lease() && !replica_.settings.pause_when_alone &&
      last_cut_.batch == 0 && !peer_)
    way_back_ends_at_ = clocks.awake + kServerListensWithin;
  read_processor_time();
  bear_pauses();
  controller_.update(readings());
  examine();
  replica_.pacer.set_queueing(controller_.paced_queueing());
  if (checkpointer_) replica_.environment.throttle_resync(resync_throttle());
  run_on_if_suspected();
  const Time next_deploy_step = keep_deploy();
  if (successor()) return clocks.now;
  // No change of the pair is acted on until the old build is back, if that is still needed.
  if (deploy_.trial && (session_.record().epoch != deploy_.epoch || session_.has_gone_back()) &&
      (session_.record().names(replica_.self) || session_.record().stands_by(replica_.self))) {
    clients.silence();
    return std::min(next_deploy_step, clocks.now + replica_.settings.heartbeat);
  }
  keep_authority();
  if (successor()) return clocks.now;
  keep_disks();
  check_stage();
  announce();
  if (is_resending()) rto_recovery_.ask_no_sooner_than(clocks.now + replica_.settings.heartbeat);
  rto_recovery_.advance(clocks.now, output_flows());
  replica_.input_queue.part_at(rto_recovery_.began_at());
  const Time next_ping = probe_paths();

  Time next = peer_ ? send_heartbeat() : clocks.now + replica_.settings.heartbeat;
  next = std::min({next, next_ping, next_deploy_step});
  next = std::min(next, probe_gateway());
  const bool may_checkpoint = checkpointer_ && !triage_.primary_stands_aside() &&
                              !session_.is_silenced_by_swap() && !paused();
  next = std::min(next, keep_saving());
  if (may_checkpoint) next = std::min(next, keep_checkpoints());
  if (!deploy_.holds_guest()) issue_input(may_checkpoint);
  if (replica_.crash_trial.is_under_way()) try_next_suspect();
  if (checkpointer_) tell_of_convictions();
  if (stage_ == PartnerStage::kCopying || stage_ == PartnerStage::kCutting) copy_table_ahead();
  if (takes_input()) {
    took_input_at_ = clocks.now;
    next = std::min(next, next_tick());
  }
  if (stream_) next = std::min(next, stream_->advance());
  if (takeover_ && started() && clients.has_lease()) {
    takeover_->serving(clocks.now, clients.resets_sent());
  }
  if (stage_ == PartnerStage::kPaused) demote_if_still();
  return std::min(next, release());
}

// As far as this replica can tell, clients are being answered, by one machine or the other.
bool Primary::output_flows() const {
  bool is_released = !partner_releases() || !comparator_.has_output() ||
                     replica_.clocks.now < released_at_ + tuning::kGuestIsSilentAfter;
  return is_released && replica_.egress.has_lease() &&
         batcher_.guest_stuck_for() < tuning::kGuestIsSilentAfter;
}

Time Primary::send_heartbeat() {
  if (is_releasing_ && partner_releases()) is_releasing_ = !replica_.environment.frames_have_left();
  if (peer_->has_detoured_frames() && replica_.environment.frames_have_left())
    peer_->on_detoured_frames_left();
  return peer_->beat(
      checkpointer_ ? checkpointer_->last_cut() : 0,
      {.stamp_ns = replica_.service_clock.stamp(replica_.clocks.now),
       .day_offset_ns = replica_.service_clock.day_offset_ns(),
       .health = health(),
       .enrolled = session_.record().backup == peer_->member(),
       .wants_switchover = paused() || wants_switchover(),
       .obstacle = own_obstacle(),
       .queueing_ns = controller_.paced_queueing().count(),
       .throttles_feed = controller_.throttles_feed(),
       .most_drift_mib = static_cast<uint16_t>(controller_.most_drift_bytes() >> 20),
       .guest_is_at_work = controller_.guest_off_work_for() < tuning::kAveragingTime,
       .sound_batch = runaway_guard_.sound_batch(),
       .gateway = replica_.health.gateway_probe.news(
           peer_->latest_queueing(), peer_->round_trip().queueing() >= tuning::kCongestedAt),
       .delivery = {.detoured_frames_left = peer_->detoured_frames_left(),
                    .detours = delivery_probe_.wants_detour() ||
                               replica_.health.path_probe.has_found_a_break(),
                    // A keepalive names the end of all that has been released.
                    .asks = delivery_probe_.asks() && !is_resending()},
       .vitals = triage_.vitals(),
       .echo = replica_.health.echo_probe.news()},
      grant_until());
}

Time Primary::keep_checkpoints() {
  if (may_switch_over()) checkpointer_->request(Overwrite::kAlways);
  if (runaway_guard_.take_end_of_long_job()) checkpointer_->bring_twin_into_step();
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
  // lease is in. But a service that is starting, or that must pair first, needs a first batch
  // before any lease.
  const bool is_first = guest_.last_fed() < first_batch_;
  const bool needs_no_lease = is_first && (founding_ || awaits_backup());
  // Such a service has no lease until a backup joins, and takes none until its server listens.
  const bool starts_before_lease = replica_.settings.pause_when_alone && !has_listened_ &&
                                   !has_lease && !founding_ && !peer_ && started() &&
                                   held_bytes() < tuning::kMaxHeldBytes;
  // The output of any batch after a joiner's first cut is the joiner's to release.
  const bool can_resend = has_lease && (!has_cut() || peer_->has_taken_lease());
  if (owed_batch_ && (can_resend || needs_no_lease)) {
    if ((*owed_batch_ & wire::Batch::kResend) != 0 && !founding_) {
      replica_.recent_resets.repeat_from(released_at_);
      for (const UnsavedPacket& each : replica_.crash_trial.reminders())
        replica_.input_queue.push(each.next_hop, each.bytes, replica_.clocks.now);
    }
    issue_batch(*owed_batch_ |
                (std::exchange(knows_table_, true) ? wire::Batch::kTableIsKnown : 0));
    resend_batch_ = guest_.last_fed();
    owed_batch_ = has_lease || founding_ ? std::nullopt : std::optional(wire::Batch::kResend);
  } else if (owed_batch_ == wire::Batch::kRevived) {
    return;  // A checkpoint of the state as it is would pass for the latest.
  } else if (may_cut && wants_cut() && save_step_ == SaveStep::kIdle) {
    cut();
  } else if (wants_cut_alone()) {
    cut_alone();
  } else if (!batcher_.empty() ||
             (takes_input() && (has_new_answer_ || replica_.clocks.now >= next_tick()))) {
    if (!batcher_.empty() && batcher_.timers_are_behind(controller_.longest_guest_lag()))
      issue_batch(0, Batcher::Brings::kNoPackets);
    issue_batch(0);
  } else if (starts_before_lease && batcher_.has_room() && replica_.clocks.now >= next_tick()) {
    issue_batch(0);
  }
}

// What a guest is about to send again would otherwise leave twice.
Time Primary::release() {
  if (partner_releases() || !replica_.egress.has_lease() || is_resending()) return Time::max();
  replica_.outflow.flush();
  comparator_.release(replica_.clocks.now);
  released_at_ = replica_.clocks.now;
  return comparator_.has_output() || replica_.outflow.gate().has_due()
             ? replica_.clocks.now + tuning::kRetrySendingAfter
             : Time::max();
}

// Clients wait for whatever is left of it at a joiner's first cut.
void Primary::copy_table_ahead() {
  if (replica_.clocks.now < next_table_copy_ ||
      (controller_.throttles_resync() && !clients_await_joiner()))
    return;
  next_table_copy_ = replica_.clocks.now + tuning::kTableCopyEvery;
  stream_->send_table(comparator_.copy_more(tuning::kSlotsInTableCopy));
}

// At a joiner's first cut. What has not left by now, the guests must send again.
void Primary::stop_releasing() {
  rto_recovery_.end();
  release();
  const bool holds_some = comparator_.has_output() || !replica_.outflow.gate().empty();
  if (holds_some && !owed_batch_) owed_batch_ = wire::Batch::kResend;
  replica_.outflow.discard();
  enter(PartnerStage::kReleasing);
  comparator_.release(replica_.clocks.now);
  stream_->send_table(comparator_.summaries());
  if (!owed_batch_) return;
  for (const auto& reset : replica_.recent_resets.perhaps_lost(released_at_)) stream_->add({reset});
}

// The guest has forgotten their connections, and so can't send them again itself.
void Primary::repeat_resets() {
  auto is_in_use = [&](const wire::Tuple& tuple) { return guest_.rewriter().has(tuple); };
  // Once a new server is saved, the old one can't come back to its clients. Their resets must be
  // in that save, though there may be no lease to send them with.
  if (has_listened_ || saves_alone() || has_cut())
    replica_.recent_resets.send_owed(replica_.clocks.now, is_in_use);
  if (is_resending()) return;
  for (const lockstep::Report& reset :
       replica_.recent_resets.take_repeats(replica_.clocks.now, is_in_use)) {
    replica_.outflow.gate().cover(guest_.consumed() + 1 + reset.batches_ahead);
    if (partner_releases()) {
      stream_->add({reset});
    } else {
      comparator_.repeat_reset(reset);
    }
  }
}

// Nobody knows how much of what the backup was given has left.
void Primary::resume_releasing() {
  if (!partner_releases()) return;
  replica_.outflow.direct_to(replica_.egress);
  is_releasing_ = true;
  hold_timer_.on_released_through(UINT64_MAX);
  suspicion_ = {};
  backups_held_bytes_ = 0;
  owed_batch_ = wire::Batch::kResend;
}

// The backup is getting on. That includes the last round trip's output, which it has yet to see, so
// resume_releasing() can't rely on the comparator alone.
void Primary::note_released() {
  ABREAST_CHECK(partner_releases());
  comparator_.release(replica_.clocks.now);
  Duration silence = replica_.clocks.now - released_at_;
  if (silence > replica_.settings.peer_timeout) replica_.recent_resets.note_outage(silence);
  released_at_ = replica_.clocks.now;
}

size_t Primary::held_bytes() const {
  return std::max(comparator_.held_bytes() + replica_.outflow.gate().held_bytes(),
                  backups_held_bytes_);
}

// A guest that is suspected needs its time to pass, to show that it has not hung.
bool Primary::is_pushed_back() const {
  return controller_.pushes_back() && !suspicion_.is_voiced();
}

// Without a lease the guest gets no batches, so its connections can't time out during an outage.
bool Primary::takes_input() const {
  const bool has_room =
      batcher_.has_room() || (suspicion_.is_voiced() && batcher_.guest_lag() == Duration{});
  return replica_.egress.has_lease() && !owed_batch_ && has_room &&
         held_bytes() < tuning::kMaxHeldBytes && !is_pushed_back() && !paused() &&
         !deploy_.holds_input();
}

Time Primary::next_tick() const {
  bool slowed = checkpointer_ && checkpointer_->outruns_joiner() &&
                replica_.clocks.now > batcher_.last_packet_at() + tuning::kClientsQuietAfter;
  return slowed ? batcher_.issued_at() + tuning::kSlowedTick : batcher_.next_tick();
}

bool Primary::wants_packets() {
  // Only once its backlog has run out can a missing answer show a hang.
  const bool drains =
      controller_.pushes_back() && controller_.guest_off_work_for() < controller_.hold_limit();
  bool wants = (takes_input() && !drains && batcher_.has_room() && !batcher_.full() &&
                !replica_.crash_trial.is_under_way()) ||
               is_demoted();
  if (!wants) {
    replica_.health.gateway_probe.excuse();
    replica_.health.shared_mac.excuse();
  }
  return wants;
}

void Primary::on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                        Duration waited) {
  if (is_demoted()) [[unlikely]] {
    return peer_->send(0, Relay{next_hop, packet.bytes});
  }
  if (packet.segment.dials() && replica_.crash_trial.offenders().bars(packet.segment.source))
    return;
  rto_recovery_.on_segment(packet.segment, replica_.clocks.now, waited);
  watch_packet(packet.segment);
  batcher_.add(next_hop, packet, waited, controller_.has_backlog());
}

void Primary::issue_batch(uint8_t flags, Batcher::Brings brings) {
  if (controller_.has_backlog()) flags |= wire::Batch::kBacklog;
  const bool is_cut = (flags & wire::Batch::kCut) != 0;
  const bool is_backups_cut = is_cut && save_step_ == SaveStep::kIdle;
  if (!has_cut()) file_answer_ = {};
  file_answer_.has_backup = is_backups_cut || has_cut();
  has_new_answer_ = false;
  wire::FileAnswer told = file_answer_;
  told.is_given |=
      !told.has_backup && replica_.settings.mode != Mode::kSolo && !durability_.is_alone();
  auto [header, bytes, waited] = batcher_.issue(flags, told, brings);
  answer_waits_.on_input(header.number, replica_.clocks.now - waited);
  if (batcher_.mirroring()) stream_->send_input(bytes, waited);
  if (stream_) stream_->prefetch(guest_.asked());
  comparator_.prefetch(guest_.asked());
  if (replica_.settings.stores) replica_.crash_trial.on_input(header.number, bytes);
  if (batcher_.mirroring()) input_log_.on_input(bytes);
  if (!is_cut) return;
  last_cut_ = {header.number, header.stamp_ns};
  last_cut_at_ = replica_.clocks.now;
  save_is_requested_ = false;
  if (is_backups_cut) checkpointer_->cut(header, paused());
  if (is_backups_cut && !has_cut()) enter(PartnerStage::kCutting);
  note_cut_for_deploy();
}

void Primary::start_checkpointer(Checkpointer::Start start) {
  told_convictions_ = 0;
  checkpointer_.emplace(replica_.environment, guest_, replica_.clocks, replica_.settings, batcher_,
                        *peer_, controller_, counts_, start);
  stream_.emplace(*peer_, replica_.clocks, checkpointer_->last_cut(),
                  random_number(replica_.environment));
}

bool Primary::wants_cut() const {
  if (!has_cut() && !lets_joiner_cut()) return false;
  // A cut ends the guest's turn, and the input that is left would wait for all of the next.
  if (has_cut() && controller_.takes_turns() && !controller_.pushes_back() &&
      !replica_.input_queue.empty())
    return false;
  return checkpointer_->wants_cut() && guest_.last_fed() >= first_batch_ &&
         !runaway_guard_.delays_cut();
}

void Primary::cut() {
  if (may_switch_over()) {
    enter(PartnerStage::kPaused);
    replica_.switchover.pause(replica_.clocks.now);
  }
  // A new build has no twin yet to be judged by.
  if (deploy_.stage != Deploy::Stage::kCopying) runaway_guard_.guard(guest_.last_fed() + 1);
  checkpointer_->allow_rest(twin_may_rest());
  // Or the timers of a server that is being held would write as much again, for no client's gain.
  const bool is_held = controller_.takes_turns() && is_pushed_back() && batcher_.empty();
  issue_batch(wire::Batch::kCut, is_held ? Batcher::Brings::kNoTime : Batcher::Brings::kAll);
}

// A switchover or a deploy keeps the guest at its cut, where a thread may be amid a request that
// its twin has answered. Only by running on can it show that it has not hung, so they cut again.
void Primary::run_on_if_suspected() {
  // A guest that is behind at every cut is taken over from, which changes the primary too.
  constexpr int kMostPausesCalledOff = 20;
  if (!suspicion_.is_voiced() || !checkpointer_) [[likely]]
    return;
  if (stage_ == PartnerStage::kPaused && checkpointer_->awaits_confirmation() &&
      pauses_called_off_ < kMostPausesCalledOff) {
    ++pauses_called_off_;
    enter(PartnerStage::kEnrolled);
    checkpointer_->go_on();
    replica_.switchover.ask(replica_.clocks.now);
  } else if (deploy_.stage == Deploy::Stage::kSettling && deploy_.is_captured &&
             checkpointer_->last_confirmed() < checkpointer_->last_cut()) {
    let_guest_go();  // which discards the new build
    prepare_deploy();
  }
}

// A backup that hears the clients must be told what was streamed. And a short timeout for the guest
// needs a twin to compare with, as does the input log.
bool Primary::twin_may_rest() const {
  const Settings& settings = replica_.settings;
  return !settings.shared_mac && settings.guest_timeout >= kDefaultGuestTimeout &&
         session_.record().backup && !deploy_.is_under_way() && !wants_switchover() &&
         !runaway_guard_.needs_twin() && !input_log_.is_on();
}

void Primary::on_guest_output(const Output& output) {
  // A promoted guest first finishes the old primary's batches. It will send all of that again,
  // unless it has forgotten the connection.
  bool before_our_time = guest_.consumed() + 1 < first_batch_;
  // What a guest sends again isn't held, so without a lease it is lost and must be asked for anew.
  bool is_resent = guest_.consumed() + 1 == resend_batch_ && !partner_releases();
  if (is_resent && !replica_.egress.has_lease() && !owed_batch_) owed_batch_ = wire::Batch::kResend;
  if (!has_listened_ && (output.report.is_datagram() ||
                         (output.report.has(wire::kSyn) && !output.report.has(wire::kAck))))
    has_dialled_ = true;
  replica_.recent_resets.note(output.report, replica_.clocks.now);
  if (replica_.crash_trial.is_under_way()) replica_.crash_trial.on_output(output.report);
  if (before_our_time && output.report.kind != lockstep::Report::Kind::kClosed) return;
  if (!output.payload.empty() &&
      std::exchange(answered_, output.report.tuple) != output.report.tuple) {
    ++answers_;
    runaway_guard_.on_answer();
  }
  replica_.outflow.gate().cover(guest_.consumed() + 1 + output.report.batches_ahead);
  if (!output.payload.empty()) answer_waits_.on_answer(replica_.clocks.now);
  const uint64_t fresh = comparator_.fresh_segments();
  // If the backup went, nobody would know which of its datagrams had left. So none is kept.
  if (!output.report.is_datagram() || !partner_releases())
    comparator_.take(lockstep::kPrimary, output.report, output.payload);
  if (input_log_.is_on()) {
    if (!output.payload.empty()) miscompare_rate_.on_answer();
    input_log_.on_output(guest_.consumed() + 1, output.report, output.payload,
                         comparator_.fresh_segments() != fresh);
  }
  if (!partner_releases()) return;
  if (!output.payload.empty()) hold_timer_.on_response(guest_.consumed() + 1, replica_.clocks);
  if (output.report.is_drawn != 0 && output.report.has(wire::kSyn))
    replica_.outflow.note_repeated_syn(output.report.tuple.client);
  if (delivery_probe_.listens()) delivery_probe_.on_output(output.report, output.payload);
  if (guest_.consumed() + 1 == resend_batch_ && !output.payload.empty() &&
      !output.report.is_datagram())
    delivery_probe_.on_bytes_resent();
  stream_->add(output);
  batcher_.primary_made(output.payload.size());
  if (!batcher_.mirroring()) checkpointer_->need();
}

void Primary::on_guest_consumed(const wire::Consumed& consumed) {
  has_listened_ |= consumed.not_listening == 0;
  durability_.on_guest_consumed(consumed);
  if (durability_.awaits_file()) update_clearance();  // ahead of this batch's Cut, if it is one
  server_has_ended_ = consumed.phase == wire::ServerPhase::kEnded;
  guest_consumed_at_ = replica_.clocks.awake;
  answer_waits_.on_consumed(consumed.batch, replica_.clocks.now);
  if (consumed.batch == first_batch_) replica_.switchover.finish(replica_.clocks.now);
  repeat_resets();
  watch_for_death(consumed);
  foresee_crash(consumed.handles_fault != 0);
  if (input_log_.is_on()) log_batch(consumed);
  suspicion_.on_guest_consumed(consumed);
  if (consumed.setbacks != 0) replica_.answer_guard.on_own_setback();
  runaway_guard_.primary_consumed(consumed, batcher_.guest_resumed_at());
  if (consumed.batch >= last_cut_.batch) runaway_guard_.set_twin_rests(twin_rests());
  batcher_.primary_consumed(consumed.batch, controller_.longest_guest_lag());
  comparator_.consumed(lockstep::kPrimary, consumed.batch);
  if (checkpointer_) checkpointer_->on_guest_consumed(consumed);
  if (partner_releases()) stream_->end_batch(consumed.batch);
}

void Primary::on_guest_parked() {
  if (save_alone()) return;
  // The record may have gone on since the last round, and the backup names the commit by the
  // link's.
  auto describe = [&] {
    store::Term term = session_.record().term();
    term.epoch = peer_->epoch();
    replica_.disk.describe(term, last_cut_, guest_, durability_.cleared());
  };
  std::optional<Cut> cut = checkpointer_ ? checkpointer_->capture(describe) : std::nullopt;
  if (!cut) return guest_.resume();
  cut->may_be_dying = last_cut_.may_be_dying;
  cut->is_in_doubt = runaway_guard_.sound_batch() < cut->batch;
  cut->digests = replica_.environment.guest_digests();
  cut->release = replica_.environment.guest_release().id;
  if (stage_ == PartnerStage::kCutting) {
    stop_releasing();
    controller_.on_paired(peer_->member().value().name);
    replica_.outflow.gate().cover(cut->batch);
    meet_partners_disk(/*is_in_step=*/false);
  }
  stream_->send_cut(guest_.rewriter().take_changes(), *cut);
}

void Primary::on_guest_question(const wire::FileQuestion& question) {
  if (has_cut() && !paused()) peer_->send(0, question);
}

bool Primary::on_message(const Message& message) {
  if (!peer_ || peer_->lost()) return false;
  if (message.epoch != peer_->epoch()) {
    if (const auto* promoted = std::get_if<Promoted>(&message.body))
      return on_promoted(*promoted, message.epoch);
    // The old primary's heartbeats and pings go on until it hears of the switchover.
    return message.epoch < peer_->epoch() && (std::holds_alternative<Heartbeat>(message.body) ||
                                              std::holds_alternative<Ping>(message.body));
  }
  if (const auto* hello = std::get_if<Hello>(&message.body)) {
    if (!peer_->on_hello(*hello, replica_.self)) return false;
    replica_.meet_partner(hello->terms);
    dial_back_.emplace(hello->member);
    replica_.environment.log(fmt::format("Resyncing {}.", hello->member.name));
    enter(PartnerStage::kCopying);
    start_checkpointer(Checkpointer::Start::kCopying);
    end_save();
    stream_->send_offsets(guest_.rewriter().take_everything());
    comparator_.begin_copy();
    return true;
  }
  if (std::holds_alternative<GuestLost>(message.body)) {  // it can overtake the Hello
    peer_->lose_guest();
    return true;
  }
  if (!checkpointer_) {
    const bool withdraws = std::holds_alternative<Withdraw>(message.body);  // and so can this
    if (withdraws) peer_->lose("it gave its join up");
    return withdraws;
  }
  if (const auto* ack = std::get_if<HeartbeatAck>(&message.body)) {
    on_ack(*ack);
    // A checkpoint counts as confirmed from when its install begins.
    const uint64_t installing = ack->installs != 0 ? 1 : 0;
    if (stage_ == PartnerStage::kReleasing && message.checkpoint > installing &&
        checkpointer_->last_confirmed() > 0)
      enter(PartnerStage::kInstalled);
    return true;
  }
  if (const auto* answer = std::get_if<wire::FileAnswer>(&message.body)) {
    file_answer_ = *answer;
    has_new_answer_ = true;
    return true;
  }
  if (const auto* answer = std::get_if<ReleaseAnswer>(&message.body)) {
    on_release_answer(*answer);
    return true;
  }
  if (const auto* saved = std::get_if<Saved>(&message.body)) {
    if (partner_releases()) durability_.on_partners(*saved);
    return true;
  }
  if (std::holds_alternative<Withdraw>(message.body)) {
    peer_->withdraw();
    suspicion_.on_withdrawal();
    replica_.egress.silence();
    return true;
  }
  if (std::holds_alternative<Confirm>(message.body)) {
    const std::optional<uint64_t> batch = checkpointer_->on_confirm(message.checkpoint);
    if (!batch) return false;
    durability_.on_twin_has(*batch);
    suspicion_.on_confirmed(*batch);
    hold_timer_.on_released_through(*batch);
    answer_waits_.on_checkpoint(*batch, replica_.clocks.now);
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
  hear_backups_health(ack);
  suspicion_.on_backups_word(ack.suspects_primary != 0);
  note_spare(ack);
  way_changes_.note_cause(forces_detour(ack.obstacle));
  if (changes_way && partner_releases() && !paused() &&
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
  hold_timer_.on_released_through(progress.compared_batch);
  answer_waits_.on_compared(progress.compared_batch, progress.new_miscompares, replica_.clocks.now);
  runaway_guard_.on_compared(progress.compared_batch, progress.needs_checkpoint != 0);
  runaway_guard_.backup_consumed(progress.consumed);
  // If this one is about to end too, this replica steps down before the cut.
  const bool has_ended = progress.consumed.phase == wire::ServerPhase::kEnded;
  if (!std::exchange(backups_server_has_ended_, has_ended) && has_ended && !server_has_ended_)
    request_checkpoint(Overwrite::kAlways);
  backups_held_bytes_ = progress.held_bytes;
  miscompares_ += progress.new_miscompares;
  checkpointer_->on_miscompares(progress.new_miscompares);
  miscompare_rate_.on_miscompares(progress.new_miscompares, replica_.clocks.now);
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
  if (event == ImageEvent::kCaptured) {
    replica_.disk.on_given();
    deploy_.is_captured = deploy_.holds_guest();
    if (deploy_.is_captured) return;
    if (save_step_ == SaveStep::kCapturing) return end_save();
  }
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

bool Primary::request_checkpoint(Overwrite overwrite) {
  if (checkpointer_) checkpointer_->request(overwrite);
  save_is_requested_ = replica_.settings.stores || (!has_cut() && makes_commits());
  return checkpointer_ || save_is_requested_;
}

void Primary::note_miscompares(const Divergences& found) {
  Miscompares& latest = replica_.miscompares;
  int64_t now_ms = unix_ms(replica_.environment);
  for (const lockstep::Divergence& each : found.divergences) {
    wire::Sequence first_byte =
        guest_.rewriter().initial_sequence(each.incarnation, each.tuple) + 1;
    if (each.cause == lockstep::Cause::kDatagram) first_byte = each.agreed_until;
    latest.push_back({now_ms, session_.record().epoch, each.tuple,
                      each.agreed_until.distance_from(first_byte), each.cause});
    if (latest.size() > kMaxMiscompares) latest.pop_front();
  }
}

}  // namespace abreast::replica
