// The backup's side of checkpoints. One is whole when its cut has come on the stream and its memory
// on the image's connection, in either order, and the guest has parked at that cut. Only then is
// the guest touched.
//
// One that is kept aside holds up neither the guest nor the next checkpoint: the guest passes its
// cut, and the store takes it whenever its memory has come. Nor does one from which the guest rests
// hold up the next. They are confirmed in order.
#pragma once

#include <deque>

#include "protocol/datapath/guest.h"
#include "protocol/guards/answer_guard.h"

namespace abreast::replica {

class Installer {
 public:
  // Why the guest may be overwritten. That time has run out is none of these.
  enum class Reason {
    kJoins,                // it is no twin yet
    kPrimaryFaresNoWorse,  // as AnswerGuard has found at this very cut
    kDeploy,               // an operator has asked for the build that the checkpoint holds
  };

  // The first four must outlive it. `confirmed` is the checkpoint that the guest has: 0 for
  // none.
  Installer(ImagePort& image, StorePort& store, Guest& guest, const AnswerGuard& guard,
            uint64_t confirmed)
      : image_(image), store_(store), guest_(guest), guard_(guard), confirmed_(confirmed) {}

  // Whether a part of `checkpoint` may come on the stream now.
  bool expects(uint64_t checkpoint) const;
  // Returns false if there are more than any guest has.
  bool add(const Offsets& part);
  void on_cut(const Cut& cut);
  // Returns false if it is out of turn.
  bool on_arrived(uint64_t checkpoint);

  // The cut at which the guest is parked, once that has come.
  std::optional<Cut> reached() const;
  bool is_whole() const { return reached() && arrived_ == passed_ + 1; }
  // Begins to install the checkpoint, which must be whole. That needs nothing more from the
  // primary, and must be finished before a takeover, so the checkpoint counts as confirmed.
  // `with_offsets` is called once the guest has the checkpoint's, before its image is touched.
  // It is the one way to overwrite a twin, and checks `reason` (rule 26).
  void install(Reason reason, const std::function<void()>& with_offsets);
  // Or else the guest is to go on from the cut that it has reached. Gives the primary's offsets
  // that have changed since the last checkpoint.
  std::vector<lockstep::Offset> pass();
  // The memory has come of a checkpoint whose cut the guest has passed.
  bool has_one_aside() const { return confirmed_ < std::min(arrived_, passed_); }
  // The store takes that, and it counts as confirmed.
  void keep_aside();
  void on_installed() { guest_state_ = GuestState::kSound; }
  bool installing() const { return guest_state_ == GuestState::kBeingOverwritten; }

  uint64_t confirmed() const { return confirmed_; }
  // The latest whose cut has come.
  uint64_t last_cut() const { return passed_ + ahead_.size(); }

 private:
  enum class GuestState { kSound, kBeingOverwritten };
  struct Checkpoint {
    Cut cut;
    std::vector<lockstep::Offset> offsets;
  };

  bool is_true(Reason reason, const Cut& cut) const;

  ImagePort& image_;
  StorePort& store_;
  Guest& guest_;
  const AnswerGuard& guard_;
  std::optional<uint64_t> release_;  // of the last install
  uint64_t confirmed_;
  uint64_t arrived_ = confirmed_;
  uint64_t passed_ = confirmed_;           // or installed
  std::deque<Checkpoint> ahead_;           // whose cuts have come, and have yet to be passed
  std::vector<lockstep::Offset> offsets_;  // of the one after those
  bool next_may_overlap_ = false;
  uint8_t guest_rests_ = 0;
  // How the primary's differ from those of the last install.
  lockstep::Rewriter::Table offsets_aside_ = guest_.rewriter().empty_table();
  GuestState guest_state_ = GuestState::kSound;
};

}  // namespace abreast::replica
