// This machine's store, as its replica sees it: what it is told of each checkpoint, how far it has
// got, and whether it keeps up. It lasts through changes of role.
#pragma once

#include <deque>

#include "protocol/datapath/guest.h"
#include "protocol/egress/recent_resets.h"
#include "protocol/environment/storage_status.h"
#include "protocol/flow/average.h"
#include "protocol/link/clearance.h"

namespace abreast::replica {

// What a restart needs besides the image and the offsets.
struct ServiceDescription {
  std::string machine;
  Secret secret{};
  Fingerprint fingerprint;
  Mode mode = Mode::kLockstep;
  History history;
  // `abreast restore` has put it there. Clients may know a later state, so it can only be revived.
  bool is_archive = false;
  // The arbiter was not hearing how far this disk had come, so it can't show that any is missing.
  bool is_unwitnessed = false;
  // Clients may know a later state, so only its files are of use. See SyncPoints.
  bool may_be_outrun = false;
};
std::string encode_description(const ServiceDescription& service);
std::optional<ServiceDescription> decode_description(const std::string& text);

class OwnDisk {
 public:
  // All of these must outlive it.
  OwnDisk(Environment& environment, const Settings& settings, const Clocks& clocks,
          const Secret& secret, const History& history, RecentResets& resets)
      : environment_(environment),
        settings_(settings),
        clocks_(clocks),
        secret_(secret),
        history_(history),
        resets_(resets) {}

  // The guest is about to hold another history than that of any checkpoint so far.
  void start_over();
  // Just before the image is captured or installed, with the guest's offsets as they are at `cut`.
  // Also without storage, since a keeper may need it.
  // A primary gives the last commit that it knows to have been `cleared`.
  void describe(const store::Term& term, const Cut& cut, Guest& guest,
                const std::optional<store::Position>& cleared = std::nullopt);
  // Likewise for a checkpoint that is kept aside, in which those offsets of the primary's changed.
  // The store is told only by give_aside(), just before it takes the oldest such checkpoint.
  void describe_aside(const store::Term& term, const Cut& cut, Guest& guest,
                      const std::vector<lockstep::Offset>& changes);
  void give_aside();
  // The guest has been loaded with the checkpoint of `mark`, which was taken at `taken_at`.
  void restore_connections(const store::Mark& mark, Time taken_at, Guest& guest);
  // The store has been given that checkpoint, so its time runs.
  void on_given();
  // Whether output waits for this disk.
  void set_awaited(bool is_awaited);
  // For the checkpoints that are described from now on: see ServiceDescription.
  void set_unwitnessed(bool is_unwitnessed) { is_unwitnessed_ = is_unwitnessed; }
  void advance();

  // A recovery tries to load the checkpoint, or finds that it can't. Each try may take a new guest.
  void note_try_to_load() { ++tries_to_load_; }
  void note_loaded() { tries_to_load_ = 0; }
  // Since the last that succeeded, or the last checkpoint that was saved.
  uint64_t tries_to_load() const { return tries_to_load_; }

  const Saved& saved() const { return saved_; }
  // About the median of the time from on_given() until that checkpoint is saved.
  Duration usual_save_time() const { return usual_save_time_; }
  // The last batch that the input log has synced, if that leads on from saved(). Else 0.
  uint64_t logged_batch() const { return logged_batch_; }
  bool log_is_late() const;
  // It is failing, or has hung.
  bool takes_no_writes() const;
  StorageStatus status(const std::optional<Record>& record) const;

 private:
  store::Manifest make_manifest(const store::Term& term, const Cut& cut,
                                const std::vector<lockstep::Offset>& offsets);
  void tell_store(const store::Manifest& manifest);
  void watch_log();
  DiskHealth judge(const store::Status& status);
  Duration time_for_writes(Duration step, uint64_t written_bytes);

  Environment& environment_;
  const Settings& settings_;
  const Clocks& clocks_;
  const Secret& secret_;
  const History& history_;
  RecentResets& resets_;

  uint64_t last_ticket_ = 0;
  uint64_t first_ticket_ = 1;                      // of the guest's present history
  std::optional<Event> last_event_;                // that has been described
  std::deque<std::pair<uint64_t, Time>> unsaved_;  // tickets, and when they were given
  std::deque<store::Manifest> aside_;              // bounded by the checkpoints in flight
  std::optional<uint64_t> told_ticket_;            // the last, unless that is left out
  store::Descent descent_;                         // of the last that this machine has made
  bool is_outrun_ = false;                         // by the last description
  bool is_awaited_ = false;
  bool is_unwitnessed_ = false;
  bool was_unwitnessed_ = false;  // by the last description
  Saved saved_{.state = settings_.stores ? DiskHealth::kCatchingUp : DiskHealth::kNone};
  Duration usual_save_time_ = tuning::kSaveSpacing;
  uint64_t written_bytes_ = 0;
  Mean usual_bytes_per_second_{tuning::kUsualLoadAveragingTime};
  Time moved_at_{};  // by the awake clock: when that last rose, or there was nothing to write
  bool insists_ = false;
  Duration lateness_{};
  Duration earned_{};  // by its writes, and not yet used
  Time judged_at_{};   // by the awake clock
  bool is_slow_ = false;
  uint64_t logged_batch_ = 0;
  uint64_t logged_bytes_ = 0;
  Time log_moved_at_{};  // as `moved_at_`
  uint64_t tries_to_load_ = 0;
};

}  // namespace abreast::replica
