// The backup's authority: its lease, the record, and taking over.
#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/roles/backup.h"
#include "protocol/roles/spare.h"
#include "protocol/roles/standby.h"

namespace abreast::replica {

// So that it knows at any moment of a switchover that the arbiter is answering.
constexpr Duration kUrgentTouchEvery = 10ms;
constexpr Duration kDeferFor = 500ms;
// The primary's call to the arbiter may have hung just before that came back, for 300 ms.
constexpr Duration kDeferAfterOutageFor = 400ms;
// CrashSuspects, which the end of another of the link's connections may have overtaken.
constexpr Duration kLastWordsComeWithin = 30ms;
constexpr Duration kQuietBeforeLeaving = 100ms;
// A new feed first offers the whole image by its hashes.
constexpr Duration kSpareIsWarmAgainWithin = 20s;

void Backup::keep_authority() {
  if (installer_.confirmed() > 0) {
    replica_.kept_guest.reset();
    if (replica_.session->record().epoch == epoch_) replica_.session->note_installed(joined_at_);
  }
  keep_session();
  if (unlike_twin_ && successor() == RoleName::kSpare) {
    end_unless_keeping(replica_, fmt::format("This machine cannot be the twin of {}: {}.",
                                             primary_.name, *unlike_twin_));
  }
  if (successor()) return;
  replica_.session->advance(switchover_is_wanted() ? kUrgentTouchEvery
                                                   : replica_.settings.touch_interval);
  if (replica_.session->swapping() && !paused()) promote_table();
}

// The seat may have heard of a later record than this role has, whose primary had another link.
void Backup::stand(Standing& standing) const {
  const Record& latest = replica_.seats.record().value();
  if (latest.term() == term_ && latest.backup == replica_.self)
    standing.released = may_have_released_;
}

void Backup::take_lease(const Heartbeat& heartbeat) {
  if (heartbeat.lease_ms == 0) {
    replica_.egress.silence();
  } else {
    Time acked_at = std::clamp(Time(Duration(heartbeat.ack_sent_ns)), Time{}, replica_.clocks.now);
    replica_.egress.set_lease(acked_at + heartbeat.lease_ms * 1ms);
    may_have_released_ = reported_to_it_;
  }
}

void Backup::on_link_down(const std::string& reason) {
  replica_.egress.silence();
  if (link_lost_) return;
  link_lost_ = "the link to the primary was lost: " + reason;
  if (replica_.settings.stores) last_words_by_ = replica_.clocks.awake + kLastWordsComeWithin;
}

void Backup::on_guest_lost(const std::string& how) {
  send(GuestLost{});
  // Should a takeover of ours be under way, the pair has had two failures and this was the second.
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica gives up its place.", how));
}

// A little longer than the primary waits, so that when only the link fails, it is the one to stay.
Duration Backup::patience_left() const {
  const Time primary_waits_until =
      std::max(bears_silence_until_, heard_at_ + replica_.settings.least_patience());
  const Time until = installer_.last_cut() == 0
                         ? heard_at_ + tuning::kResyncBearsSilenceFor
                         : std::max(primary_waits_until + 2 * replica_.settings.heartbeat,
                                    heard_at_ + forbearance_);
  return until - replica_.clocks.awake;
}

bool Backup::primary_is_overdue() const {
  return replica_.clocks.awake - heard_at_ >
         (bears_silence_until_ - heard_at_) / tuning::kOverdueAtOneIn;
}

std::optional<std::string> Backup::doubt() const {
  if (link_lost_) return link_lost_;
  if (patience_left() <= Duration{}) return "the primary was silent";
  if (heartbeat_.health != Health::kHealthy) return replica::describe(heartbeat_.health);
  // This machine hears the arbiter, and may win the record from a primary that can't enrol it.
  if (!enrolled() && installer_.confirmed() > 0 && replica_.seats.primary_is_stalled() &&
      !replica_.session->is_cut_off(replica_.settings.touch_interval))
    return "the primary makes way";
  return replica_.answer_guard.verdict();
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
    return step_aside(fmt::format("Dropped from the pair: {}.", record.reason));
  }

  std::optional<std::string> why = doubt();
  if (why && session.is_cut_off(replica_.settings.touch_interval))
    cut_off_at_ = replica_.clocks.awake;
  // From the swap on, this replica is silent until its guest can serve.
  if (primary_is_demoted() && !why && agreeing() && !installer_.installing() &&
      ready_for_switchover() && releaser_.drain() && replica_.outflow.gate().empty() &&
      replica_.environment.frames_have_left()) {
    withdraw();
    return exchange_places();
  }
  // The primary's last act may have been to change the seats, which voided that swap.
  if (!why && exchange_asked_of_ && exchange_asked_of_->revision < record.revision)
    return exchange_places();
  if (!why && agreeing()) {
    replica_.health.triage.never_mind();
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
  if (may_be_enrolled && !session.arbiter_answers()) return replica_.health.triage.never_mind();
  // That answer may be older than the enrolment that the primary has since told us of.
  if (heartbeat_.enrolled != 0 && !enrolled()) return;
  std::string reason = why.value_or("the backup had stopped agreeing");
  if (!enrolled()) {
    replica_.join_failed_at = replica_.clocks.now;
    return step_aside(fmt::format("Could not join: {}.", reason));
  }
  if (agreeing() && defers_to_primary()) return;

  withdraw();
  exchange_asked_of_.reset();
  // The spare may have become warm since the last heartbeat.
  if (replica_.environment.fed_spare() == Warmth::kWarm) replica_.count_on_spare();
  session.swap(replica_.eviction(reason));
}

void Backup::exchange_places() {
  ArbiterSession& session = *replica_.session;
  exchange_asked_of_ = session.record();
  session.swap(session.exchanged());
}

// It keeps its guest for as long as the service may need that. A guest that is stopped may run
// again. One that has kept a standby from joining makes way for another, if the disk has its state.
void Backup::step_aside(const std::string& why) {
  const bool makes_way = guest_was_stopped_ && heartbeat_.enrolled == 0 &&
                         switched_over_at_ == Time::min() && replica_.settings.stores;
  if (!Standby::has_place(replica_) || unlike_twin_ || makes_way) {
    replica_.guest_has_never_run = installer_.confirmed() == 0 && !guest_was_stopped_;
    return become(RoleName::kSpare, why);
  }
  replica_.primary_heard_at = replica_.clocks.now - (replica_.clocks.awake - heard_at_);
  if (installer_.installing()) return;
  replay_heard_input();
  become(RoleName::kStandby, why);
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
  if (!replica_.health.triage.may_put_out()) return true;
  if (replica_.clocks.awake < last_words_by_ && !replica_.environment.control_has_ended())
    return true;
  if (heartbeat_.health != Health::kHealthy) return false;
  if (!link_lost_ && replica_.clocks.awake < cut_off_at_ + kDeferAfterOutageFor) return true;
  const bool is_sick = replica_.health.gateway_probe.reach() == GatewayProbe::Reach::kCutOff ||
                       heartbeat_.obstacle == Obstacle::kBackupCutOff ||
                       heartbeat_.obstacle == Obstacle::kBackupUnheard;
  return is_sick && replica_.clocks.awake < bears_silence_until_ + kDeferFor;
}

// It takes 2 ms, so it is best done while the swap is on its way.
void Backup::promote_table() {
  if (std::exchange(stance_, Stance::kPromoted) != Stance::kPromoted) comparator_.promote_backup();
}

size_t Backup::replay_heard_input() {
  return replay_log_ ? replay_log_->replay_into(replica_.input_queue, replica_.clocks.now) : 0;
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
    replica_.health.triage.on_took_over(heartbeat_.health);
    replica_.answer_guard.on_takeover();
    if (heartbeat_.health == Health::kBlocked) replica_.health.echo_probe.doubt_gateway();
    replica_.took_over_from_stuck_guest = heartbeat_.health == Health::kGuestStuck;
    replica_.switchover.fail(record.reason);
    replica_.primary_heard_at = replica_.clocks.now - (replica_.clocks.awake - heard_at_);
  }
  replica_.replayed_segments += replay_heard_input();
  replica_.hands_on_table = record.reason != kRevivedReason;
  become(RoleName::kPrimary,
         fmt::format("Taking over in epoch {}: {}.", record.epoch, record.reason));
}

// One spare at a time. The backup feeds it, since the primary's network is the busier.
bool Backup::accepts_feed() const {
  return is_in_step() && (!wants_to_leave() || stays_for_spare()) && !switchover_is_wanted() &&
         replica_.environment.fed_spare() == Warmth::kNone;
}

checkpoint::FeedPace Backup::feed_pace() const {
  if (heartbeat_.throttles_feed != 0) return checkpoint::FeedPace::kStopped;
  return replica_.leaving ? checkpoint::FeedPace::kHurried : checkpoint::FeedPace::kUsual;
}

void Backup::on_feed_up() {
  Environment& environment = replica_.environment;
  environment.log("Feeding a spare.");
  send_to_spare(environment, {epoch_, 0,
                              FeedOffer{replica_.session->record(), environment.guest_fingerprint(),
                                        replica_.settings.mode}});
  feed_has_offer_ = false;
  environment.start_feeding(epoch_);
}

void Backup::carry_on(InheritedLink& link) {
  const Duration timeout(link.demoted.timeout_ns);
  bears_silence_until_ = heard_at_ + timeout;
  replica_.egress.set_lease(link.demoted_at + timeout);
  if (link.lost) on_link_down(kLostInSwitchover);
  // As the primary it had only its backup's word for the spare, which it has yet to feed.
  if (replica_.has_warm_spare) replica_.count_on_spare();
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

// A switchover has ended the spare's feed. The pair would be unprotected while it caught up.
bool Backup::stays_for_spare() const {
  const Warmth spare = replica_.environment.fed_spare();
  const Duration most =
      spare == Warmth::kNone ? tuning::kSpareCountsFor / 2 : kSpareIsWarmAgainWithin;
  return replica_.has_warm_spare && spare != Warmth::kWarm && heartbeat_.throttles_feed == 0 &&
         replica_.clocks.awake < switched_over_at_ + most && !guest_was_stopped_ && !unlike_twin_ &&
         !forgoes_checkpoints_;
}

Leaving Backup::reason_to_leave() const {
  if (guest_was_stopped_) return Leaving::kGuestStopped;
  if (unlike_twin_) return Leaving::kUnlikeTwin;
  const bool is_ready = !paused() && replica_.clocks.awake > relayed_at_ + kQuietBeforeLeaving;
  return replica_.leaving && is_ready && !stays_for_spare() ? Leaving::kAsked : Leaving::kNo;
}

}  // namespace abreast::replica
