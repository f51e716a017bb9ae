// The primary's authority: the record, who may release, and until when.
#include <fmt/core.h>

#include "protocol/flow/tuning.h"
#include "protocol/roles/primary.h"

namespace abreast::replica {

constexpr Duration kTouchEveryAlone = 100ms;
// How long the arbiter's word lasts, and a second seat's. No answer rests on it, since a seat that
// has helped a successor keeps no commit of this replica's. It ends a claim to the address.
constexpr Duration kArbiterLeaseLasts = 750ms;
// Since the old primary was last heard: by then clients have repeated what it took with it.
constexpr Duration kClientsHaveRepeatedAfter = 700ms;
constexpr uint64_t kAnswersOfBusyTakeover = 2000;
constexpr const char* kResyncStoodStill =
    "its copy stood still, as on a path that drops packets of the link's full MTU";

void Primary::keep_authority() {
  keep_session();
  if (successor()) return;
  session_.advance(touch_interval());
  replica_.egress.follow_clock(replica_.service_clock.stamp(replica_.clocks.now));
  replica_.egress.set_lease(lease_until());
}

Duration Primary::touch_interval() const {
  return session_.record().backup ? replica_.settings.touch_interval : kTouchEveryAlone;
}

Time Primary::arbiter_allows_until() const {
  const Settings& settings = replica_.settings;
  if (founding_ || session_.trust() == ArbiterSession::Trust::kForeign) return Time::min();
  Time by_arbiter = session_.vouched_at() + kArbiterLeaseLasts;
  if (!session_.record().backup) {
    if (awaits_backup()) return Time::min();
    const Seats& seats = replica_.seats;
    return seats.needs_second() ? std::min(by_arbiter, seats.backed_until()) : by_arbiter;
  }
  return settings.pause_without_arbiter ? by_arbiter : Time::max();
}

Time Primary::lease_until() const {
  if (session_.is_silenced_by_swap() || is_demoted()) return Time::min();
  if (!session_.record().backup) return arbiter_allows_until();
  return std::min(peer_ ? peer_->lease_until() : Time::min(), arbiter_allows_until());
}

Time Primary::grant_until() const {
  if (backups_tenure_ == Tenure::kEnding || is_releasing_) return Time::min();
  return std::min(arbiter_allows_until(), replica_.clocks.now + controller_.longest_lease());
}

// A backup whose withdrawal has come over the link has not been put back, or that would have
// broken.
void Primary::stand(Standing& standing) const {
  standing.yields = is_demoted() || (peer_ && peer_->has_withdrawn()) || triage_.makes_way() ||
                    session_.answer_is_overdue(replica_.settings.peer_timeout / 2);
  if (peer_ && peer_->member() == session_.record().backup) standing.reported = &peer_->reported();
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
  // It can claim nothing, and a partner that hears its heartbeats would wait for it.
  if (peer_ && session_.has_gone_back()) {
    note_ = "Hanging up, since this machine has been put back to an earlier moment.";
    drop_peer();
  }
  if (peer_ && peer_->epoch() != record.epoch) {
    note_ = fmt::format("Without a backup in epoch {}: {}.", record.epoch, record.reason);
    drop_peer();
  }
  if (record.backup) {
    keep_backup();
  } else if (peer_) {
    keep_joiner();
  }
}

void Primary::note_spare(const HeartbeatAck& ack) {
  if (!session_.record().backup) return;
  replica_.note_spare(ack.spare);
  replica_.has_warm_spare |= ack.counts_on_spare != 0;
}

// A joiner's guest is slow at first. On top of a takeover's backlog, clients would time out again.
bool Primary::lets_joiner_cut() const {
  const bool drains = takeover_ && answers_ > kAnswersOfBusyTakeover &&
                      replica_.clocks.now < replica_.primary_heard_at + kClientsHaveRepeatedAfter;
  return clients_await_joiner() || (controller_.lets_joiner_cut() && !drains);
}

// Only once the guest is up, so a server that can't start doesn't use up the operator's word.
void Primary::claim_first_epoch() {
  if (session_.trust() != ArbiterSession::Trust::kSound) {
    return become(RoleName::kSpare, "The record changed before the service had started.");
  }
  if (!started()) return;
  session_.swap(session_.with_only(replica_.self, "the service started"));
}

// The loser has nearly all of the state. And a joiner that the guest outruns may be starved.
bool Primary::joiner_is_in_way() const {
  if (stage_ != PartnerStage::kCopying || clients_await_joiner()) return false;
  const Word* standby = replica_.seats.table().holder_of(Place::kStandby);
  return std::ranges::any_of(replica_.seats.others(), [&](const OtherSeat& seat) {
    return seat.name != peer_->member().value().name && seat.runs_guest && is_fit(seat) &&
           (checkpointer_->outruns_joiner() || (standby != nullptr && standby->name == seat.name));
  });
}

// The others have all that clients were told: a keeper alone, or with the loser's base.
bool Primary::joiner_can_wait() const {
  const KeeperChoice& keeper = durability_.keeper();
  const std::span<const OtherSeat> seats = replica_.seats.others();
  return !clients_await_joiner() && keeper.stands_in() &&
         (keeper.status().is_whole ||
          (seats.size() + 1 == kSeats && std::ranges::all_of(seats, &OtherSeat::is_heard)));
}

void Primary::keep_joiner() {
  if (peer_->member())
    joiners_turn_.update(replica_.clocks.awake, peer_->member()->name, joiner_is_in_way());
  std::optional<std::string> fault = peer_fault();
  backups_tenure_ = fault ? Tenure::kEnding : Tenure::kWelcome;
  if (fault) {
    if (peer_->may_release() && partner_releases()) return;
    note_ = fmt::format("A backup could not join: {}.", *fault);
    session_.never_mind();
    return drop_peer();
  }
  // One that is about to be given up for its silence would only cost an epoch.
  if (stage_ != PartnerStage::kInstalled || peer_->is_overdue() ||
      !replica_.seats.counts(peer_->member().value().name) || !session_.arbiter_answers())
    return;
  // Answers will wait for its disk, if this machine has none.
  if (!replica_.settings.stores && durability_.partners_absence() == DiskHealth::kCatchingUp)
    return;
  Record next = session_.record();
  next.backup = peer_->member();
  next.standby.reset();
  replica_.forget_spare();
  replica_.environment.log(
      fmt::format("{} has caught up, and enters the record.", next.backup->name));
  session_.swap(std::move(next));
}

void Primary::keep_backup() {
  joiners_turn_ = {};
  // It may have given its guest up before it saw the record.
  if (stage_ == PartnerStage::kInstalled && replica_.seats.table().holder_of(Place::kBackup))
    enter(PartnerStage::kEnrolled);
  std::optional<std::string> fault = peer_fault();
  if (!fault) peer_->is_overdue() ? session_.prepare_to_swap() : session_.never_mind();
  // A sick primary still asks, to learn soon that it has been replaced.
  const bool may_part = fault && session_.arbiter_answers();
  if (!may_part) triage_.never_mind();
  const bool drops = may_part && triage_.may_put_out() &&
                     !(peer_ && suspicion_.spares_backup(peer_->unheard_for()));
  backups_tenure_ = drops ? Tenure::kEnding : Tenure::kWelcome;
  // One machine releases at a time.
  if (!drops || (peer_ && peer_->may_release())) return;
  if (replica_.has_warm_spare) triage_.on_trying_without(session_.record().backup->name);
  session_.swap(replica_.eviction(*fault));
}

void Primary::drop_peer() {
  controller_.on_backup_gone();
  joiners_turn_.on_joiner_gone();
  delivery_probe_.on_backup_gone();
  replica_.health.path_probe.on_backup_gone();
  replica_.health.on_partner_gone();
  replica_.environment.log(note_);
  replica_.environment.hang_up();
  end_save();
  if (checkpointer_) checkpointer_->abandon();
  durability_.on_partner_gone();
  replica_.switchover.fail(session_.record().reason);
  resume_releasing();
  backups_tenure_ = Tenure::kWelcome;
  is_replacing_backup_ = false;
  dial_back_.reset();
  stream_.reset();
  checkpointer_.reset();
  peer_.reset();
  enter(PartnerStage::kNone);
}

// The revival may be written and its answer lost, so the old pair must not serve again meanwhile.
bool Primary::prepare_to_revive() {
  if (founding_) return false;
  if (peer_) peer_->lose("an operator gave it up");
  replica_.egress.silence();
  return true;
}

// Without it, no answer would leave unless the third seat kept the commits.
bool Primary::backup_may_leave() const {
  return backups_parting_.is_safe() &&
         (stage_ < PartnerStage::kEnrolled ||
          std::ranges::any_of(replica_.seats.others(), [&](const OtherSeat& seat) {
            return is_fit(seat) && seat.name != peer_->member().value().name;
          }));
}

std::optional<std::string> Primary::peer_fault() const {
  if (!peer_) return "the backup was gone";
  // A joiner would wait for this machine, and never take its place.
  if (stall_ == Stall::kGuest) return "this machine was making way";
  if (auto fault = peer_->fault(backup_may_leave())) return fault;
  if (checkpointer_ && checkpointer_->resync_is_stuck()) return kResyncStoodStill;
  if (stage_ == PartnerStage::kCopying &&
      joiners_turn_.is_over(replica_.clocks.awake, peer_->member().value().name))
    return "it was slow, and another machine is to try";
  if (paused() && checkpointer_->still_for() > replica_.settings.hold_limit) {
    return "a switchover took too long";
  }
  if (is_replacing_backup_) return "its disk was slow, full or failing";
  // One that leaves for want of memory may stand still, which is no fault of the link's.
  if (auto cause = controller_.backup_must_go())
    return peer_->fault(/*may_leave=*/true).value_or(replica::describe(*cause));
  return std::nullopt;
}

bool Primary::accepts_link() const {
  if (deploy_.holds_guest() || keeps_way_back() || !replica_.has_room_for_shadow) return false;
  // A new service's resync would stand still until its first checkpoint was on the disk.
  if (first_epoch_ == 0 && replica_.disk.saved().state == DiskHealth::kCatchingUp) return false;
  return replica_.settings.mode != Mode::kSolo && !peer_ && !founding_ && !session_.swapping() &&
         !session_.record().backup && session_.trust() == ArbiterSession::Trust::kSound &&
         (awaits_backup() ||
          (started() && (controller_.admits_backup() || clients_await_joiner())));
}

void Primary::on_link_up() {
  enter(PartnerStage::kGreeting);
  peer_.emplace(replica_.environment, replica_.clocks, replica_.settings, session_.record().epoch,
                std::nullopt);
  peer_->send(0, Welcome{session_.record(), session_.version(), replica_.secret,
                         replica_.environment.guest_fingerprint(), replica_.settings.mode,
                         replica_.history, terms_of(replica_.settings)});
}

void Primary::on_link_down(const std::string& reason) {
  if (peer_) return peer_->lose(reason);
  replica_.environment.log(fmt::format("Cannot save the image: {}.", reason));
  if (deploy_.holds_guest()) give_up_deploy("This machine could not save its checkpoint.");
  deploy_.saver_failed = deploy_.holds_guest();
  if (!deploy_.saver_failed) restart_saving();
}

void Primary::on_guest_lost(const std::string& how) {
  const bool is_only_copy =
      replica_.settings.mode == Mode::kSolo
          ? replica_.disk.saved().position.batch == 0 && first_epoch_ == 0
          : first_epoch_ == 0 && durability_.cleared().batch == 0 && !has_cut();
  if (is_only_copy && !session_.swapping()) {
    return replica_.environment.fail(
        fmt::format("The guest {}, and no backup has its state.", how));
  }
  hand_on(replica_.crash_trial);
  if (peer_) peer_->send(0, GuestLost{});
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica steps down.", how));
}

// Without a backup by design, it has nobody to wait for.
bool Primary::may_end() const {
  return replica_.settings.mode == Mode::kSolo ||
         (session_.record().epoch == 0 && !session_.swapping());
}

void Primary::inherit(const InheritedLink& link) {
  stage_ = PartnerStage::kEnrolled;
  peer_.emplace(replica_.environment, replica_.clocks, replica_.settings, session_.record().epoch,
                session_.record().backup.value_or(Member{}));
  peer_->send(0, Promoted{session_.version()});
  peer_->on_demoted(link.demoted, link.demoted_at);
  if (link.lost) on_link_down(kLostInSwitchover);
  start_checkpointer(Checkpointer::Start::kEqual);
  controller_.on_paired(peer_->member().value().name);
  runaway_guard_.backup_consumed(
      {.runaway_threads = link.cut.runaway_threads, .deadlocks = link.cut.deadlocks});
  replica_.outflow.discard();
  is_releasing_ = false;
  comparator_.commit(lockstep::Comparator::Mode::kAlone);
  comparator_.count_all_as_inherited();
  last_cut_ = link.cut;
  last_cut_at_ = replica_.clocks.now;
  meet_partners_disk(/*is_in_step=*/true);
  owed_batch_ = wire::Batch::kSwitchedOver;  // nothing was lost, so nothing is sent again
}

// Either replica may have been asked.
bool Primary::wants_switchover() const {
  return replica_.switchover.asked() || (peer_ && peer_->last_ack().asks_for_switchover != 0);
}

bool Primary::may_switch_over() const {
  if (replica_.crash_trial.is_under_way()) return false;  // the successor would begin it anew
  if (!wants_switchover() || !is_in_step()) return false;
  if (owed_batch_) return false;  // no batch may follow the last cut
  if (deploy_.is_under_way()) return false;
  if (durability_.partners_absence() == DiskHealth::kFailing) return false;  // it could not promise
  // The pause lasts until the last cut is cleared, which a slow disk would take too long over.
  if (durability_.keeper().stands_in() && durability_.keeper().kept() == 0) return false;
  // A primary that distrusts the arbiter would ignore the new record, and grant no lease under it.
  if (session_.trust() != ArbiterSession::Trust::kSound) return false;
  const HeartbeatAck& ack = peer_->last_ack();
  if (ack.detours != 0 || delivery_probe_.wants_detour() || delivery_probe_.doubts_backup())
    return false;
  if (replica_.health.echo_probe.backup_is_deaf()) return false;
  return ack.ready_for_switchover != 0 && ack.obstacle == Obstacle::kNone &&
         (ack.reaches_clients != 0 || !replica_.health.gateway_probe.answers());
}

void Primary::demote_if_still() {
  if (!checkpointer_->stands_still() || session_.swapping() ||
      durability_.safe_through() < std::min(last_cut_.batch, replica_.outflow.gate().covered()))
    return;
  rto_recovery_.end();
  note_released();
  demoted_ = {replica_.clocks.now.time_since_epoch().count(),
              peer_->round_trip().timeout(replica_.settings).count()};
  peer_->send(checkpointer_->last_cut(), demoted_);
  enter(PartnerStage::kDemoted);
  replica_.egress.silence();
}

// The arbiter would say the same, a round trip later. A backup's place gives no authority, so the
// new primary's word for it is enough.
bool Primary::on_promoted(const Promoted& promoted, uint64_t epoch) {
  if (!is_demoted()) return false;
  if (session_.record().epoch == peer_->epoch()) session_.on_exchanged(epoch, promoted.version);
  keep_session();
  return true;
}

void Primary::step_down() {
  const Record& record = session_.record();
  if (!is_demoted() || record.backup != replica_.self) {
    replica_.primary_heard_at = released_at_;
    return become(record.stands_by(replica_.self) ? RoleName::kStandby : RoleName::kSpare,
                  fmt::format("{} is the primary in epoch {}: {}.", record.primary.name,
                              record.epoch, record.reason));
  }
  replica_.inherited_link.emplace(
      InheritedLink{peer_->lost().has_value(), demoted_, Time(Duration(demoted_.sent_ns))});
  become(RoleName::kBackup,
         fmt::format("Switched over to {} in epoch {}.", record.primary.name, record.epoch));
}

}  // namespace abreast::replica
