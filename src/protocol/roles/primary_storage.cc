// The primary's commits: checkpoints for the disks and a keeper, and the clearance of output.
#include <fmt/format.h>

#include "protocol/flow/tuning.h"
#include "protocol/roles/primary.h"

namespace abreast::replica {

void Primary::update_clearance() {
  // The record has put the backup out, and keep_session() has yet to drop it. Nothing more is
  // cleared until then.
  if (stage_ >= PartnerStage::kEnrolled && !session_.record().backup) return;
  Seats& seats = replica_.seats;
  OutputGate& gate = replica_.outflow.gate();
  durability_.lead({.record = session_.record(),
                    .seats = seats.others(),
                    .may_answer_alone = !seats.needs_second(),
                    .makes_commits = makes_commits(),
                    .makes_way = stall_ != Stall::kNone,
                    .has_joiner = peer_.has_value(),
                    .is_paired = stage_ >= PartnerStage::kEnrolled,
                    .files_are_held = files_are_held(),
                    .last_cut = last_cut_.batch,
                    .covered = gate.covered(),
                    .is_steady = !replica_.is_stopping && !deploy_.is_under_way()});
  seats.note_cleared(durability_.cleared());
  gate.open_through(durability_.safe_through());
  replica_.outflow.set_alone(durability_.is_alone());
  answer_waits_.on_gate(
      {std::max({durability_.safe_through(), durability_.clearance().with_backups_log,
                 durability_.clearance().with_twin}),
       !output_outruns_cuts(), partner_releases()},
      replica_.clocks.now);
  if (partner_releases() && !is_demoted()) send_clearance();
  const std::string& keeper = durability_.keeper().name();
  if (keeper == logged_keeper_) [[likely]]
    return;
  replica_.environment.log(keeper.empty() ? fmt::format("{} keeps no more commits.", logged_keeper_)
                                          : fmt::format("{} keeps the commits for now.", keeper));
  logged_keeper_ = keeper;
}

// Before anything is streamed that the partner may release.
void Primary::meet_partners_disk(bool is_in_step) {
  durability_.on_partner(is_in_step);
  sent_clearance_.reset();
  sent_repeats_ = wire::Repeats::kNever;
  update_clearance();
}

// After keep_authority(), so that the record is this replica's.
void Primary::keep_disks() {
  update_clearance();
  if (storage_is_turned_off() && !session_.swapping() && !is_demoted() &&
      session_.trust() == ArbiterSession::Trust::kSound) {
    replica_.environment.log("Storage is off, since the last machine that had it has given it up.");
    Record next = session_.record();
    next.disks.clear();
    session_.swap(std::move(next));
  }
  if (!may_replace_for_disk()) return;
  replica_.replaced_for_disk_at = replica_.clocks.now;
  is_replacing_backup_ = !durability_.own_absence();
  if (is_replacing_backup_) return;
  replica_.environment.log(
      "This machine's disk is slow or failing, so it makes way for the spare.");
  replica_.switchover.ask(replica_.clocks.now);
}

// Only an operator can do that: by stopping the last replica that has storage, or by starting its
// machine without. Its silence shows nothing.
bool Primary::storage_is_turned_off() const {
  const Record& record = session_.record();
  const auto is_given_up = [&](const Disk& disk) {
    const Acquaintances& acquaintances = replica_.seats.acquaintances();
    const Acquaintance* machine = acquaintances.named(disk.machine);
    const Word* word = machine != nullptr ? acquaintances.heard(*machine) : nullptr;
    return word != nullptr &&
           (word->stance.stores == 0 || (word->stance.is_leaving != 0 && record.standby &&
                                         record.standby->name == disk.machine));
  };
  return durability_.only_keeper_stores() && std::ranges::all_of(record.disks, is_given_up);
}

void Primary::send_clearance() {
  const Clearance& clearance = durability_.clearance();
  if (std::exchange(sent_clearance_, clearance) != clearance) peer_->send(0, clearance);
}

// The spare's disk may be no better, so this is not tried often.
bool Primary::may_replace_for_disk() const {
  return disks_obstacle() == Obstacle::kDiskStruck &&
         !(durability_.own_absence() && durability_.partners_absence()) && is_in_step() &&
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
  const bool has_twin = partner_releases() && batcher_.mirroring();
  const bool may_be_failing = consumed.handles_fault != 0 || consumed.setbacks != 0 ||
                              consumed.deadlocks != 0 || last_cut_.may_be_dying != 0;
  const bool is_known =
      consumed.repeats == wire::Repeats::kExactly || replica_.settings.logs_unread_code;
  const bool is_logged = is_known && has_twin && durability_.may_use_logs() && !may_be_failing &&
                         !deploy_.is_under_way() && !miscompare_rate_.is_high(replica_.clocks.now);
  const BatchFacts facts{{consumed.batch, is_logged ? consumed.repeats : wire::Repeats::kNever},
                         guest_.draws()};
  input_log_.on_facts(facts);
  input_log_.seal_through(consumed.batch, record, peer_ ? peer_->epoch() : 0, false);
  if (!has_twin) return;
  if (std::exchange(sent_repeats_, facts.head.repeats) != facts.head.repeats ||
      !facts.draws.empty())
    peer_->send(0, facts);
}

// By the input log, or because the server has not synced. Or it will, once the checkpoints that
// have been cut are on the disks.
bool Primary::output_outruns_cuts() const {
  return durability_.logs_lead_on_from(last_cut_.batch) ||
         durability_.sync_points().needs_nothing_after(last_cut_.batch);
}

// When the disks, or a keeper, next need a checkpoint.
Time Primary::next_save() const {
  const Time again_at = last_cut_at_ + tuning::kSaveAgainAfter;
  const bool has_taker =
      replica_.settings.stores || durability_.keeper().is_on() || stage_ >= PartnerStage::kEnrolled;
  if (!durability_.holds_output() || !has_taker) {
    const bool is_wanted = durability_.anchor_is_old() || (save_is_requested_ && !has_cut());
    return is_wanted ? again_at : Time::max();
  }
  const bool is_requested = save_is_requested_ || durability_.keeper().wants_checkpoint() ||
                            durability_.sync_points().wants_cut();
  const uint64_t needed = replica_.outflow.gate().covered();
  const Duration spacing = replica_.settings.checkpoint_spacing;
  if (needed > last_cut_.batch && output_outruns_cuts() && !is_requested)
    return last_cut_at_ + replica_.settings.save_beside_log_every;
  if (needed > last_cut_.batch || is_requested) {
    // The disk sets the pace: an earlier checkpoint would only have waited for it.
    if (has_cut() && replica_.disk.saved().position.batch >= last_cut_.batch) return last_cut_at_;
    // Nor is the disk left idle while the next is made.
    const Duration usual = has_cut()
                               ? std::min(replica_.disk.usual_save_time(), tuning::kSaveSpacing)
                               : tuning::kSaveSpacing;
    // The checkpoints that queue behind a sync share the next, so a slow disk needs fewer.
    const Duration gap =
        std::min(spacing, std::max(usual, durability_.wait() / tuning::kSavesInSlowSync));
    // A guest that is behind needs most of its time. For a pair, the checkpointer sees to that.
    return last_cut_at_ + (has_cut() ? gap : std::max(gap, controller_.checkpoint_rest({})));
  }
  // A disk that was behind, or failing, has left checkpoints out.
  const bool is_behind = durability_.safe_through() < needed || durability_.own_absence() ||
                         durability_.partners_absence() || durability_.anchor_is_old();
  // Only a save shows that the guest outruns a joiner, and each must fit the link's queue.
  const bool resyncs = checkpointer_ && !has_cut() && !controller_.pushes_back();
  return is_behind || resyncs ? again_at : last_cut_at_ + tuning::kIdleSaveEvery;
}

// A server that is still filling its memory is spared the tracking, unless somebody waits.
bool Primary::makes_commits() const {
  // Solo mode takes only the one that a failed restart goes back to.
  const bool is_for_trial = deploy_.stage == Deploy::Stage::kCutting || deploy_.holds_guest();
  return (replica_.settings.mode != Mode::kSolo || is_for_trial) && started() &&
         !keeps_way_back() && !session_.has_gone_back() && replica_.has_room_for_shadow &&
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
                                     !output_outruns_cuts());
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
  replica_.disk.describe(session_.record().term(), last_cut_, guest_, durability_.cleared());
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
  if (durability_.safe_through() < std::max(awaited.value_or(0), first_batch_)) return;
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
  const std::optional<DiskHealth> absence =
      std::max(durability_.own_absence(), durability_.partners_absence());
  if (!absence)
    return durability_.is_half_stored() ? Obstacle::kReplicaWithoutStorage : Obstacle::kNone;
  return absence == DiskHealth::kCatchingUp ? Obstacle::kDiskCatchingUp : Obstacle::kDiskStruck;
}

void Primary::describe_disks(Status& status) const {
  status.uses_input_log = input_log_.is_on() && output_outruns_cuts();
  status.has_unsaved_order = durability_.safe_through() < last_orders_batch_;
  status.keeper = durability_.keeper().name();
  if (const std::string& trouble = durability_.keeper().status().trouble;
      status.serving && !trouble.empty() && !peer_)
    status.note += fmt::format(" {} keeps the commits. {}", status.keeper, trouble);
  if (session_.record().backup && durability_.partners_absence())
    std::erase(status.storage.disks_that_count, session_.record().backup->name);
  const bool has_none = durability_.safe_through() == 0 && !session_.record().backup;
  if (!status.serving || (!has_none && durability_.wait() < tuning::kNotServingOnceDisksTake))
    return;
  status.serving = status.is_protected = false;
  status.note = note_on_wait();
}

std::string Primary::note_on_wait() const {
  const KeeperChoice& keeper = durability_.keeper();
  if (replica_.disk.saved().state == DiskHealth::kFailing) {
    return "No answer can leave, since this machine's disk is failing, and no two others stand in. "
           "Give it room, or start a machine whose disk is sound.";
  }
  if (!keeper.status().trouble.empty()) {
    return fmt::format("No answer can leave, since {} cannot keep the commits. {}", keeper.name(),
                       keeper.status().trouble);
  }
  if (durability_.only_keeper_stores() && !keeper.stands_in()) {
    return fmt::format(
        "No answer can leave, since the service is stored, and no machine with storage is there. "
        "Start {0}, or give another machine storage. To turn storage off, start {0} without it.",
        session_.record().disks.front().machine);
  }
  if (durability_.awaits_file()) {
    return "No answer can leave, since the server has a large file open that no other machine is "
           "known to have. Start a backup that has the file, or wait for its copy, if "
           "`guest.memory_mib` has room for one.";
  }
  if (!files_are_held() && !replica_.file_copies.trouble().empty()) {
    return fmt::format("No answer can leave, since {} cannot be given the server's program. {}",
                       keeper.name(), replica_.file_copies.trouble());
  }
  if (durability_.partners_absence() > DiskHealth::kLate && !keeper.stands_in()) {
    return "No answer can leave, since the backup's disk is slow or failing, and the third seat is "
           "away. Mend that disk, or start the third machine.";
  }
  return "Waiting for a checkpoint to reach two machines.";
}

}  // namespace abreast::replica
