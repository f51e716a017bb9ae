// The primary's side of checkpoints, from a new backup's resync onwards.
//
//   prepare    the image is copied in the background, until what is left is small
//   cut        a batch is marked; both guests park after it
//   capture    the rest of the image is copied, and the primary's guest runs on
//   confirm    the backup has it all, and releases what came before the cut
//
// Checkpoints overlap if the disks want them, or while the twin rests: the next begins once the
// last is captured, and several may await their confirmations.
#pragma once

#include <deque>

#include "base/histogram.h"
#include "protocol/datapath/batcher.h"
#include "protocol/flow/controller.h"
#include "protocol/flow/twins_rest.h"
#include "protocol/link/peer.h"

namespace abreast::replica {

class Checkpointer {
 public:
  struct Counts {
    uint64_t committed = 0;
    uint64_t forced = 0;
    Histogram paused;  // from cuts until the guest ran again
    Histogram waited;  // from cuts until their confirmations
  };

  enum class Start {
    kCopying,  // the whole image, to a joiner
    kEqual,    // after a switchover: as if its last checkpoint had been the first
  };

  // All of these must outlive it.
  Checkpointer(ImagePort& image, Guest& guest, const Clocks& clocks, const Settings& settings,
               Batcher& batcher, const Peer& peer, const Controller& controller, Counts& counts,
               Start start);

  // Begins a checkpoint if one is needed and allowed. Says when to call again at the latest.
  Time advance();
  // An operator wants one more checkpoint, whose cut is yet to be made.
  void request(Overwrite overwrite) {
    requested_ = true;
    overwrites_ |= overwrite == Overwrite::kAlways;
  }
  // So do the disks, and output waits for them if it `holds_output`.
  void request_for_disks(bool holds_output) {
    for_disks_ = true;
    if (!holds_output) return;
    need();
    if (!disks_needed_since_) disks_needed_since_ = clocks_.awake;
  }
  // The backup installs the next one, if it sees no sign of a hang.
  void bring_twin_into_step() { requested_ = is_out_of_step_ = true; }
  bool wants_cut() const { return step_ == Step::kReady; }
  // After the `last` one the guest stays parked, until abandon() or go_on().
  void cut(const wire::Batch& batch, bool last);
  // The latest cut has been captured, and the backup has yet to confirm it.
  bool awaits_confirmation() const {
    return step_ != Step::kParking && !capturing_ && last_confirmed_ < last_cut_;
  }
  // Makes a `last` cut that awaits its confirmation an ordinary one.
  void go_on();
  void on_miscompares(uint64_t count) { twins_rest_.on_miscompares(count, clocks_.now); }
  // For the next cut.
  void allow_rest(bool is_allowed) { allows_rest_ = is_allowed; }
  bool twin_rests() const { return cut_.twin_rests != 0; }
  // The last one is confirmed, and neither guest will change again.
  bool stands_still() const {
    return cut_.last != 0 && last_confirmed_ == last_cut_ && !capturing_;
  }
  // For how long it has, counting from when the guest reached the cut.
  Duration still_for() const { return stands_still() ? clocks_.awake - consumed_at_ : Duration{}; }

  // Some output can leave only after a checkpoint. It has `waited` already.
  void need(Duration waited = {}) {
    if (!std::exchange(needed_, true)) needed_since_ = clocks_.awake - waited;
  }
  void on_guest_consumed(const wire::Consumed& consumed);
  // The guest has parked. Gives nothing if that is at some older cut, which nobody wants any more.
  // Otherwise it first calls `before`.
  std::optional<Cut> capture(const std::function<void()>& before);
  void on_image(ImageEvent event);
  // Gives the batch of its cut, or nothing if it is out of turn.
  std::optional<uint64_t> on_confirm(uint64_t checkpoint);

  // The backup is out of the record, or was never in it. Lets everything go.
  void abandon();

  uint64_t last_cut() const { return last_cut_; }
  uint64_t last_confirmed() const { return last_confirmed_; }
  // How long the guest has been at the cut without parking.
  Duration parking_for() const;
  // For how long output has waited for a checkpoint, beyond their spacing and its own guest's lag.
  Duration output_wait() const;
  // How long the oldest of that output had been waiting before, as for the checkpoint before this.
  Duration head_start() const { return head_start_; }
  bool is_preparing() const { return step_ == Step::kPreparing; }
  bool is_parking() const { return step_ == Step::kParking; }
  bool is_capturing() const { return capturing_; }
  // The link is not keeping up with the guest, and the backup has yet to get its first checkpoint.
  bool outruns_joiner() const { return outrun_ && last_confirmed_ == 0; }
  // The first copy has got nowhere for so long that another machine should have its turn.
  bool resync_is_stuck() const;

 private:
  enum class Step { kIdle, kPreparing, kReady, kParking };
  struct Unconfirmed {
    uint64_t batch = 0;
    Time cut_at{};
    Time awaited_since{};  // by the awake clock, and but for the guest's way to the cut
    bool is_forced = false;
  };

  void count_wait();
  void rest_or_wake_twin(bool may_rest);
  bool may_overlap() const;
  Time earliest_start() const;
  void on_captured();
  void resume_guest();

  ImagePort& image_;
  Guest& guest_;
  const Clocks& clocks_;
  const Settings& settings_;
  Batcher& batcher_;
  const Peer& peer_;
  Counts& counts_;
  const Controller& controller_;

  TwinsRest twins_rest_{settings_.storm};
  Step step_ = Step::kPreparing;
  bool allows_rest_ = false;
  bool may_race_ = false;
  bool capturing_ = false;  // the confirmation can overtake the news that capturing is over
  bool forced_ = false;
  bool needed_ = false;
  bool overwrites_ = false;
  bool requested_ = false;
  bool for_disks_ = false;
  bool outrun_ = false;
  bool is_out_of_step_ = false;
  bool may_hang_unseen_ = false;  // as of the guest's latest batch
  uint64_t last_cut_ = 0;
  uint64_t last_confirmed_ = 0;
  Cut cut_;
  std::deque<Unconfirmed> unconfirmed_;  // once captured
  Time began_at_{};
  Time spaced_until_{};  // when the next would begin, had each forced one waited out the spacing
  Time cut_at_{};
  Time confirmed_at_{};
  Duration last_pause_{};  // for how long the last one held all output up
  Time resumed_at_{};
  Duration head_start_{};
  uint64_t resync_progress_ = 0;
  std::optional<Time> holding_since_;       // by the awake clock
  std::optional<Time> disks_needed_since_;  // likewise
  Time needed_since_{};                     // likewise
  Time cut_awake_{};                        // likewise
  Time resync_moved_at_ = clocks_.awake;    // likewise
  Time consumed_at_{};                      // likewise
};

}  // namespace abreast::replica
