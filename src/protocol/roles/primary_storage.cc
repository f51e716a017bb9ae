// The primary's storage: checkpoints for the disks, the clearance of output, and the record's list
// of the disks that count.
#include <fmt/format.h>

#include "protocol/flow/tuning.h"
#include "protocol/roles/primary.h"

namespace abreast::replica {

// The address has been announced by then.
constexpr Duration kLoneSwapWaitsFor = 50ms;

void Primary::update_clearance() {
  const Record& record = session_.record();
  OutputGate& gate = replica_.outflow.gate();
  disks_.on_own(replica_.disk.saved());
  disks_.update(record, !session_.swapping(), last_cut_.batch, session_.noted_batch());
  session_.note_partners_saved(disks_.partner(), disks_.partners_position());
  if (peer_ && peer_->last_ack().leaving == Leaving::kAsked) disks_.on_partner_leaving();
  disks_.clear_by_log(input_log_.synced_through());
  replica_.disk.set_awaited(disks_.awaits_own());
  gate.open_through(disks_.cleared_batch());
  const bool logs_keep_up =
      disks_.logs_lead_on_from(disks_.cleared_batch(), input_log_.needs_checkpoint_of());
  if (disks_.cleared_batch() > cleared_batch_ || gate.covered() <= cleared_batch_ || logs_keep_up)
    cleared_at_ = replica_.clocks.awake;
  cleared_batch_ = disks_.cleared_batch();
  answer_waits_.on_gate({std::max(cleared_batch_, disks_.clearance().with_backups_log),
                         !output_leaves_by_log(), replica_.outflow.discards()},
                        replica_.clocks.now);
  if (replica_.outflow.discards() && switchover_phase_ != SwitchoverPhase::kDemoted)
    send_clearance();
}

// Before anything is streamed that the partner may release.
void Primary::meet_partners_disk() {
  disks_.on_partner(peer_->member().value_or(Member{}), replica_.clocks.now);
  sent_clearance_.reset();
  sent_repeats_ = wire::Repeats::kNever;
  update_clearance();
}

// After keep_authority(), so that the record is this replica's.
void Primary::keep_disks() {
  update_clearance();
  change_disks();
  // Nothing leaves beside a standby, and the two judge each other by the pace of their writes.
  if (!session_.record().standby)
    session_.hasten_notice(deploy_.is_under_way() ? UINT64_MAX : replica_.outflow.gate().covered());
  if (!may_replace_for_disk()) return;
  replica_.replaced_for_disk_at = replica_.clocks.now;
  is_replacing_backup_ = !disks_.own_absence();
  if (is_replacing_backup_) return;
  replica_.environment.log("This machine's disk doesn't count, so it makes way for the spare.");
  replica_.switchover.ask(replica_.clocks.now);
}

void Primary::send_clearance() {
  const Clearance& clearance = disks_.clearance();
  const bool is_needless = !sent_clearance_ && !disks_.holds_output();
  if (is_needless || sent_clearance_ == clearance) return;
  sent_clearance_ = clearance;
  peer_->send(0, clearance);
}

// A replica that has been put out keeps its disk's place for as long as it keeps its own.
void Primary::change_disks() {
  const Record& record = session_.record();
  const bool may_release =
      record.backup || (!record.standby && !replica_.settings.pause_when_alone);
  const bool may_swap = !founding_ && !session_.swapping() &&
                        (may_release || record.disks.empty()) &&
                        switchover_phase_ != SwitchoverPhase::kDemoted &&
                        session_.trust() == ArbiterSession::Trust::kSound;
  std::vector<Disk> wanted = disks_.wanted(record, replica_.clocks.now);
  // A backup that is in trouble may be about to claim the service, and its disk with it.
  if (wanted == record.disks || !may_swap ||
      (record.backup && (peer_fault() || peer_->is_overdue())))
    return disks_wanted_since_.reset();
  // A swap that goes unanswered silences this replica. A silent arbiter does that to a lone one
  // anyway, whose clients have no time for a slow one's answer.
  if (!disks_wanted_since_) {
    disks_wanted_since_ = replica_.clocks.now;
    session_.touch_now();
  }
  if (session_.vouched_at() < *disks_wanted_since_ &&
      (record.backup || replica_.clocks.now < *disks_wanted_since_ + kLoneSwapWaitsFor))
    return;
  std::vector<std::string> names;
  names.reserve(wanted.size());
  for (const Disk& disk : wanted) names.push_back(disk.machine);
  replica_.environment.log(
      names.empty() ? "This machine has no storage, so no disk counts from now on."
                    : fmt::format("The disks that count are to be: {}.", fmt::join(names, ", ")));
  Record next = record;
  next.disks = std::move(wanted);
  ++next.disks_changed;
  session_.swap(std::move(next));
  replica_.egress.set_lease(lease_until());
  disks_wanted_since_.reset();
}

// The spare's disk may be no better, so this is not tried often.
bool Primary::may_replace_for_disk() const {
  const bool one_is_struck = disks_obstacle() == Obstacle::kDiskStruck &&
                             !(disks_.own_absence() && disks_.partners_absence()) &&
                             session_.record().disks.size() == 1;
  return (one_is_struck || disks_.needs_another_machine(session_.record())) && is_in_step() &&
         peer_->last_ack().spare == Warmth::kWarm && !replica_.switchover.under_way() &&
         replica_.clocks.now > replica_.replaced_for_disk_at + tuning::kReplaceForDiskEvery;
}

// The operator is told of it, as a client is of its answer. In a switchover's pause there may never
// be another batch.
bool Primary::give(const wire::Order& order) {
  if (paused() || deploy_.holds_input() || !batcher_.add(order)) return false;
  last_orders_batch_ = guest_.last_fed() + 1;
  replica_.outflow.gate().cover(last_orders_batch_);
  return true;
}

// Only a twin's agreement shows what the runtime can't see, so a lone replica logs nothing.
void Primary::log_batch(const wire::Consumed& consumed) {
  const Record& record = session_.record();
  const bool has_twin = replica_.outflow.discards() && batcher_.mirroring();
  const bool may_be_failing = consumed.handles_fault != 0 || consumed.setbacks != 0 ||
                              consumed.deadlocks != 0 || last_cut_.may_be_dying != 0;
  const bool is_known =
      consumed.repeats == wire::Repeats::kExactly || replica_.settings.logs_unread_code;
  const bool is_logged = is_known && has_twin && record.backup && disks_.both_count() &&
                         !may_be_failing && !deploy_.is_under_way() &&
                         !miscompare_rate_.is_high(replica_.clocks.now);
  const BatchFacts facts{{consumed.batch, is_logged ? consumed.repeats : wire::Repeats::kNever},
                         guest_.draws()};
  input_log_.on_facts(facts);
  input_log_.seal_through(consumed.batch, record, peer_ ? peer_->epoch() : 0, false);
  if (!has_twin) return;
  if (std::exchange(sent_repeats_, facts.head.repeats) != facts.head.repeats ||
      !facts.draws.empty())
    peer_->send(0, facts);
}

// Or it will, once the checkpoints that have been cut are on the disks.
bool Primary::output_leaves_by_log() const {
  return disks_.logs_lead_on_from(last_cut_.batch, input_log_.needs_checkpoint_of());
}

// When the disks next need a checkpoint.
Time Primary::next_save() const {
  if (!disks_.holds_output()) return Time::max();
  const uint64_t needed = replica_.outflow.gate().covered();
  const Duration spacing = replica_.settings.checkpoint_spacing;
  if (needed > last_cut_.batch && output_leaves_by_log() && !save_is_requested_)
    return last_cut_at_ + replica_.settings.save_beside_log_every;
  if (needed > last_cut_.batch || save_is_requested_) {
    // The checkpoints that queue behind a sync share the next, so a slow disk needs fewer.
    const Duration gap =
        std::min(spacing, std::max(tuning::kSaveSpacing, disk_wait() / tuning::kSavesInSlowSync));
    // A guest that is behind needs most of its time. For a pair, the checkpointer sees to that.
    return last_cut_at_ + (has_cut() ? gap : std::max(gap, controller_.checkpoint_rest({})));
  }
  // A disk that was behind, or failing, has left checkpoints out.
  const bool is_behind =
      !disks_.have_saved(needed) || disks_.own_absence() || disks_.partners_absence();
  // Only a save shows that the guest outruns a joiner, and each must fit the link's queue.
  const bool resyncs = checkpointer_ && !has_cut() && !controller_.pushes_back();
  return last_cut_at_ + (is_behind || resyncs ? tuning::kSaveAgainAfter : tuning::kIdleSaveEvery);
}

// Until a joiner's first cut, checkpoints go to this machine's disk alone. A server that is still
// filling its memory is spared the tracking, unless somebody waits.
bool Primary::saves_alone() const {
  return replica_.settings.stores && !has_cut() && started() && !keeps_way_back() &&
         replica_.clocks.now >= may_save_at_ &&
         (has_listened_ || has_dialled_ || !replica_.outflow.gate().empty() ||
          last_cut_.batch != 0);
}

// Says when to call again at the latest.
Time Primary::keep_saving() {
  const Time due = next_save();
  const bool is_due = replica_.clocks.now >= due;
  if (has_cut() && is_due) {
    checkpointer_->request_for_disks(replica_.outflow.gate().covered() > last_cut_.batch &&
                                     !output_leaves_by_log());
  }
  if (saves_alone()) replica_.environment.keep_saving_image();
  return is_due ? Time::max() : due;
}

bool Primary::wants_cut_alone() const {
  return saves_alone() && save_step_ == SaveStep::kIdle && !guest_.parked() &&
         replica_.clocks.now >= next_save();
}

void Primary::cut_alone() {
  save_step_ = SaveStep::kParking;
  issue_batch(wire::Batch::kCut);
}

// Says whether the guest is parked at such a cut.
bool Primary::save_alone() {
  if (save_step_ != SaveStep::kParking || guest_.consumed() != last_cut_.batch) return false;
  save_step_ = SaveStep::kCapturing;
  replica_.disk.describe(session_.record(), last_cut_, guest_);
  replica_.environment.keep_saving_image();
  replica_.environment.save_image();
  return true;
}

// The capture is over, or its sender has been ended.
void Primary::end_save() {
  if (std::exchange(save_step_, SaveStep::kIdle) != SaveStep::kCapturing) return;
  answer_waits_.on_checkpoint(last_cut_.batch, replica_.clocks.now);
  counts_.paused.add(replica_.clocks.now - last_cut_at_);
  last_cut_at_ = replica_.clocks.now;  // a resync needs the time in between
  batcher_.guest_resumed();
  if (guest_.parked()) guest_.resume();
}

// A checkpoint of a server that is on its way out would only bring it back to die.
void Primary::watch_for_death(const wire::Consumed& consumed) {
  if (std::exchange(is_listening_, consumed.not_listening == 0))
    listened_at_ = replica_.clocks.awake;
  if (consumed.batch != last_cut_.batch) return;
  const bool has_just_closed =
      !is_listening_ && replica_.clocks.awake < listened_at_ + tuning::kServerEndsWithin;
  last_cut_.may_be_dying = consumed.handles_fault != 0 || has_just_closed ||
                           replica_.crash_trial.is_too_soon_to_save(consumed, last_cut_.stamp_ns);
}

// Until the disks have this replica's state, a suspect's deadlock can't be undone, and no answer
// leaves anyway.
void Primary::try_next_suspect() {
  CrashTrial& trial = replica_.crash_trial;
  const std::optional<uint64_t> awaited = trial.awaited_batch();
  if (disks_.cleared_batch() < std::max(awaited.value_or(0), first_batch_)) return;
  if (awaited) trial.on_awaited_batch_saved();
  if (!takes_input() || !batcher_.empty()) return;
  const auto packets = trial.next_packets(guest_.last_fed() + 1);
  if (!packets) return;
  for (const UnsavedPacket& each : *packets) {
    if (const auto packet = wire::parse_packet(each.bytes))
      batcher_.add(each.next_hop, *packet, Duration{}, false);
  }
  issue_batch(0);
  replica_.outflow.gate().cover(guest_.last_fed());
  save_is_requested_ = true;  // the input log would put it off
}

void Primary::tell_of_convictions() {
  const Offenders& offenders = replica_.crash_trial.offenders();
  if (std::exchange(told_convictions_, offenders.added()) != offenders.added())
    peer_->send(0, Convictions{offenders.convictions()});
}

// Or the client's repeat would crash one machine after another, each of which has a backup by then.
// Even a twin that runs may hear of the death before it has had the fatal batch.
void Primary::hand_on(const CrashTrial& trial) {
  const bool twin_runs = batcher_.mirroring() && !twin_rests();
  if (!peer_ || !has_cut() || (twin_runs && !trial.follows_crash() && !has_handed_on_trial_))
    return;
  const Buffer turns = trial.hand_on();
  if (std::exchange(has_handed_on_trial_, !turns.empty()) || !turns.empty())
    peer_->send(0, CrashSuspects{trial.timing(), turns});
}

// A server that dies slowly is taken to be stuck, and is replaced before its end.
void Primary::foresee_crash(bool handles_fault) {
  if (std::exchange(handles_fault_, handles_fault) == handles_fault) return;
  if (!handles_fault) return hand_on(CrashTrial(replica_.environment, replica_.clocks));
  CrashTrial trial = replica_.crash_trial;
  trial.on_guest_lost(Death::kCrash);
  hand_on(trial);
}

// The sender that had no link has failed.
void Primary::restart_saving() {
  replica_.environment.hang_up();
  end_save();
  may_save_at_ = replica_.clocks.now + tuning::kIdleSaveEvery;
}

Obstacle Primary::disks_obstacle() const {
  if (disks_.lacks_storage()) return Obstacle::kReplicaWithoutStorage;
  const std::optional<DiskHealth> absence =
      std::max(disks_.own_absence(), disks_.partners_absence());
  if (!absence || !disks_.holds_output()) return Obstacle::kNone;
  return absence == DiskHealth::kCatchingUp ? Obstacle::kDiskCatchingUp : Obstacle::kDiskStruck;
}

void Primary::describe_disks(Status& status) const {
  status.uses_input_log = output_leaves_by_log();
  // The standby may yet take over with the state that it had, and a joiner with that of its cut.
  const bool is_changing = is_pairing() || (has_cut() && !session_.record().backup);
  status.has_unsaved_order = (is_changing ? 0 : disks_.cleared_batch()) < last_orders_batch_;
  const bool has_none = replica_.settings.stores && session_.record().disks.empty();
  if (!status.serving || (!has_none && disk_wait() < tuning::kNotServingOnceDisksTake)) return;
  status.serving = status.is_protected = false;
  status.note = replica_.disk.saved().state == DiskHealth::kFailing
                    ? "No answer can leave, since this machine's disk is failing and no other "
                      "counts. Give it room, or start a machine whose disk is sound."
                : !replica_.settings.stores && !session_.record().backup
                    ? "No answer can leave, since this machine has no storage, and the disk that "
                      "counts is gone. Start another machine."
                : disks_.needs_another_machine(session_.record())
                    ? "No answer can leave, since neither replica has storage, and the disk that "
                      "counts is gone. Start its machine, or another that has storage. If that "
                      "stays a spare, stop the backup."
                : session_.record().disks.size() == 1 &&
                        session_.silent_for() >= tuning::kNotServingOnceDisksTake
                    ? "No answer can leave, since only one disk counts, and etcd is not confirming "
                      "how far that has come."
                    : "Waiting for a checkpoint to reach the disks.";
}

}  // namespace abreast::replica
