// Fills a parked guest with a checkpoint: the one that its store has found, or one that takes a
// keeper's help.
//
// It tells of kInstalled, or of a failure. Its steps wait for the disk. After a failure the guest
// is of no use, but a shadow that was the base still has its way back, so another Loader may try.
#pragma once

#include "protocol/checkpoint/image_endpoint.h"
#include "protocol/store/journals.h"
#include "protocol/store/log_reader.h"

namespace abreast::store {

class Loader final : public checkpoint::ImageEndpoint {
 public:
  // `journals` must be the tracker's, and outlive it. With no plan it loads what the store has
  // found.
  Loader(Setup setup, Journals& journals, std::optional<LoadPlan> plan);

  Wait step(Time now) override;
  void hand_over() override;
  // After kInstalled, with the guest parked: undoes all that it has done since, and tells of
  // kInstalled again.
  void rewind() { state_ = State::kRewinding; }

 private:
  enum class State {
    kStarting,
    kSearching,  // the disk, for a commit that the tail fits
    kReading,
    kAsking,  // a keeper, for the base and then for the tail
    kFetching,
    kInstalling,
    kInstalled,
    kRewinding,
    kFailed,
  };

  // Says whether it got anywhere.
  bool advance(Time now);
  void start();
  void go_back_in_shadow(const Reach& reach);
  bool take_search();
  void end_part();
  bool take_commit(Time now);
  bool fetch(Time now);
  void note_changes(const std::vector<checkpoint::LinesOfPage>& changes);
  void begin_install();
  void install_part();
  void end_install();
  void undo_writes();
  bool base_is(LoadPlan::Base base) const {
    return plan_ ? plan_->base == base : base == LoadPlan::Base::kOwnDisk;
  }

  Store* const store_;  // these two only with storage
  Journal* const journal_;
  Journals& journals_;
  std::optional<LoadPlan> plan_;
  const checkpoint::Image image_ = tracker_.image();
  LogReader log_{image_.shadow, setup_.pool};
  State state_ = State::kStarting;

  KeeperReader* keeper_ = nullptr;  // the last that was asked
  bool reads_tail_ = false;
  Time moved_at_{};
  Position base_;
  std::optional<Mark> doubtful_base_;  // which the disk doesn't vouch for
  KeeperReader::Commit kept_;
  checkpoint::LineSet tails_lines_;

  checkpoint::Extents extents_;
  checkpoint::PageList to_install_;
  size_t installed_ = 0;
};

}  // namespace abreast::store
