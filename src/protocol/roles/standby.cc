#include "protocol/roles/standby.h"

#include <fmt/core.h>

#include "protocol/datapath/batcher.h"

namespace abreast::replica {
namespace {

// Less often than its primary, or it would take that for dead.
constexpr Duration kTouchEvery = 2 * tuning::kTouchWhilePairingEvery;
constexpr Duration kTouchAfterWindowEvery = 100ms;
constexpr uint32_t kMostDoublings = 3;
constexpr Duration kPrimaryGoesAloneWithin = 100ms;  // of its overtime's end
constexpr Duration kSummonsComesWithin = 100ms;
constexpr Duration kSummonsIsLateAfter = 150ms;  // from the end of the primary's turn
// For this long on either side of the window's end, which each machine times by itself.
constexpr Duration kGivesWayFor = 200ms;
// A spare that wanted the primary's link would have taken it by then.
constexpr Duration kLinkIsFreeAfter = 40ms;
constexpr Duration kAskForLinkEvery = 50ms;
constexpr Duration kWelcomeComesWithin = 4s;
constexpr Duration kDialEvery = 300ms;
constexpr Duration kGuestParksWithin = 2s;
constexpr Duration kAskAfterJoinerEvery = 100ms;
constexpr Duration kJoinerComesWithin = 1500ms;

}  // namespace

Standby::Standby(Replica& replica)
    : Role(replica),
      guest_(replica.kept_guest ? replica.guest.emplace(std::move(*replica.kept_guest))
                                : *replica.guest),
      session_(*replica.session),
      guest_fared_worse_(std::exchange(replica.guest_fared_worse, false)),
      is_on_trial_(std::exchange(replica.was_left_out_on_trial, false)) {
  replica.kept_guest.reset();
  replica.egress.silence();
  replica.environment.hang_up();
  replica.switchover.fail("this replica lost its place in the pair");
  replica.outflow.discard();
  replica.comparator.reset();
  session_.never_mind();
}

Time Standby::advance() {
  const Time now = replica_.clocks.now;
  const Record& record = session_.record();
  guest_.pump();
  if (session_.vouched_at() != wrote_at_)
    wrote_before_at_ = std::exchange(wrote_at_, session_.vouched_at());
  if (record.primary == replica_.self) {
    become(RoleName::kPrimary,
           fmt::format("Taking over in epoch {}: {}.", record.epoch, record.reason));
  } else if (!record.names(replica_.self)) {
    if (record.backup) replica_.other_spare_fed_at = Time::min();  // that one has its place now
    become(RoleName::kSpare,
           fmt::format("{} has gone on without this replica.", record.primary.name));
  } else if (!session_.swapping()) {
    if (const auto reason = reason_to_claim()) {
      claim(*reason);
    } else if ((primary_pauses() || needs_repair() || (seeks_turn() && link_is_free())) &&
               !replica_.leaving) {
      rejoin();
    }
  }
  if (successor()) return now;
  ask_after_joiner();
  if (call_ != Call::kNone && now > called_at_ + patience() && !session_.swapping()) hang_up();
  if (!gives_way())
    session_.advance(now < replica_.overtime_ends_at() ? kTouchEvery : kTouchAfterWindowEvery);
  return now + replica_.settings.heartbeat;
}

// While it dials, no spare can summon it.
Duration Standby::patience() const {
  if (call_ == Call::kAccepted) return kSummonsComesWithin;
  return replica_.settings.pause_when_alone ? kWelcomeComesWithin : tuning::kWinnerWelcomesWithin;
}

// It knows of no machine that it could pair with, so to wait for it would only stall the clients.
bool Standby::gives_way() const {
  const Time now = replica_.clocks.now;
  const bool may_pair = would_claim() && (replica_.has_caller() ||
                                          now < primary_answered_at_ + tuning::kCallerCountsFor);
  return !may_pair && !replica_.settings.pause_when_alone && !session_.swapping() &&
         session_.record().standby && session_.trust() == ArbiterSession::Trust::kSound &&
         session_.lonely_writes() == 0 &&
         std::chrono::abs(now - session_.pairing_ends_at()) < kGivesWayFor;
}

bool Standby::would_claim() const {
  return session_.record().stands_by(replica_.self) && !replica_.leaving && !guest_fared_worse_ &&
         session_.trust() == ArbiterSession::Trust::kSound &&
         !replica_.health.triage.guest_stands_still();
}

// The record may name it as the backup, if it was enrolled just as it gave up a join.
std::optional<std::string> Standby::reason_to_claim() const {
  if (session_.trust() != ArbiterSession::Trust::kSound) return std::nullopt;
  const Record& record = session_.record();
  const uint32_t doublings =
      record.standby ? std::min(record.standby->attempt - 1, kMostDoublings) : 0;
  if (session_.lonely_writes() >= tuning::kWritesMissedByTheDead << doublings)
    return "the primary was silent";
  if (!would_claim()) return std::nullopt;
  if (summoned_in_epoch_ == record.epoch) return "the primary could not pair with the spare";
  const Time overdue_at = replica_.overtime_ends_at() + kPrimaryGoesAloneWithin * (1 << doublings);
  if (!replica_.settings.pause_when_alone && session_.vouched_at() > overdue_at &&
      !record.standby->is_sick)
    return "the primary neither paired nor went alone";
  return std::nullopt;
}

void Standby::claim(const std::string& reason) {
  const Record& record = session_.record();
  const Duration left =
      std::max(session_.pairing_ends_at() - replica_.clocks.now, tuning::kLeastPairingWindow);
  Record next = session_.with_only(replica_.self, reason);
  next.standby = {.member = record.primary,
                  .attempt = record.standby ? record.standby->attempt + 1 : 1,
                  .window_ms = static_cast<uint32_t>(left / 1ms)};
  session_.swap(std::move(next));
}

// Only a backup can have its primary restore the record, and that primary may have no other.
bool Standby::needs_repair() const {
  return replica_.settings.pause_when_alone &&
         session_.trust() == ArbiterSession::Trust::kRolledBack &&
         session_.found() == session_.record();
}

// It lives, and has had its window.
bool Standby::primary_pauses() const {
  return replica_.settings.pause_when_alone && session_.record().standby && !session_.swapping() &&
         session_.vouched_at() > session_.pairing_ends_at() && session_.lonely_writes() == 0;
}

// A spare that lived would have paired with the primary by now, or summoned this replica. After a
// claim it must first start a guest.
bool Standby::seeks_turn(Duration within) const {
  if (!would_claim() || replica_.settings.pause_when_alone) return false;
  const StandbyPlace& place = session_.record().standby.value();
  if (place.is_sick && !is_on_trial_) return false;
  const Duration half_window = place.window_ms * 1ms / 2;
  const Duration spares_turn =
      place.is_sick ? tuning::kLeastTurn
                    : std::max(half_window, tuning::kLeastTurn) + kSummonsIsLateAfter;
  return replica_.clocks.now + within > session_.epoch_began_at() + spares_turn;
}

bool Standby::link_is_free() const {
  return link_free_since_ && primary_answered_at_ >= *link_free_since_ + kLinkIsFreeAfter;
}

// Unless its disk counts the primary would have the only copy, so a standby that is asked to stop
// stays while another machine joins.
void Standby::ask_after_joiner() {
  if (!replica_.leaving) may_have_had_joiner_at_ = replica_.clocks.awake;
  const bool may_leave_only_copy =
      replica_.leaving && replica_.settings.pause_when_alone && !disk_counts();
  // In a short window it would otherwise give way before it knew that it could reach its primary.
  const bool turn_is_near = seeks_turn(/*within=*/is_on_trial_ ? 0ms : kSummonsIsLateAfter);
  if (!(turn_is_near || may_leave_only_copy) || replica_.clocks.now < next_question_) return;
  next_question_ =
      replica_.clocks.now + (replica_.leaving ? kAskAfterJoinerEvery : kAskForLinkEvery);
  replica_.environment.ask_machine(++replica_.last_request_id, session_.record().primary.address);
}

void Standby::on_testimony(const Testimony& testimony) {
  if (testimony.witness != session_.record().primary) return;
  primary_answered_at_ = replica_.clocks.now;
  if (testimony.has_joiner) {
    may_have_had_joiner_at_ = replica_.clocks.awake;
    link_free_since_.reset();
  } else if (!link_free_since_) {
    link_free_since_ = primary_answered_at_;
  }
}

// Its last write shows only that the primary lived after the one before, so that must be recent.
bool Standby::may_end() const {
  const bool awaits_joiner =
      !disk_counts() && replica_.clocks.awake < may_have_had_joiner_at_ + kJoinerComesWithin;
  const Duration recent = kTouchAfterWindowEvery * 3 / 2 + 3 * session_.round_trip();
  return primary_pauses() && replica_.clocks.now < wrote_before_at_ + recent && !awaits_joiner;
}

void Standby::rejoin() {
  if (!guest_is_at_rest()) return bring_guest_to_rest();
  if (call_ != Call::kNone ||
      replica_.clocks.now < std::max(dialled_at_, replica_.join_failed_at) + kDialEvery)
    return;
  call_ = Call::kDialled;
  link_free_since_.reset();
  called_at_ = dialled_at_ = replica_.clocks.now;
  replica_.environment.dial(session_.record().primary.address);
}

// An install needs a guest that is parked, with no batch ahead of it. A stuck one may yet run
// again, so it is given up only if the disk has its state too (rule 26).
void Standby::bring_guest_to_rest() {
  if (!parking_since_) {
    parking_since_ = replica_.clocks.awake;
    guest_.set_follows(false);
    Batcher(replica_.environment, guest_, replica_.clocks, replica_.service_clock)
        .issue(wire::Batch::kCut, {.has_backup = true});
  }
  if (guest_.parked()) {
    guest_.resume();
  } else if (guest_is_stuck() && disk_counts()) {
    become(RoleName::kSpare, "The guest is stuck, so this replica joins with a new one.");
  }
}

bool Standby::guest_is_stuck() const {
  return parking_since_ && !guest_.parked() &&
         replica_.clocks.awake > *parking_since_ + kGuestParksWithin;
}

void Standby::on_guest_output(const Output& output) {
  replica_.recent_resets.note(output.report, replica_.clocks.now);
}

void Standby::on_guest_lost(const std::string& how) {
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica gives up its place.", how));
}

void Standby::on_link_up() {
  if (call_ == Call::kNone) call_ = Call::kAccepted;
  called_at_ = replica_.clocks.now;
}

void Standby::on_link_down(const std::string& /*reason*/) { hang_up(); }

void Standby::hang_up() {
  replica_.environment.hang_up();
  call_ = Call::kNone;
}

bool Standby::on_message(const Message& message) {
  if (message.epoch != session_.record().epoch) return false;
  if (call_ == Call::kAccepted && std::holds_alternative<Summons>(message.body)) {
    summoned_in_epoch_ = message.epoch;
    return true;
  }
  const auto* welcome = std::get_if<Welcome>(&message.body);
  return call_ == Call::kDialled && welcome != nullptr && on_welcome(*welcome);
}

bool Standby::on_welcome(const Welcome& welcome) {
  if (welcome.record != session_.record() || session_.swapping()) return false;
  Environment& environment = replica_.environment;
  // It takes the new build up with its first install, and can serve with the old one until then.
  const uint64_t release = welcome.fingerprint.release.id;
  if (release != environment.guest_release().id && !replica_.follower.is_ready_for(release)) {
    replica_.follower.want(welcome.fingerprint, welcome.record.primary.address);
    hang_up();
    return true;
  }
  replica_.meet_partner(welcome.terms);
  environment.guard_cut(0, 0, 0);  // the primary will use its batches' numbers again
  replica_.kept_guest.emplace(std::move(guest_));
  replica_.guest.emplace(environment, environment, replica_.secret,
                         replica_.settings.max_connections);
  become(RoleName::kBackup,
         fmt::format("Joining {} in epoch {}.", welcome.record.primary.name, welcome.record.epoch));
  return true;
}

void Standby::describe(Status& status) const {
  status.role = "standby";
  status.note = fmt::format("Keeping its state until {} has a backup or serves alone.",
                            session_.record().primary.name);
  if (guest_is_stuck() && !disk_counts()) {
    status.note +=
        " Its guest is stuck, so it can't join. Let that run again, start a third machine, or see "
        "the runbook.";
  }
}

}  // namespace abreast::replica
