#include "protocol/roles/standby.h"

#include <fmt/core.h>

#include "protocol/datapath/batcher.h"

namespace abreast::replica {
namespace {

constexpr Duration kWelcomeComesWithin = 4s;
constexpr Duration kDialEvery = 300ms;
constexpr Duration kGuestParksWithin = 1s;
// A primary may refuse all joiners for nearly as long, and whoever dials next would get the place.
constexpr Duration kLivingSpareGoesFirstFor = 10s;
constexpr Duration kSpareIsGoneAfter = 3s;

}  // namespace

// Once a later commit than its first cut has been cleared, a joiner's guest can win no vote. None
// needs it either, since a keeper's tail then reaches the joiner's shadow.
bool Standby::has_place(const Replica& replica) {
  const ArbiterSession& session = replica.session.value();
  const Record& record = session.record();
  const store::Position epoch_began{record.restoration, record.epoch, 0};
  const bool has_joined = !record.backup && epoch_began.leads_to(session.state()) &&
                          session.state() != record.end_of_epoch();
  return record.names(replica.self) ||
         (has_joined && replica.seats.table().floor() <= session.state());
}

Standby::Standby(Replica& replica)
    : Role(replica),
      guest_(replica.kept_guest ? replica.guest.emplace(std::move(*replica.kept_guest))
                                : *replica.guest),
      session_(*replica.session) {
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
  if (!is_enrolled()) unenrolled_at_ = replica_.clocks.awake;
  if (record.primary == replica_.self) {
    become(RoleName::kPrimary,
           fmt::format("Taking over in epoch {}: {}.", record.epoch, record.reason));
  } else if (!has_place(replica_)) {
    if (record.backup) replica_.other_spare_fed_at = Time::min();  // that one has its place now
    become(RoleName::kSpare,
           fmt::format("{} has gone on without this replica.", record.primary.name));
  } else if (winner_is_silent()) {
    session_.is_stale() ? catch_up() : claim();
  } else {
    session_.withdraw_claim();
    if (may_rejoin()) rejoin();
  }
  if (successor()) return now;
  if (is_calling_ && now > dialled_at_ + kWelcomeComesWithin) hang_up();
  session_.advance(replica_.settings.touch_interval);
  if (replica_.health.triage.is_fit_to_join()) return now + replica_.settings.heartbeat;
  return std::min(replica_.health.gateway_probe.probe(), now + replica_.settings.heartbeat);
}

// The news of the record may come ahead of the winner's own word. One that was enrolled just as it
// gave up a join is a backup without a link, and a primary that is well puts it out at once.
bool Standby::winner_is_silent() const {
  if (is_enrolled()) {
    return replica_.seats.table().holder_of(Place::kPrimary) == nullptr ||
           replica_.clocks.awake > unenrolled_at_ + kSeatIsSilentAfter;
  }
  return replica_.seats.primary_is_lost() &&
         replica_.clocks.now > session_.epoch_began_at() + kSeatIsSilentAfter;
}

void Standby::claim() {
  if (session_.swapping() || !session_.arbiter_answers()) return;
  session_.swap(replica_.eviction("the primary was silent"));
}

// A keeper has what its guest lacks. An install needs that parked.
void Standby::catch_up() {
  if (!guest_is_at_rest() && !guest_is_stuck()) return bring_guest_to_rest();
  hang_up();
  replica_.guest_is_at_rest = guest_is_at_rest();
  become(RoleName::kSpare, "The primary is lost, and has released more than this guest has.");
}

// A warm spare goes first, since this may be the machine that is at fault. For the same reason, it
// may not have heard that spare lately.
bool Standby::may_rejoin() const {
  const auto could_join = [&](const OtherSeat& seat) {
    return seat.name != session_.record().primary.name && seat.runs_guest && seat.can_keep &&
           !seat.is_leaving && seat.silent_for < kSpareIsGoneAfter;
  };
  const bool clients_are_served = !replica_.settings.pause_when_alone &&
                                  std::ranges::any_of(replica_.seats.others(), could_join);
  const Duration deference = !replica_.has_warm_spare ? Duration{}
                             : clients_are_served     ? kLivingSpareGoesFirstFor
                                                      : tuning::kWarmSpareJoinsWithin;
  return !replica_.leaving && !session_.swapping() && replica_.health.triage.is_fit_to_join() &&
         replica_.clocks.now >= session_.epoch_began_at() + deference;
}

// Until then a keeper's tail needs this machine's state.
bool Standby::two_others_are_whole() const {
  return !replica_.seats.primary_is_lost() &&
         std::ranges::any_of(replica_.seats.others(), [&](const OtherSeat& seat) {
           return seat.name != session_.record().primary.name && seat.counts && seat.is_heard &&
                  seat.tail.is_whole && seat.tail.last().epoch == session_.record().epoch;
         });
}

void Standby::rejoin() {
  if (!guest_is_at_rest()) return bring_guest_to_rest();
  if (is_calling_ ||
      replica_.clocks.now < std::max(dialled_at_, replica_.join_failed_at) + kDialEvery)
    return;
  is_calling_ = true;
  dialled_at_ = replica_.clocks.now;
  replica_.environment.dial(session_.record().primary.address);
}

// An install needs a guest that is parked, with no batch ahead of it. A stuck one may yet run
// again, so it is given up only if the service can do without it (rule 26).
void Standby::bring_guest_to_rest() {
  if (!parking_since_) {
    parking_since_ = replica_.clocks.awake;
    guest_.set_follows(false);
    Batcher(replica_.environment, guest_, replica_.clocks, replica_.service_clock)
        .issue(wire::Batch::kCut, {.has_backup = true});
  }
  if (guest_.parked()) {
    guest_.resume();
  } else if (guest_is_stuck() && !guest_is_needed()) {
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

void Standby::on_link_down(const std::string& /*reason*/) { hang_up(); }

void Standby::hang_up() {
  replica_.environment.hang_up();
  is_calling_ = false;
}

bool Standby::on_message(const Message& message) {
  if (message.epoch != session_.record().epoch) return false;
  const auto* welcome = std::get_if<Welcome>(&message.body);
  return is_calling_ && welcome != nullptr && on_welcome(*welcome);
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
  status.note =
      fmt::format("Keeping its state until {} has a backup again.", session_.record().primary.name);
  if (replica_.seats.primary_is_lost() && !replica_.seats.hears_second()) {
    status.note = fmt::format(
        "The service is down: {} is lost, and no second seat can vouch that this replica has all "
        "that clients were told. Start the other machines. If they have lost their states, "
        "`abreast restore-record --revive` serves this one's.",
        session_.record().primary.name);
  } else if (guest_is_stuck() && guest_is_needed()) {
    status.note +=
        " Its guest is stuck, so it can't join. Let that run again, start a third machine, or see "
        "the runbook.";
  }
}

}  // namespace abreast::replica
