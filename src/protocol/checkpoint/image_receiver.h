// Takes the primary's deltas into the shadow, and installs whole checkpoints in the backup's guest.
//
// A spare takes its feed with one too. That is like a resync which never comes to a checkpoint.
//
// Invariant: from its first checkpoint on, the guest is written only by an install. That takes a
// whole checkpoint and needs nothing more from the link, and nothing is read between the two.
#pragma once

#include "protocol/checkpoint/image_endpoint.h"
#include "protocol/checkpoint/restorer.h"

namespace abreast::checkpoint {

// For `verify = true`: compares each installed checkpoint with the primary's whole image.
class ProofChecker {
 public:
  virtual ~ProofChecker() = default;
  // Returns false if the pages lie outside the image.
  virtual bool take(uint64_t first_page, Bytes pages) = 0;
  // The checkpoint is in the shadow, and in the guest too if it `is_installed`. That is parked.
  virtual void judge(uint64_t checkpoint, bool is_installed) = 0;
};

class ImageReceiver final : public ImageEndpoint {
 public:
  enum class State {
    kStarting,
    kAwaitingAncestor,  // of a standby's shadow and its primary's
    kAwaitingKey,
    kAwaitingExtents,  // of a resync
    kListening,
    kAwaitingParts,  // of a delta, from the parallel streams
    // To judge hashes before the guest has come as far as the primary's would miss pages that it is
    // about to compute.
    kAwaitingGuest,
    kAwaitingPages,  // the checkpoint has ended, and pages that were missed are still owed
    kArrived,
    kInstalling,
    kFailed,
  };

  // `guest_runs` says whether it does between checkpoints. `checker` may be null.
  ImageReceiver(Setup setup, bool guest_runs, ProofChecker* checker);
  // From the next install on.
  void set_guest_runs(bool runs) { guest_runs_ = runs; }

  // A hint: the guest has parked at a cut, and stays so unless that is kept aside.
  void review();
  // After kArrived, with the guest parked. Leads to kInstalled. The sink gets the checkpoint too.
  void install();
  // After kArrived: only the sink gets it. The guest may be running, and no news follows.
  void keep_aside();

  Wait step(Time now) override;
  void hand_over() override;
  State state() const { return state_; }
  // What an install would copy now.
  size_t stale_bytes() const { return restorer_.stale_bytes(); }

 private:
  enum class Guest { kMayBeWriting, kParked, kParkedAndReviewed };

  Wait work(Time now);
  void start();
  void send_version(ShadowVersion version, const PageList& except_in);
  Time review_due() const;
  void review_some();
  void review_all();
  void finish_install();
  void end_checkpoint();
  void install_changes();

  bool reads_messages() const;
  // Says whether it got anywhere.
  bool listen(Time now);
  void take(const Message& message, Time now);
  void take_ancestor(const Message& message);
  void take_key(const Message& message);
  void take_extents(const Message& message);
  void begin_resync(const Extents& extents);
  void take_version(Bytes version);
  bool finish_delta();
  bool judge_hashes();

  bool guest_runs_;
  const bool guest_has_state_ = std::exchange(tracker_.guest_has_state(), false);
  // If it is set, the guest is a standby's and is still tracked, so its image needs no search.
  std::optional<PageList> leftovers_ = std::exchange(tracker_.leftovers(), std::nullopt);
  // From a resync's start until its install. If that never comes, hand_over() gives it back.
  std::optional<WarmCopy> copy_before_join_;
  ProofChecker* const checker_;
  ShadowLog& log_ = tracker_.shadow_log();
  Restorer restorer_{tracker_.image(), setup_.pool, &log_, sink_};
  State state_ = State::kStarting;
  Guest guest_ = Guest::kMayBeWriting;
  PageHashKey key_{};
  bool is_fed_ = false;
  uint64_t history_ = 0;
  Extents own_extents_;     // of the guest as it started
  Extents resync_extents_;  // so far
  Message unfinished_;      // for kAwaitingParts and kAwaitingGuest, which read no other
  size_t page_messages_owed_ = 0;
  bool owes_caught_up_ = false;
  Time hurry_until_{};
  PageList pages_;
  PageList changed_;  // since the last install, if the guest doesn't run
};

}  // namespace abreast::checkpoint
