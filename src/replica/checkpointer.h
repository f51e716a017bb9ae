// The primary's side of checkpoints, from the first copy for a new backup onwards.
//
//   prepare    the image is copied in the background, until what is left is small
//   cut        a batch is marked; both guests park after it
//   capture    the rest of the image is copied, and the primary's guest runs on
//   confirm    the backup has it all: what came before the cut may leave
//
// The primary's output passes through here on its way to the comparator. What follows a cut is kept
// back until the confirmation, so it can only ever meet the output of the restored backup.
#pragma once

#include "lockstep/checkpoint_policy.h"
#include "lockstep/comparator.h"
#include "replica/batcher.h"
#include "replica/peer.h"

namespace abreast::replica {

inline constexpr const char* kOutrun =
    "the guest changes its memory faster than the link carries it";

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
  Checkpointer(Replica& replica, Batcher& batcher, lockstep::Comparator& comparator, Peer& peer,
               Counts& counts, Start start);

  // Begins a checkpoint if one is needed and allowed. Says when to call again at the latest.
  Time advance();
  // An operator wants one more checkpoint, whose cut is yet to be made.
  void request() { requested_ = true; }
  bool wants_cut() const { return step_ == Step::kReady; }
  // After the `last` one the guest stays parked, until abandon().
  void cut(const wire::Batch& batch, bool last);
  // The last one is confirmed, and neither guest will change again.
  bool stands_still() const { return cut_.last != 0 && step_ == Step::kIdle && !capturing_; }
  // For how long it has, counting from when the guest reached the cut.
  Duration still_for() const {
    return stands_still() ? replica_.clocks.awake - consumed_at_ : Duration{};
  }

  void on_guest_output(const Output& output);
  void on_guest_consumed(uint64_t batch);
  // Returns false if the guest has parked at some older cut, which nobody wants any more.
  bool on_guest_parked();
  void on_image(ImageEvent event);
  bool on_confirm(uint64_t checkpoint);

  // The backup is out of the record, or was never in it. Lets everything go.
  void abandon();

  uint64_t last_cut() const { return last_cut_; }
  // For how long the backup has been running beside the primary.
  Duration paired_for() const {
    return last_cut_ > 0 ? replica_.clocks.now - first_cut_at_ : Duration{};
  }
  uint64_t last_confirmed() const { return last_confirmed_; }
  // How long the guest has been at the cut without parking.
  Duration parking_for() const;
  // For how long output has waited for a cut that can't be made, because the link is behind.
  Duration outrun_for() const;
  // The link is not keeping up with the guest, and the backup has yet to get its first checkpoint.
  bool outruns_joiner() const { return outrun_ && last_confirmed_ == 0; }
  size_t held_bytes() const { return after_cut_.size(); }
  std::optional<std::string> fault() const;

 private:
  enum class Step { kIdle, kPreparing, kReady, kParking, kConfirming };

  void commit(lockstep::Comparator::Mode mode);
  void on_captured();
  void resume_guest();

  Replica& replica_;
  Batcher& batcher_;
  lockstep::Comparator& comparator_;
  Peer& peer_;
  Counts& counts_;
  lockstep::CheckpointPolicy policy_;

  Step step_ = Step::kPreparing;
  bool capturing_ = false;  // the confirmation can overtake the news that capturing is over
  bool forced_ = false;
  bool requested_ = false;
  bool outrun_ = false;
  bool crowds_out_input_ = false;
  uint64_t last_cut_ = 0;
  uint64_t last_confirmed_ = 0;
  Cut cut_;
  Time first_cut_at_{};
  Time began_at_{};
  Time cut_at_{};
  std::optional<Time> holding_since_;  // by the awake clock
  Time cut_awake_{};                   // likewise
  Time consumed_at_{};                 // likewise
  Buffer after_cut_;
};

}  // namespace abreast::replica
