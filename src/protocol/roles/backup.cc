#include "protocol/roles/backup.h"

#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {

// The new primary announces the address often for this long, in case some announcements are lost.
constexpr Duration kRelayFor = 1s;
constexpr size_t kMaxWaitingRepeats = 1024;

Backup::Backup(Replica& replica)
    : Role(replica),
      guest_(*replica.guest),
      epoch_(replica.session->record().epoch),
      term_(replica.session->record().term()),
      primary_(replica.session->record().primary),
      comparator_(replica.inherited_link ? *replica.comparator
                                         : replica.comparator.emplace(
                                               replica.outflow, replica.settings.max_connections)),
      installer_(replica.environment, replica.environment, guest_, replica.answer_guard,
                 replica.inherited_link ? 1 : 0),
      heard_at_(replica.clocks.awake) {
  replica.egress.silence();
  replica.outflow.direct_to(*this);
  replica.outflow.gate().open_through(0);
  if (replica.settings.shared_mac) replay_log_.emplace(random_number(replica.environment));
  replica.health.shared_mac.copies.reset();
  replica.crash_trial.dismiss();
  if (replica.inherited_link) {
    carry_on(*replica.inherited_link);
    return;
  }
  replica.disk.start_over();
  replica.kept_guest ? replica.environment.start_receiving_beside_guest(epoch_)
                     : replica.environment.start_receiving_image(epoch_);
  send(Hello{replica.self, terms_of(replica.settings)});
  if (const Offenders& offenders = replica.crash_trial.offenders(); offenders.added() > 0)
    send(Convictions{offenders.convictions()});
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
  bool old_news = message.epoch < epoch_ || std::holds_alternative<Promoted>(message.body);
  if (old_news) return switched_over_at_ != Time::min();
  if (message.epoch != epoch_) return false;
  if (const auto* suspects = std::get_if<CrashSuspects>(&message.body))
    return replica_.crash_trial.inherit(suspects->timing, suspects->turns);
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
  if (const auto* offer = std::get_if<ReleaseOffer>(&message.body)) {
    on_release_offer(*offer);
    return true;
  }
  if (const auto* clearance = std::get_if<Clearance>(&message.body)) {
    durability_.on_clearance(*clearance);
    has_clearance_ = true;
    keep_disk();
    return true;
  }
  const auto* demoted = std::get_if<Demoted>(&message.body);
  if (paused() && !primary_is_demoted() && demoted == nullptr) end_pause();
  if (!paused()) return on_stream(message);
  if (demoted == nullptr || primary_is_demoted() || installer_.last_cut() != installer_.confirmed())
    return false;
  switchover_phase_ = SwitchoverPhase::kDemoted;
  demoted_ = *demoted;
  demoted_at_ = replica_.clocks.now;
  return true;
}

// The primary has run on from its last cut, and will make another.
void Backup::end_pause() {
  switchover_phase_ = SwitchoverPhase::kNone;
  replica_.switchover.ask(replica_.clocks.now);
  const bool has_installed =
      installer_.last_cut() == installer_.confirmed() && !installer_.installing();
  if (has_installed && guest_runs()) guest_.resume();
}

bool Backup::on_input(const Input& input) {
  if (!guest_runs()) {
    early_input_.emplace_back(input.waited_ns, Buffer(input.bytes.begin(), input.bytes.end()));
    return replica_.settings.mode == Mode::kLockstep;
  }
  auto decoded = input_decoder_.decode(input.bytes);
  auto batch = decoded ? guest_.feed(*decoded) : std::nullopt;
  if (!batch) return false;
  comparator_.prefetch(guest_.asked());
  replica_.service_clock.follow(batch->stamp_ns, replica_.clocks.now);
  if (replica_.settings.stores) replica_.crash_trial.on_input(batch->number, *decoded);
  input_log_.on_input(*decoded);
  if (replay_log_) note_streamed(*decoded);
  releaser_.on_input(*decoded, std::clamp<Duration>(Duration(input.waited_ns), 0s, 1h));
  return true;
}

bool Backup::on_stream(const Message& message) {
  if (const auto* input = std::get_if<Input>(&message.body)) return on_input(*input);
  if (const auto* facts = std::get_if<BatchFacts>(&message.body))
    return input_log_.on_facts(*facts);
  if (const auto* reports = std::get_if<Reports>(&message.body)) {
    reported_to_it_ = reported_to_it_.after(reports->bytes);
    if (replica_.egress.has_lease()) may_have_released_ = reported_to_it_;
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
  if (installer_.last_cut() == 0) joined_at_ = cut->batch;
  installer_.on_cut(*cut);
  releaser_.on_cut();
  if (cut->last != 0) {
    last_cut_ = *cut;
    switchover_phase_ = SwitchoverPhase::kPaused;
    replica_.switchover.pause(replica_.clocks.now);
  }
  // A quick join and a takeover can both come before the first heartbeat.
  replica_.service_clock.follow(cut->stamp_ns, replica_.clocks.now);
  advance_checkpoints();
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
  hear_primarys_health(heartbeat, deaf_for);
  take_lease(heartbeat);
  choose_way();
  send_waiting_repeats();
  if (heartbeat.delivery.asks != 0 && installer_.confirmed() > 0) ask_clients();
  replica_.environment.pace_feed(feed_pace());
  const Warmth spare = replica_.environment.fed_spare();
  replica_.note_spare(spare);
  send(HeartbeatAck{.heartbeat_sent_ns = heartbeat.sent_ns,
                    .sent_ns = replica_.clocks.now.time_since_epoch().count(),
                    .timeout_ns = timeout.count(),
                    .guest_busy_ns = replica_.clocks.guest_busy.count(),
                    .release_wait_ns = comparator_.release_wait().count(),
                    .stale_bytes = replica_.environment.stale_image_bytes(),
                    .reaches_clients = replica_.health.gateway_probe.answers(),
                    .asks_for_switchover = replica_.switchover.asked(),
                    .ready_for_switchover = ready_for_switchover(),
                    .leaving = reason_to_leave(),
                    .obstacle = own_obstacle(),
                    .hearing = hearing(),
                    .detours = detours_ || detour_is_emptying(),
                    .spare = spare,
                    .installs = installer_.installing(),
                    .counts_on_spare = replica_.has_warm_spare,
                    .suspects_primary = replica_.answer_guard.suspects_primary(),
                    .copier_is_loaded = watch_copier(),
                    .certificate_has_expired = replica_.environment.certificate_has_expired(),
                    .vitals = replica_.health.triage.vitals(),
                    .echo = replica_.health.echo_probe.news(replica_.egress.pings_sent())});
}

void Backup::on_shared_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                              Duration waited) {
  // What came before the first cut is in the image, and will never be streamed.
  if (!replay_log_ || installer_.last_cut() == 0) return;
  replay_log_->on_heard(next_hop, packet, replica_.clocks.now - waited);
  hearing_check_.on_heard(stream_length(packet.segment));
}

void Backup::note_streamed(Bytes batch) {
  std::optional<DatagramCopies>& copies = replica_.health.shared_mac.copies;
  if (!copies) copies.emplace(replay_log_->hasher());
  wire::BatchReader(batch).for_each_packet([&](const wire::InPacket&, const wire::Packet& packet) {
    if (packet.segment.is_datagram()) copies->on_streamed(packet.segment, replica_.clocks.now);
    replay_log_->on_streamed(packet.segment, replica_.clocks.now);
    hearing_check_.on_streamed(stream_length(packet.segment));
  });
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
  if (installer_.confirmed() == 0 || !guest_runs()) return Time::max();
  Progress progress{
      .consumed = consumed_,
      .compared_batch = comparator_.compared_batch(),
      .held_bytes = releaser_.held_bytes() + replica_.outflow.gate().held_bytes(),
      .new_miscompares = static_cast<uint32_t>(comparator_.miscompares() - miscompares_reported_),
      .needs_checkpoint = comparator_.needs_checkpoint() || consumed_.setbacks != 0};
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
  const bool expects_install = !replica_.settings.stores || comparator_.needs_checkpoint();
  if (agreeing() && !link_lost_ && expects_install) replica_.environment.review_image();
  advance_checkpoints();
}

void Backup::on_image(ImageEvent event, uint64_t checkpoint) {
  if (event == ImageEvent::kArrived) {
    if (!installer_.on_arrived(checkpoint)) return on_link_down("it sent a checkpoint out of turn");
    return advance_checkpoints();
  }
  guest_was_stopped_ |= event == ImageEvent::kGuestStopped;
  if (event != ImageEvent::kInstalled) return;
  installer_.on_installed();
  if (paused() && installer_.last_cut() == installer_.confirmed()) return;
  // In periodic mode the guest only ever runs as the primary.
  if (guest_runs()) guest_.resume();
}

void Backup::advance_checkpoints() {
  if (!agreeing() || link_lost_ || forgoes_checkpoints_) return;
  if (const std::optional<Cut> cut = installer_.reached()) meet_cut(*cut);
  if (installer_.has_one_aside()) keep_aside();
}

void Backup::meet_cut(const Cut& cut) {
  const bool is_same_release = cut.release == replica_.environment.guest_release().id;
  const bool may_pass = is_same_release && may_keep_aside(cut);
  if (!may_pass && !installer_.is_whole()) return;
  using Reason = Installer::Reason;
  const Reason reason = installer_.confirmed() == 0 ? Reason::kJoins
                        : is_same_release           ? Reason::kPrimaryFaresNoWorse
                                                    : Reason::kDeploy;
  if (reason == Reason::kPrimaryFaresNoWorse && holds_checkpoint(cut, !may_pass)) return;
  if (!is_same_release && !take_up_release(cut.release)) return;
  keeps_drift_ = may_pass && has_drifted();
  if (may_pass) return pass(cut);
  // The table that a joiner has been given may show what has never left.
  if (installer_.confirmed() == 0) replica_.outflow.gate().cover(cut.batch);
  releaser_.set_mode(cut.twin_rests != 0 ? Mode::kPeriodic : replica_.settings.mode);
  installer_.install(reason, [&] {
    releaser_.adopt_resets();
    replica_.disk.describe(term_, cut, guest_);
  });
  replica_.disk.on_given();
  passed_.clear();
  durability_.on_twin_has(cut.batch);
  send(Confirm{});
  start_from(cut.batch);
  for (const auto& [waited_ns, bytes] : std::exchange(early_input_, {})) {
    if (!on_input({waited_ns, bytes})) return on_link_down("it sent input that makes no sense");
  }
}

// A twin that has not differed is worth more than a copy, since the primary may have a hang that
// has yet to show. Setbacks are counted from cut to cut, and a call that only one guest has paused
// is a difference.
bool Backup::may_keep_aside(const Cut& cut) const {
  return cut.may_stay_aside != 0 && guest_runs() && installer_.confirmed() > 0 &&
         !comparator_.needs_checkpoint() && cut.setbacks == 0 &&
         releaser_.twins_made_same_resets() && consumed_.setbacks == 0 &&
         cut.has_paused_call == consumed_.has_paused_call && !undoes_drift(cut);
}

// But not while the twins' threads wait for different things, since the primary's may have hung.
bool Backup::undoes_drift(const Cut& cut) const {
  const bool wait_alike =
      cut.digests.waits != 0 && cut.digests.waits == replica_.environment.guest_digests().waits;
  return (cut.may_hang_unseen == 0 || wait_alike) && cut.is_in_doubt == 0 &&
         (cut.is_out_of_step != 0 || has_drifted() ||
          guest_.rewriter().changed() > tuning::kMostChangedOffsets);
}

void Backup::pass(const Cut& cut) {
  replica_.disk.describe_aside(term_, cut, guest_, installer_.pass());
  passed_.push_back(cut.batch);
  guest_.resume();
  releaser_.pass_cut();
  go_on_comparing();
}

void Backup::keep_aside() {
  replica_.disk.give_aside();
  installer_.keep_aside();
  durability_.on_twin_has(passed_.front());
  passed_.pop_front();
  send(Confirm{});
  // The primary takes that for the end of any need, but the twins may have differed since the cut.
  reported_.needs_checkpoint = 0;
}

// The guest is, or is about to be, the primary's as it was after `batch`.
void Backup::start_from(uint64_t batch) {
  seal_log();
  input_log_.on_twin_overwritten();
  releaser_.commit(batch);
  if (input_log_.is_on()) keep_disk();  // before what the twins never agreed on is released
  go_on_comparing();
  if (consumed_.batch != batch) consumed_ = {.batch = batch, .next_timer_ns = INT64_MAX};
  consumed_.setbacks = 0;
  reported_.needs_checkpoint = 0;
}

void Backup::go_on_comparing() {
  // Together with what follows the cut, the rest would have to wait for the next checkpoint.
  if (durability_.holds_output()) release_output();
  releaser_.compare_kept();
}

// Says when to call again at the latest.
Time Backup::release_output() {
  const bool may_send = replica_.egress.has_lease() && !detour_is_emptying();
  OutputGate& gate = replica_.outflow.gate();
  gate.cover(releaser_.latest_batch());
  if (may_send) replica_.outflow.flush();
  const Time next = releaser_.advance(may_send, heartbeat_.health);
  return may_send && gate.has_due() ? replica_.clocks.now + tuning::kRetrySendingAfter : next;
}

void Backup::seal_log() {
  input_log_.seal_through(comparator_.compared_batch(), replica_.session->record(), epoch_,
                          comparator_.needs_checkpoint());
}

void Backup::keep_disk() {
  if (stance_ != Stance::kPromoted) seal_log();
  if (!has_clearance_) return;  // after a switchover, the primary must be the first to speak
  const Saved saved = durability_.follow(term_, enrolled());
  // Only this replica knows how far both input logs have let output go beyond the commits.
  store::Position cleared = durability_.cleared();
  if (cleared.epoch == epoch_ && durability_.safe_through() <= replica_.disk.logged_batch())
    cleared.batch = std::max(cleared.batch, durability_.safe_through());
  replica_.seats.note_cleared(cleared);
  replica_.outflow.gate().open_through(durability_.safe_through());
  if (std::exchange(reported_saved_, saved) != saved) send(saved);
}

Time Backup::advance() {
  guest_.pump();
  if (file_question_ && installer_.confirmed() > 0 && !installer_.installing()) {
    replica_.environment.ask_guest(*file_question_);
    file_question_.reset();
  }
  if (replica_.answer_guard.suspects_primary()) advance_checkpoints();
  if (paused()) releaser_.drain();
  answer_release_offer();
  keep_disk();
  Time next = release_output();
  next = std::min(next, report_progress());
  if (primary_is_demoted() && agreeing())
    next = std::min(next, replica_.clocks.now + tuning::kRetrySendingAfter);
  if (replay_log_) replay_log_->advance(replica_.clocks.now);
  probe_paths();
  keep_authority();
  if (successor()) return replica_.clocks.now;
  if (patience_left() > Duration{}) next = std::min(next, replica_.clocks.now + patience_left());
  next = std::min(next, probe_gateway());
  return std::min(next, replica_.clocks.now + replica_.settings.heartbeat * 3 / 2);
}

void Backup::on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                       Duration /*waited*/) {
  if (replica_.clocks.awake > switched_over_at_ + kRelayFor) return;
  relayed_at_ = replica_.clocks.awake;
  send(Relay{next_hop, packet.bytes});
}

}  // namespace abreast::replica
