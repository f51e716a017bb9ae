// The backup's end of the data path, like the tail of a chain: it compares the primary's output
// with its own guest's, and releases what they agree on.
//
// The primary's output from after a cut is kept back until commit(), so it can only ever meet the
// output of the restored guest.
#pragma once

#include <map>
#include <tuple>

#include "protocol/datapath/output_log.h"
#include "protocol/egress/recent_resets.h"
#include "protocol/egress/rto_recovery.h"
#include "protocol/environment/clocks.h"
#include "protocol/flow/report_codec.h"
#include "protocol/link/messages.h"

namespace abreast::replica {

class Releaser {
 public:
  // All that it refers to must outlive it. Nothing leaves until the first commit().
  Releaser(lockstep::Comparator& comparator, RecentResets& resets, const Clocks& clocks, Mode mode,
           OutputLog* output_log = nullptr);

  // `waited` is how long its packets lay unread at the primary.
  void on_input(Bytes batch, Duration waited);
  // Returns false if they make no sense.
  bool on_primarys(const Reports& reports);
  void on_own(const Output& output);
  void on_own_consumed(uint64_t batch);

  // All of the primary's output from before a cut has come.
  void on_cut();
  // Once both guests are at the cut. What the primary writes after it counts towards what it owes.
  lockstep::Comparator::Differences differences();
  // The RSTs of the primary's guest replace those of this one's. commit() does that too.
  void adopt_resets();
  // Since the last commit. Two RSTs that pass the comparison may still differ in their ACKs.
  bool twins_made_same_resets() const { return unmatched_resets_.empty(); }
  // This replica holds the primary's state as it was after `batch`. compare_kept() must follow.
  void commit(uint64_t batch);
  // Or else its guest goes on from the cut as it is. Likewise.
  void pass_cut() { phase_ = Phase::kComparing; }
  // As far as the next cut, if that has come.
  void compare_kept();
  // Just before a commit(), from which the guest rests or runs.
  void set_mode(Mode mode);
  Mode mode() const { return mode_; }
  // No output that the comparator may release is from a later one. In periodic mode it releases
  // only what came before the last commit, however late a pace or a lease lets it.
  uint64_t latest_batch() const {
    return mode_ == Mode::kPeriodic ? latest_committed_batch_ : latest_batch_;
  }

  // Sends what has been agreed, if it may. Says when to call again at the latest.
  Time advance(bool has_lease, Health primarys_health);
  // For a switchover: lets go of any ACK that is waiting, and says whether all has been released.
  bool drain();

  size_t held_bytes() const { return comparator_.held_bytes() + after_cut_.size(); }

 private:
  enum class Phase { kJoining, kComparing, kPastCut };

  void note_primarys_consumed(uint64_t batch);
  void take_primarys(lockstep::Report report, Bytes payload);
  void match_reset(const lockstep::Report& report, int count);

  lockstep::Comparator& comparator_;
  RecentResets& resets_;
  const Clocks& clocks_;
  OutputLog* const output_log_;
  Mode mode_;
  Phase phase_ = Phase::kJoining;
  ReportDecoder decoder_;
  uint64_t primarys_batch_ = 0;  // the last whose end has been compared
  uint64_t latest_batch_ = 0;
  uint64_t latest_committed_batch_ = 0;
  RecentResets primarys_resets_;  // since the last cut
  // By incarnation, sequence and ACK: how many more the primary has made than the backup, unless 0.
  std::map<std::tuple<wire::Incarnation, uint32_t, uint32_t>, int> unmatched_resets_;
  Buffer after_cut_;                         // bounded by the primary's limits on input in flight
  size_t previewed_bytes_ = 0;               // of that
  std::optional<RtoRecovery> rto_recovery_;  // from the first commit on
  std::array<Time, 2> active_at_{};          // by side
  Time next_look_for_stuck_{};
  Time advanced_at_ = clocks_.now;
};

}  // namespace abreast::replica
