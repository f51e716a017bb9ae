// How far output may leave, for either role: one number, which commits and the input log advance.
//
// Invariant (P8): two seats hold each batch whose output leaves, of the primary, its backup and a
// keeper. A replica holds a batch by its disk, or by its guest if it has no storage. So the cleared
// batch is the second highest of the three. No timer has a say in that: timers choose only who is
// asked to keep.
//
// Invariant (P7): while the record names a disk, each such batch is also whole on some disk. Two
// holders are enough for that unless a replica has no storage.
//
// Only commits of the record's epoch count, since votes compare epochs first. A joiner counts only
// once the record names it, since until then its guest can't claim the service.
//
// Nor does a commit count whose guest has a file open that no second machine could read.
#pragma once

#include <deque>

#include "protocol/durable/input_log.h"
#include "protocol/durable/keeper_choice.h"

namespace abreast::replica {

class Durability {
 public:
  // What a primary knows in each round.
  struct Situation {
    const Record& record;
    std::span<const OtherSeat> seats;
    bool may_answer_alone = false;  // on an operator's word
    bool makes_commits = false;     // a server that is starting doesn't yet
    bool makes_way = false;         // for a successor, which must overtake the keeper
    bool has_joiner = false;
    bool is_paired = false;      // the record names the partner
    bool files_are_held = true;  // by a second seat: see FileCopies
    uint64_t last_cut = 0;
    uint64_t covered = 0;  // see OutputGate
  };

  // All of these must outlive it.
  Durability(Environment& environment, const Settings& settings, const Clocks& clocks,
             OwnDisk& disk, const InputLog& log)
      : environment_(environment), settings_(settings), clocks_(clocks), disk_(disk), log_(log) {}

  // Output that was made by the end of this batch may leave.
  uint64_t safe_through() const { return safe_through_; }
  // The last commit that two seats hold. Its batch is 0 if there is none yet.
  const store::Position& cleared() const { return cleared_; }
  // False for a pair without storage, whose twins' agreement is enough.
  bool holds_output() const { return safe_through_ != UINT64_MAX; }
  // The backup, or a joiner, has confirmed the checkpoint of that batch.
  void on_twin_has(uint64_t batch) { twin_has_ = batch; }

  // For the backup.

  void on_clearance(const Clearance& clearance) { clearance_ = clearance; }
  // Call it in each round, with the epoch that it joined in. Gives what the primary should know.
  Saved follow(const store::Term& term, bool is_enrolled);

  // For the primary.

  // A joiner has been sent its first cut, or the two have switched over.
  void on_partner(bool is_in_step);
  void on_partners(const Saved& saved) { partners_.value() = saved; }
  void on_partner_gone();
  void on_guest_consumed(const wire::Consumed& consumed);
  bool awaits_file() const { return readable_from_ == UINT64_MAX; }
  void lead(const Situation& situation);
  const Clearance& clearance() const { return clearance_; }
  // No other seat holds what leaves just now.
  bool is_alone() const { return is_alone_; }
  const KeeperChoice& keeper() const { return keeper_; }
  // The keeper is getting the whole image.
  bool grows_tail() const { return grows_tail_; }
  // So that a checkpoint is due, though no output waits for one.
  bool anchor_is_old() const { return anchor_is_old_; }
  // Both disks could replay their input logs from a checkpoint of that batch.
  bool logs_lead_on_from(uint64_t batch) const {
    return may_use_logs() && std::max(log_.needs_checkpoint_of(), partners_->log_needs) <= batch;
  }
  bool may_use_logs() const;
  // For how long output has waited for commits, since they last got any further.
  Duration wait() const { return clocks_.awake - moved_at_; }
  // Of a disk of the pair's that holds nothing just now, or should be replaced.
  std::optional<DiskHealth> own_absence() const { return absence_of(disk_.saved()); }
  std::optional<DiskHealth> partners_absence() const;
  // The service is stored, and a replica has no storage.
  bool is_half_stored() const { return is_half_stored_; }
  // Neither has, so each answer waits for a keeper's disk.
  bool only_keeper_stores() const { return only_keeper_stores_; }

 private:
  static std::optional<DiskHealth> absence_of(const Saved& saved);
  uint64_t held_by(const Saved& saved, uint64_t by_guest) const;
  void keep_keeper(const Situation& situation);
  bool base_would_delay_loser(std::span<const OtherSeat> seats) const;
  bool wants_keeper(const Situation& situation);
  bool awaits_joiner(std::span<const OtherSeat> seats) const;
  void await_disks();
  void pin(uint64_t cleared, uint64_t whole_on_second);
  uint64_t last_saved_by_primary(uint64_t through);
  store::Position commit_of(uint64_t batch) const {
    return {term_.restoration, term_.epoch, batch};
  }

  Environment& environment_;
  const Settings& settings_;
  const Clocks& clocks_;
  OwnDisk& disk_;
  const InputLog& log_;
  store::Term term_;
  Clearance clearance_;
  uint64_t safe_through_ = 0;
  uint64_t twin_has_ = 0;
  std::deque<store::Position> primarys_saved_;  // which the anchor has yet to reach
  store::Position cleared_;
  store::Position way_back_;
  store::Position anchor_;

  KeeperChoice keeper_{environment_, clocks_};
  std::optional<Saved> partners_;  // from its first cut on
  bool is_paired_ = false;
  bool is_alone_ = false;
  bool is_half_stored_ = false;
  bool only_keeper_stores_ = false;
  bool grows_tail_ = false;
  bool anchor_is_old_ = false;
  bool has_lost_partner_ = false;
  uint64_t readable_from_ = 0;        // the first batch since the guest last had a sole file
  uint64_t last_cleared_ = 0;         // a batch, of any epoch
  uint64_t cleared_with_keeper_ = 0;  // and of this one
  // These are by the awake clock.
  Time moved_at_ = clocks_.awake;
  Time joiner_expected_at_ = clocks_.awake;
};

}  // namespace abreast::replica
