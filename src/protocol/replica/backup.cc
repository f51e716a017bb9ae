#include "protocol/replica/backup.h"

#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {

// So that it knows at any moment of a switchover that the arbiter is answering.
constexpr Duration kTouchEveryBeforeSwitchover = 10ms;
// The new primary announces the address often for this long, in case some announcements are lost.
constexpr Duration kRelayFor = 1s;
constexpr Duration kDeferFor = 500ms;
// The primary's call to the arbiter may have hung just before that came back, for 300 ms.
constexpr Duration kDeferAfterOutageFor = 400ms;
constexpr Duration kQuietBeforeLeaving = 100ms;
constexpr size_t kMaxWaitingRepeats = 1024;

Backup::Backup(Replica& replica)
    : Role(replica),
      guest_(*replica.guest),
      epoch_(replica.session->record().epoch),
      primary_(replica.session->record().primary),
      comparator_(replica.inherited_link ? *replica.comparator
                                         : replica.comparator.emplace(
                                               replica.outflow, replica.settings.max_connections)),
      installer_(replica.environment, guest_, replica.inherited_link ? 1 : 0),
      heard_at_(replica.clocks.awake) {
  replica.egress.silence();
  replica.outflow.direct_to(*this);
  if (replica.settings.shared_mac) replay_log_.emplace(random_number(replica.environment));
  if (replica.inherited_link) {
    carry_on(*replica.inherited_link);
    return;
  }
  replica.environment.start_receiving_image(epoch_);
  send(Hello{replica.self, terms_of(replica.settings)});
}

Backup::~Backup() {
  replica_.outflow.discard();
  replica_.answer_guard.on_primary_gone();
}

void Backup::send(Body body) {
  if (agreeing() && !link_lost_) {
    send_message(replica_.environment, {epoch_, installer_.confirmed(), std::move(body)});
  }
}

bool Backup::on_message(const Message& message) {
  // If the arbiter told it of the switchover first, the other's news of it are still to come.
  bool old_news = message.epoch + 1 == epoch_ || std::holds_alternative<Promoted>(message.body);
  if (old_news) return switched_over_at_ != Time::min();
  if (message.epoch != epoch_) return false;
  if (!agreeing() || link_lost_) return true;
  if (std::holds_alternative<GuestLost>(message.body)) {
    replica_.egress.silence();
    link_lost_ = "the primary's guest died or was stopped";
    return true;
  }
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
    on_heartbeat(*heartbeat);
    return true;
  }
  if (const auto* ping = std::get_if<Ping>(&message.body)) {
    replica_.egress.ping(*ping);
    return true;
  }
  if (const auto* question = std::get_if<wire::FileQuestion>(&message.body)) {
    file_question_ = *question;
    return true;
  }
  if (!paused()) return on_stream(message);
  const auto* demoted = std::get_if<Demoted>(&message.body);
  if (demoted == nullptr || primary_is_demoted() || installer_.last_cut() != installer_.confirmed())
    return false;
  switchover_phase_ = SwitchoverPhase::kDemoted;
  demoted_ = *demoted;
  demoted_at_ = replica_.clocks.now;
  return true;
}

bool Backup::on_stream(const Message& message) {
  if (const auto* input = std::get_if<Input>(&message.body)) {
    auto decoded = input_decoder_.decode(input->bytes);
    auto batch = decoded ? guest_.feed(*decoded) : std::nullopt;
    if (!batch) return false;
    replica_.service_clock.follow(batch->stamp_ns, replica_.clocks.now);
    if (replay_log_) note_streamed(*decoded);
    releaser_.on_input(*decoded, std::clamp<Duration>(Duration(input->waited_ns), 0s, 1h));
    return true;
  }
  if (const auto* reports = std::get_if<Reports>(&message.body)) {
    // Output counts only against the guest that the checkpoint before it makes.
    return message.checkpoint == installer_.last_cut() && releaser_.on_primarys(*reports);
  }
  return installer_.expects(message.checkpoint) && on_checkpoint_part(message);
}

bool Backup::on_checkpoint_part(const Message& message) {
  if (const auto* part = std::get_if<Offsets>(&message.body)) return installer_.add(*part);
  if (const auto* part = std::get_if<Summaries>(&message.body)) {
    auto inherit = [&](const auto& summary) { return comparator_.inherit(summary); };
    return installer_.confirmed() == 0 && std::ranges::all_of(part->summaries, inherit);
  }
  const auto* cut = std::get_if<Cut>(&message.body);
  if (cut == nullptr) return false;
  // The first cut ends a joiner's long patience, and may overtake the first heartbeat.
  if (installer_.last_cut() == 0 && heartbeat_.sent_ns == 0)
    bears_silence_until_ = replica_.clocks.awake + replica_.settings.joiner_timeout();
  installer_.on_cut(*cut);
  releaser_.on_cut();
  if (cut->last != 0) {
    last_cut_ = *cut;
    switchover_phase_ = SwitchoverPhase::kPaused;
    replica_.switchover.pause(replica_.clocks.now);
  }
  // A quick join and a takeover can both come before the first heartbeat.
  replica_.service_clock.follow(cut->stamp_ns, replica_.clocks.now);
  install_if_whole();
  return true;
}

void Backup::on_heartbeat(const Heartbeat& heartbeat) {
  // A primary that hears nothing can neither serve nor go alone, however long it can still be
  // heard. So its heartbeats count only from when it last heard us, give or take a few.
  const Duration deaf_for =
      std::max(heartbeat.unheard_ms * 1ms - 2 * replica_.settings.heartbeat, Duration{});
  heard_at_ = std::max(heard_at_, replica_.clocks.awake - deaf_for);
  Duration timeout = std::clamp(Duration(heartbeat.timeout_ns), replica_.settings.peer_timeout,
                                replica_.settings.longest_timeout());
  bears_silence_until_ = std::max(bears_silence_until_, heard_at_ + timeout);
  heartbeat_ = heartbeat;
  replica_.pacer.set_queueing(Duration(heartbeat.queueing_ns));
  prepare_for_switchover();
  // In periodic mode the guest doesn't run, so this is all the sign of a new primary there is.
  if (replica_.settings.mode == Mode::kPeriodic) note_switchover_is_over();
  replica_.service_clock.follow(heartbeat.stamp_ns, replica_.clocks.now);
  replica_.egress.follow_clock(heartbeat.stamp_ns);
  replica_.service_clock.compare_time_of_day(replica_.environment, replica_.clocks,
                                             heartbeat.stamp_ns, heartbeat.day_offset_ns);
  replica_.gateway_probe.follow(heartbeat.gateway);
  replica_.triage.on_partner(heartbeat.vitals, deaf_for);
  replica_.echo_probe.on_news(heartbeat.echo, false);
  replica_.cross_check.on_partner(heartbeat.echo.mac);
  if (heartbeat.lease_ms == 0) {
    replica_.egress.silence();
  } else {
    Time acked_at = std::clamp(Time(Duration(heartbeat.ack_sent_ns)), Time{}, replica_.clocks.now);
    replica_.egress.set_lease(acked_at + heartbeat.lease_ms * 1ms);
  }
  choose_way();
  send_waiting_repeats();
  if (heartbeat.delivery.asks != 0 && installer_.confirmed() > 0) ask_clients();
  replica_.environment.throttle_feed(heartbeat.throttles_feed != 0);
  const Warmth spare = replica_.environment.fed_spare();
  if (spare == Warmth::kWarm) replica_.other_spare_fed_at = replica_.clocks.now;
  send(HeartbeatAck{.heartbeat_sent_ns = heartbeat.sent_ns,
                    .sent_ns = replica_.clocks.now.time_since_epoch().count(),
                    .timeout_ns = timeout.count(),
                    .guest_busy_ns = replica_.clocks.guest_busy.count(),
                    .release_wait_ns = comparator_.release_wait().count(),
                    .stale_bytes = replica_.environment.stale_image_bytes(),
                    .restoration_needed = replica_.session->restoration_needed(),
                    .awaited_restoration = replica_.session->awaited_restoration(),
                    .reaches_clients = replica_.gateway_probe.answers(),
                    .asks_for_switchover = replica_.switchover.asked(),
                    .ready_for_switchover = ready_for_switchover(),
                    .leaving = reason_to_leave(),
                    .obstacle = own_obstacle(),
                    .hearing = hearing(),
                    .detours = detours_ || detour_is_emptying(),
                    .spare = spare,
                    .installs = installer_.installing(),
                    .vitals = replica_.triage.vitals(),
                    .echo = replica_.echo_probe.news(replica_.egress.pings_sent())});
}

void Backup::on_shared_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                              Duration waited) {
  // What came before the first cut is in the image, and will never be streamed.
  if (!replay_log_ || installer_.last_cut() == 0) return;
  replay_log_->on_heard(next_hop, packet, replica_.clocks.now - waited);
  hearing_check_.on_heard(stream_length(packet.segment));
}

void Backup::note_streamed(Bytes batch) {
  wire::BatchReader(batch).for_each_packet([&](const wire::InPacket&, const wire::Packet& packet) {
    replay_log_->on_streamed(packet.segment, replica_.clocks.now);
    hearing_check_.on_streamed(stream_length(packet.segment));
  });
}

Hearing Backup::hearing() const {
  if (!replica_.shared_mac.is_heard()) return Hearing::kBackupDeaf;
  return hearing_check_.misses_some() ? Hearing::kPart : Hearing::kAll;
}

void Backup::choose_way() {
  const bool detours = forces_detour(own_obstacle()) || heartbeat_.delivery.detours != 0;
  if (std::exchange(detours_, detours)) detour_ended_at_ = replica_.clocks.now;
}

// The comparator holds no repeat of a dial's SYN. But after a pause of the primary's its guest's
// timers fire at once, ahead of the next lease, so under a stutter each would be lost.
void Backup::repeat(const wire::MacAddress& next_hop, const wire::Segment& segment) {
  if (replica_.egress.has_lease())
    return detours_ ? detour(next_hop, segment, true) : replica_.egress.repeat(next_hop, segment);
  if (heartbeat_.lease_ms == 0 || waiting_repeats_.size() == kMaxWaitingRepeats) return;
  waiting_repeats_.push_back({replica_.clocks.now, next_hop, segment,
                              Buffer(segment.payload.begin(), segment.payload.end())});
}

void Backup::send_waiting_repeats() {
  if (!replica_.egress.has_lease()) return;
  for (WaitingRepeat& each : std::exchange(waiting_repeats_, {})) {
    each.segment.payload = each.payload;
    if (replica_.clocks.now < each.made_at + tuning::kRepeatComesWithin)
      repeat(each.next_hop, each.segment);
  }
}

// Nothing new leaves from here meanwhile, or both machines would be sending. But a primary that can
// send nothing must not hold output for ever.
bool Backup::detour_is_emptying() const {
  return !detours_ && heartbeat_.delivery.detoured_frames_left != detoured_frames_ &&
         replica_.clocks.now < detour_ended_at_ + replica_.settings.longest_timeout();
}

void Backup::ask_clients() {
  if (replica_.clocks.now < asked_at_ + tuning::kAskClientsEvery) return;
  asked_at_ = replica_.clocks.now;
  comparator_.ask_some(tuning::kClientsAskedAtOnce);
}

void Backup::on_guest_output(const Output& output) {
  if (stance_ != Stance::kPromoted) return releaser_.on_own(output);
  // The guest will send all else again, as it does in Primary::on_guest_output().
  replica_.recent_resets.note(output.report, replica_.clocks.now);
  if (output.report.kind == lockstep::Report::Kind::kClosed)
    comparator_.take(lockstep::kPrimary, output.report, {});
}

void Backup::on_guest_consumed(const wire::Consumed& consumed) {
  note_switchover_is_over();
  consumed_ = consumed;
  releaser_.on_own_consumed(consumed.batch);
}

// Says when to call again at the latest.
Time Backup::report_progress() {
  if (installer_.confirmed() == 0 || replica_.settings.mode != Mode::kLockstep) return Time::max();
  Progress progress{
      .consumed = consumed_,
      .compared_batch = comparator_.compared_batch(),
      .held_bytes = releaser_.held_bytes(),
      .new_miscompares = static_cast<uint32_t>(comparator_.miscompares() - miscompares_reported_),
      .needs_checkpoint = comparator_.needs_checkpoint(),
      .suspects_primary = replica_.answer_guard.suspects_primary()};
  // The primary may be waiting for the last two at a cut: see RunawayGuard.
  bool urgent = progress.needs_checkpoint > reported_.needs_checkpoint ||
                consumed_.runaway_threads != reported_.consumed.runaway_threads ||
                (consumed_.runaway_threads != 0 && guest_.parked());
  if (std::ranges::equal(bytes_of(progress), bytes_of(reported_))) return Time::max();
  if (!urgent && replica_.clocks.now < reported_at_ + tuning::kProgressEvery)
    return reported_at_ + tuning::kProgressEvery;
  send(progress);
  if (!comparator_.divergences().empty())
    send(Divergences{std::exchange(comparator_.divergences(), {})});
  miscompares_reported_ = comparator_.miscompares();
  reported_ = progress;
  reported_.new_miscompares = 0;
  reported_at_ = replica_.clocks.now;
  return Time::max();
}

void Backup::detour(const wire::MacAddress& next_hop, const wire::Segment& segment, bool repeat) {
  if (!replica_.egress.has_lease()) return;
  ++detoured_frames_;
  detoured_.clear();
  wire::append_packet(detoured_, segment);
  send(Detour{{next_hop, repeat, segment.may_fragment}, detoured_});
}

void Backup::on_guest_parked() {
  if (agreeing() && !link_lost_) replica_.environment.review_image();
  install_if_whole();
}

void Backup::on_image(ImageEvent event, uint64_t checkpoint) {
  if (event == ImageEvent::kArrived) {
    if (!installer_.on_arrived(checkpoint)) return on_link_down("it sent a checkpoint out of turn");
    return install_if_whole();
  }
  guest_was_stopped_ |= event == ImageEvent::kGuestStopped;
  if (event != ImageEvent::kInstalled) return;
  installer_.on_installed();
  if (paused() && installer_.last_cut() == installer_.confirmed()) return;
  // In periodic mode the guest only ever runs as the primary.
  if (replica_.settings.mode == Mode::kLockstep) guest_.resume();
}

void Backup::install_if_whole() {
  std::optional<Cut> cut = agreeing() && !link_lost_ ? installer_.whole() : std::nullopt;
  if (!cut || forgoes_checkpoints_) return;
  const bool may_hang =
      (cut->has_inner_waits != 0 || consumed_.has_inner_waits != 0) && cut->has_paused_call == 0;
  if (may_hang && replica_.answer_guard.holds_checkpoint(releaser_.differences())) return;
  installer_.install();
  send(Confirm{});
  start_from(cut->batch);
}

// Its guest holds all that clients have been told, so it can still take over. But a checkpoint that
// it has confirmed is only in the shadow until it is installed, and a switchover goes on from
// there.
bool Backup::forgo_checkpoints() {
  forgoes_checkpoints_ |= replica_.leaving && !installer_.installing() && !paused();
  return forgoes_checkpoints_;
}

// The guest is, or is about to be, the primary's as it was after `batch`.
void Backup::start_from(uint64_t batch) {
  releaser_.commit(batch);
  if (consumed_.batch != batch) consumed_ = {.batch = batch, .next_timer_ns = INT64_MAX};
  reported_.needs_checkpoint = 0;
}

// One spare at a time. The backup feeds it, since the primary's network is the busier.
bool Backup::accepts_feed() const {
  return is_in_step() && !wants_to_leave() && !switchover_is_wanted() &&
         replica_.environment.fed_spare() == Warmth::kNone;
}

void Backup::on_feed_up() {
  Environment& environment = replica_.environment;
  environment.log("Feeding a spare.");
  send_message(environment, {epoch_, 0,
                             FeedOffer{replica_.session->record(), environment.guest_fingerprint(),
                                       replica_.settings.mode}});
  environment.start_feeding(epoch_);
}

void Backup::on_link_down(const std::string& reason) {
  replica_.egress.silence();
  if (!link_lost_) link_lost_ = "the link to the primary was lost: " + reason;
}

void Backup::on_guest_lost(const std::string& how) {
  send(GuestLost{});
  // Should a takeover of ours be under way, the pair has had two failures and this was the second.
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica gives up its place.", how));
}

// A little longer than the primary waits, so that when only the link fails, it is the one to stay.
Duration Backup::patience_left() const {
  const Time until = installer_.last_cut() == 0
                         ? heard_at_ + tuning::kResyncBearsSilenceFor
                         : std::max(bears_silence_until_ + 2 * replica_.settings.heartbeat,
                                    heard_at_ + forbearance_);
  return until - replica_.clocks.awake;
}

bool Backup::primary_is_overdue() const {
  return replica_.clocks.awake - heard_at_ >
         (bears_silence_until_ - heard_at_) / tuning::kOverdueAtOneIn;
}

// A backup otherwise speaks only when it is spoken to.
void Backup::listen_for_primarys_machine() {
  const Clocks& clocks = replica_.clocks;
  forbearance_ = replica_.triage.backups_forbearance();
  if (!replica_.triage.backup_may_forbear() || !primary_is_overdue() || !is_in_step() ||
      clocks.now < knocked_at_ + replica_.settings.heartbeat) {
    return;
  }
  knocked_at_ = clocks.now;
  send(Knock{});
}

std::optional<std::string> Backup::doubt() const {
  if (link_lost_) return link_lost_;
  if (patience_left() <= Duration{}) return "the primary was silent";
  if (heartbeat_.health != Health::kHealthy) return replica::describe(heartbeat_.health);
  if (replica_.answer_guard.primary_has_hung())
    return "the primary's guest left a client waiting that its twin had answered";
  return std::nullopt;
}

void Backup::keep_session() {
  ArbiterSession& session = *replica_.session;
  const Record& record = session.record();
  if (session.swapping()) return;
  if (record.primary == replica_.self) {
    if (!installer_.installing()) take_over();
    return;
  }
  if (record.epoch != epoch_ || record.primary != primary_ || (record.backup && !enrolled())) {
    return become(RoleName::kSpare, fmt::format("Dropped from the pair: {}.", record.reason));
  }

  std::optional<std::string> why = doubt();
  if (why && session.is_out_of_touch(replica_.settings.touch_interval))
    cut_off_at_ = replica_.clocks.awake;
  if (primary_is_demoted() && !why && agreeing() && ready_for_switchover() && releaser_.drain() &&
      replica_.environment.frames_have_left()) {
    withdraw();
    return session.swap(session.exchanged());
  }
  if (!why && agreeing()) {
    replica_.triage.never_mind();
    // The primary's word that the record names us is only a reason to go and look.
    if (heartbeat_.enrolled != 0 && !enrolled()) {
      session.arbiter_answers();
    } else if (enrolled() && primary_is_overdue()) {
      session.prepare_to_swap();
    } else {
      session.never_mind();
    }
    return;
  }
  // With a checkpoint confirmed we may be in the record without knowing it, so we must ask.
  bool may_be_enrolled = installer_.confirmed() > 0;
  if (may_be_enrolled && !session.arbiter_answers()) return replica_.triage.never_mind();
  // That answer may be older than the enrolment that the primary has since told us of.
  if (heartbeat_.enrolled != 0 && !enrolled()) return;
  std::string reason = why.value_or("the backup had stopped agreeing");
  if (!enrolled()) {
    replica_.join_failed_at = replica_.clocks.now;
    return become(RoleName::kSpare, fmt::format("Could not join: {}.", reason));
  }
  if (agreeing() && defers_to_primary()) return;

  withdraw();
  session.swap(session.with_only(replica_.self, reason));
}

void Backup::withdraw() {
  send(Withdraw{});
  if (agreeing()) stance_ = Stance::kWithdrawn;
  replica_.egress.silence();
}

bool Backup::prepare_to_revive() {
  if (installer_.confirmed() == 0) return false;
  withdraw();
  return true;
}

// A backup that clients can't reach is the sick one, so a primary that lives must win the race to
// go on alone. If none does, this is the only state left, and it takes over all the same.
// So must one after an outage: it has all that clients sent meanwhile, which they would repeat only
// after as long again.
bool Backup::defers_to_primary() {
  if (!replica_.triage.may_put_out()) return true;
  if (heartbeat_.health != Health::kHealthy) return false;
  if (!link_lost_ && replica_.clocks.awake < cut_off_at_ + kDeferAfterOutageFor) return true;
  const bool is_sick = replica_.gateway_probe.reach() == GatewayProbe::Reach::kCutOff ||
                       heartbeat_.obstacle == Obstacle::kBackupCutOff ||
                       heartbeat_.obstacle == Obstacle::kBackupUnheard;
  return is_sick && replica_.clocks.awake < bears_silence_until_ + kDeferFor;
}

// It takes 2 ms, so it is best done while the swap is on its way.
void Backup::promote_table() {
  if (std::exchange(stance_, Stance::kPromoted) != Stance::kPromoted) comparator_.promote_backup();
}

void Backup::take_over() {
  const Record& record = replica_.session->record();
  if (record.backup && primary_is_demoted()) {
    replica_.inherited_link.emplace(
        InheritedLink{link_lost_.has_value(), demoted_, demoted_at_, last_cut_});
    replica_.primary_heard_at =
        replica_.clocks.now - replica_.switchover.in_state_for(replica_.clocks.now);
  } else {
    promote_table();
    replica_.triage.on_took_over(heartbeat_.health);
    replica_.answer_guard.on_takeover();
    if (heartbeat_.health == Health::kBlocked) replica_.echo_probe.doubt_gateway();
    replica_.took_over_from_stuck_guest = heartbeat_.health == Health::kGuestStuck;
    replica_.switchover.fail(record.reason);
    replica_.primary_heard_at = replica_.clocks.now - (replica_.clocks.awake - heard_at_);
  }
  if (replay_log_)
    replica_.replayed_segments +=
        replay_log_->replay_into(replica_.input_queue, replica_.clocks.now);
  replica_.hands_on_table = record.reason != kRevivedReason;
  become(RoleName::kPrimary,
         fmt::format("Taking over in epoch {}: {}.", record.epoch, record.reason));
}

Time Backup::advance() {
  guest_.pump();
  if (file_question_ && installer_.confirmed() > 0 && !installer_.installing()) {
    replica_.environment.ask_guest(*file_question_);
    file_question_.reset();
  }
  if (replica_.answer_guard.suspects_primary()) install_if_whole();
  if (paused()) releaser_.drain();
  Time next =
      releaser_.advance(replica_.egress.has_lease() && !detour_is_emptying(), heartbeat_.health);
  next = std::min(next, report_progress());
  if (primary_is_demoted() && agreeing())
    next = std::min(next, replica_.clocks.now + tuning::kRetrySendingAfter);
  if (replica_.egress.has_lease() && enrolled()) {
    replica_.echo_probe.advance(false);
    if (primary_is_overdue()) replica_.cross_check.ping_partner(replica_.triage.in_touch_at());
  }
  if (replay_log_) replay_log_->advance(replica_.clocks.now);
  hearing_check_.advance(replica_.clocks.awake);
  listen_for_primarys_machine();
  keep_session();
  if (unlike_twin_ && successor() == RoleName::kSpare) {
    replica_.environment.fail(
        fmt::format("This machine cannot be the twin of {}: {}.", primary_.name, *unlike_twin_));
  }
  if (successor()) return replica_.clocks.now;
  replica_.session->advance(switchover_is_wanted() ? kTouchEveryBeforeSwitchover
                                                   : replica_.settings.touch_interval);
  if (replica_.session->swapping() && !paused()) promote_table();
  if (patience_left() > Duration{}) next = std::min(next, replica_.clocks.now + patience_left());
  if (patience_left() > Duration{} || replica_.triage.seeks_evidence())
    next = std::min(next, replica_.gateway_probe.probe(replica_.triage.probe_interval()));
  return std::min(next, replica_.clocks.now + replica_.settings.heartbeat * 3 / 2);
}

Obstacle Backup::own_obstacle() const {
  switch (replica_.gateway_probe.reach()) {
    case GatewayProbe::Reach::kUntested:
      return Obstacle::kBackupUntested;
    case GatewayProbe::Reach::kCutOff:
      return Obstacle::kBackupCutOff;
    case GatewayProbe::Reach::kUnproven:
      return Obstacle::kClientsUnreached;
    case GatewayProbe::Reach::kClients:
      break;
  }
  if (replica_.triage.is_lossy()) return Obstacle::kBackupLossy;
  return replica_.session->is_out_of_touch(replica_.settings.touch_interval)
             ? Obstacle::kBackupWithoutArbiter
             : Obstacle::kNone;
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
  if (why) status.note = fmt::format("Waiting for the arbiter, because {}.", *why);
}

// A switchover, at either end of it: see switchover.h.

void Backup::carry_on(InheritedLink& link) {
  const Duration timeout(link.demoted.timeout_ns);
  bears_silence_until_ = heard_at_ + timeout;
  replica_.egress.set_lease(link.demoted_at + timeout);
  if (link.lost) on_link_down(kLostInSwitchover);
  start_from(guest_.consumed());
  // The other may not have taken up its new role yet, so it must be the first to speak.
  reported_.consumed = consumed_;
  reported_.compared_batch = comparator_.compared_batch();
  switched_over_at_ = relayed_at_ = replica_.clocks.awake;
  replica_.environment.reverse_image(epoch_);
  guest_.set_follows(true);
  if (replica_.settings.mode == Mode::kLockstep) guest_.resume();
}

void Backup::prepare_for_switchover() {
  const Clocks& clocks = replica_.clocks;
  if (!switchover_is_wanted()) {
    switchover_wanted_since_ = Time::max();
  } else if (switchover_wanted_since_ == Time::max()) {
    switchover_wanted_since_ = clocks.now;
  }
}

void Backup::on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                       Duration /*waited*/) {
  if (replica_.clocks.awake > switched_over_at_ + kRelayFor) return;
  relayed_at_ = replica_.clocks.awake;
  send(Relay{next_hop, packet.bytes});
}

bool Backup::switchover_is_wanted() const {
  return heartbeat_.wants_switchover != 0 || replica_.switchover.asked() || paused();
}

// Once the primary has paused, it is too late to say no.
bool Backup::ready_for_switchover() const {
  const Time asked_at = replica_.session->vouched_at();
  // The arbiter's silence is counted from its last answer, however far away it is.
  const Time answered_at = asked_at + replica_.session->round_trip();
  return switchover_is_wanted() && enrolled() && !unlike_twin_ && (paused() || !wants_to_leave()) &&
         asked_at >= switchover_wanted_since_ &&
         replica_.clocks.now <
             answered_at + std::max(replica_.settings.peer_timeout, replica_.session->round_trip());
}

Leaving Backup::reason_to_leave() const {
  if (guest_was_stopped_) return Leaving::kGuestStopped;
  if (unlike_twin_) return Leaving::kUnlikeTwin;
  const bool is_ready = !paused() && replica_.clocks.awake > relayed_at_ + kQuietBeforeLeaving;
  return replica_.leaving && is_ready ? Leaving::kAsked : Leaving::kNo;
}

}  // namespace abreast::replica
