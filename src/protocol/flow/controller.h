// The one controller of lag and load. It runs on the primary, and acts on one signal: how long
// clients are being kept waiting. As that delay grows, it climbs one ladder:
//
//   1. space checkpoints further apart
//   2. stop a spare's feed, slow the resync, stop flooding clients' frames to the backup, and slow
//      the pace of answers
//   3. hold back repeats, the clients' and the guests'
//   4. push back input, and slow a guest that outruns the copy of its image
//   5. part with the replica that is to blame: the primary steps down, or the backup is dropped
//   6. admit a backup again, with backoff
//
// Only the last two change the pair, and only they need the cause. Load alone never does: a wait
// counts towards them only if whatever is waited for gets less done than it used to. The numbers
// are in tuning.h.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/checkpoint/effort.h"
#include "protocol/checkpoint/throttle.h"
#include "protocol/environment/settings.h"
#include "protocol/flow/backup_speed.h"
#include "protocol/flow/brake.h"
#include "protocol/flow/copier_watch.h"
#include "protocol/flow/drift_bound.h"
#include "protocol/flow/throughput.h"

namespace abreast::replica {

// What the primary can measure. Times are by its awake clock, and counts only rise.
struct Readings {
  Time now{};

  // The delay before the primary's guest has answered.
  Duration input_wait{};  // how long packets are lying unread
  Duration guest_lag{};   // the age of the oldest batch that its guest hasn't finished
  // The delay after that. A lone primary has none.
  Duration backup_lag{};  // since its guest finished the oldest batch that the backup hasn't
  Duration lagging_batch_took{};     // what its own guest took over that batch
  Duration checkpoint_wait{};        // for how long output has been waiting for a checkpoint
  Duration checkpoint_head_start{};  // and how old it was before the primary knew that
  bool image_is_behind = false;      // and that can't even be cut yet
  bool cut_awaits_guest = false;     // or the primary's guest has yet to get there
  bool captures = false;  // or the guest stands still, while the last of its writes are found
  bool disks_hold_output = false;
  uint64_t image_bytes = 0;  // that have reached the backup
  checkpoint::Effort image_effort;
  bool outruns_joiner = false;   // see Checkpointer
  bool joiner_can_wait = false;  // two other machines have the state without it
  bool copier_has_work = false;  // see ImagePort
  Duration copier_ran{};
  bool backups_copier_is_loaded = false;  // see CopierWatch
  // The delay after that: how long agreed output is waiting for the pace.
  Duration release_wait{};
  uint64_t held_bytes = 0;
  uint64_t compared_bytes = 0;  // of output, by the backup

  Duration round_trip{};
  Duration queueing{};          // the part of the round trip that is spent in queues
  Duration gateway_queueing{};  // likewise, on the clients' network
  bool backup_is_silent = false;
  bool backup_stutters = false;   // see Triage. Only once output waits for it
  bool lease_has_lapsed = false;  // as when the round trip grows fast. Then nothing leaves
  bool drop_has_begun = false;
  bool flood_is_lossy = false;  // see SharedMac
  bool backup_detours = false;  // every answer then crosses the primary's network twice

  // For how long each guest has had input waiting. The backup's runs only in lockstep.
  Duration guest_busy{};
  std::optional<Duration> guest_ran;  // for how long it has had a processor
  std::optional<Duration> backups_guest_busy;
  bool backup_only_waits = false;        // in periodic mode
  bool backup_suspects_primary = false;  // and so holds a checkpoint back: see AnswerGuard
  bool backup_installs = false;          // its guest is then idle, however slow it would be
  uint64_t packets = 0;
  uint64_t answers = 0;                  // each to another client than the one before
  std::optional<uint64_t> write_faults;  // while the guest's writes are tracked
};

// What clients are mostly waiting for.
enum class Cause : uint8_t {
  kNone,
  kNetwork,   // it is full
  kLoad,      // it is too much for a healthy guest
  kPrimary,   // its guest is much slower than the backup's
  kTracking,  // the primary's guest takes more write faults than packets
  kBackup,    // its guest is behind the primary's
  kImage,     // the guest's writes don't fit the link
  kDisk,      // or the primary's disk
  kCapture,   // the primary takes too long to find and copy them
  kLink,      // it is slow, though heartbeats pass
  kSilence,   // some of the link has yet to recover from one
  kDetour,    // the network is full, and the backup's answers come back through the primary
};

// Completes "... because".
const char* describe(Cause cause);

class Controller {
 public:
  // `settings` must outlive it.
  explicit Controller(const Settings& settings) : settings_(settings) {}

  void update(const Readings& readings);

  Cause cause() const { return cause_; }
  // The network, and not a guest, is what clients wait for.
  bool congested() const { return now_ < congested_until_; }
  // Or the link is, for all that shows.
  bool waits_for_network() const {
    return congested() || cause_ == Cause::kLink || cause_ == Cause::kImage ||
           cause_ == Cause::kSilence;
  }

  // How long to leave after a checkpoint that held all output up for `pause`.
  Duration checkpoint_rest(Duration pause) const;
  bool throttles_resync() const { return network_delay_ > tuning::kThrottleResyncAt; }
  checkpoint::Throttle resync_throttle() const;
  // Whether there is room for the backup to hear the clients too.
  bool floods() const { return flood_valve_.is_open(); }
  // The queueing that the Pacer is to answer.
  Duration paced_queueing() const { return paced_queueing_; }
  // A spare's feed stops altogether, and sooner, but only for the network. Any other backlog would
  // stand without it too, and a spare that trails can't pair in time after a failure (rule 22).
  bool throttles_feed() const {
    return network_delay_ > tuning::kThrottleFeedAt || (has_backlog() && congested());
  }
  bool has_backlog() const { return now_ < backlog_until_; }
  // And a replica's pauses may be why. Downloads grow until they fill the outlet, and so make a
  // backlog there on any machine.
  bool pauses_may_matter() const { return now_ < pauses_matter_until_; }
  // When clients last waited beyond the lag limit, before or after the primary's guest.
  Time lagged_at() const { return lagged_at_; }
  bool pushes_back() const { return pushes_back_ || brake_.holds(); }
  // The guest has lately been held, for the copy of its image to catch up.
  bool takes_turns() const { return now_ < takes_turns_until_; }
  // The primary's guest is to be given only this much work at a time. Then no batch passes for a
  // hang on either twin.
  Duration longest_guest_lag() const;
  // Load has lately explained a wait, which may then have lasted beyond the hold limit.
  bool was_loaded() const { return now_ < loaded_at_ + hold_limit() / 2; }
  // For how long a backup may keep output waiting, and so input pushed back.
  Duration hold_limit() const {
    return std::max({settings_.hold_limit, 2 * settings_.lag_limit,
                     tuning::kLeastHeartbeatsInHold * settings_.heartbeat});
  }
  // For how long the primary's guest has not been hard at work: busy, running, and answering
  // clients at about its usual pace. Twins that race work off a backlog in different orders, so
  // what its twin has done sooner counts against it only from then on.
  Duration guest_off_work_for() const { return now_ - guest_worked_at_; }
  bool guest_is_saturated() const { return guest_busy_.per_second() > tuning::kSaturated; }
  bool guest_has_processor() const {
    return tuning::kMostlyStoppedAtOneIn * guest_just_ran_.per_second() > 1;
  }
  bool primary_must_step_down() const;
  // Output waits for a checkpoint because the primary's own copying gets no processor.
  bool copier_is_starved() const;
  // Why the backup must be dropped, if it must.
  std::optional<Cause> backup_must_go() const { return verdict_; }
  // A backup can't be dropped while it has a lease, so none may outlast the deadline for output.
  Duration longest_lease() const;
  // The age of the oldest output that the backup may still hold.
  Duration oldest_output() const { return oldest_output_; }
  bool admits_backup() const;
  bool lets_joiner_cut() const;
  // Why the last backup went, if this one will likely go the same way, and has yet to outlast that.
  std::optional<Cause> backup_is_on_trial() const {
    return has_lasted() ? std::nullopt : recurring_cause_;
  }

  // A joiner has its first cut, and from now on holds output up.
  void on_paired(const std::string& machine);
  void on_backup_gone();
  uint64_t most_drift_bytes() const { return drift_bound_.bytes(); }

 private:
  // For how long a delay has been over the limit without passing by itself.
  class Strain {
   public:
    void update(Time now, Duration elapsed, Duration delay, bool counts);
    Duration built() const { return built_; }
    bool is_falling() const { return falling_; }

   private:
    Duration built_{};
    Duration last_delay_{};
    Time next_look_{};
    bool falling_ = false;
  };

  // For how long each cause has lately strained the backup. That of the last moment may be chance.
  class Blame {
   public:
    // No share grows beyond `most`, or a long spell that has passed would outweigh the present one.
    void update(Duration elapsed, Cause cause, Duration most);
    Cause greatest() const;

   private:
    std::map<Cause, Duration> shares_;
  };

  // Stops the flood while there is no room for it, and resumes it with backoff.
  class FloodValve {
   public:
    void update(Time now, bool has_room);
    bool is_open() const { return is_open_; }

   private:
    bool is_open_ = true;
    Time changed_at_ = Time::min();
    Duration pause_{};
  };

  // Of the delay before the primary's guest has answered, and of the delay after that.
  struct Causes {
    Cause own;
    Cause replications;
  };

  Duration guest_timeout() const {
    return std::max(settings_.guest_timeout, 2 * settings_.lag_limit);
  }
  // The lease that is left would run out on its way.
  bool is_overdue() const { return longest_lease() < round_trip_; }
  bool has_lasted() const { return paired_at_ && now_ >= *paired_at_ + tuning::kLongestBackoff; }
  void follow_rates(const Readings& readings, Duration elapsed);
  void follow_delays(const Readings& readings);
  void follow_work(const Readings& readings, Duration elapsed);
  void follow_network(const Readings& readings, Duration elapsed);
  bool slows_guest_for_joiner(const Readings& readings);
  void ease_backlog(const Readings& readings, Causes causes);
  bool guest_runs(const Readings& readings) const;
  double backups_slowness() const;
  bool load_has_grown() const;
  bool is_in_surge() const;
  void judge_backup(const Readings& readings, Causes causes, Duration elapsed);
  Cause own_cause(const Readings& readings) const;
  Cause replications_cause(const Readings& readings, Duration delay) const;

  const Settings& settings_;
  Time now_{};
  AverageRate guest_busy_;
  AverageRate load_{tuning::kLoadAveragingTime};  // the same share, over longer
  AverageRate guest_ran_;
  AverageRate guest_just_ran_{3 * tuning::kReadProcessorTimeEvery};
  CopierWatch copier_;
  AverageRate backups_guest_busy_;
  bool knows_backups_guest_ = false;
  BusyShares shares_;  // over long enough to compare
  std::string backups_machine_;
  BackupSpeed backups_speed_;
  // So one that was dropped for having slowed doesn't come back as one that was always slow.
  std::map<std::string, BackupSpeed> former_backups_;
  AverageRate write_faults_;
  Throughput packets_{tuning::kUsualLoadAveragingTime};
  AverageRate answers_;
  Mean usual_answers_{tuning::kUsualLoadAveragingTime};
  Time guest_worked_at_{};
  Throughput compared_{tuning::kUsualLoadAveragingTime};
  Throughput carried_{tuning::kUsualWorkAveragingTime, tuning::kLeastSoundBytesPerSecond};
  DriftBound drift_bound_;
  Throughput copied_{tuning::kUsualWorkAveragingTime, tuning::kLeastSoundPagesPerSecond};
  Duration earned_{};  // for how much longer the work that has been done explains a wait
  Time loaded_at_{};   // when load last explained all of it
  Brake brake_;
  Time takes_turns_until_{};
  Time backlog_may_drain_until_ = Time::max();  // before the guest is held for this joiner
  Time awaited_disk_at_ = Time::min();

  Cause cause_ = Cause::kNone;
  Blame blame_;
  std::optional<Cause> verdict_;
  Duration guests_backlog_{};
  Duration network_delay_{};
  Duration links_delay_{};  // as far as that can be what keeps the backup behind
  Duration paced_queueing_{};
  Duration release_wait_{};
  Duration checkpoint_wait_{};
  Duration checkpoints_network_delay_{};  // the longest during that wait
  Duration own_delay_{};
  Duration replication_delay_{};
  Duration unexplained_delay_{};  // the part of that for which no load accounts
  Duration oldest_output_{};      // that the backup may still hold
  Duration round_trip_{};
  bool pushes_back_ = false;
  Strain primarys_strain_;
  Strain backups_strain_;
  Time surged_at_ = Time::min();
  Time lagged_at_{};
  Time backlog_until_{};
  Time pauses_matter_until_{};
  Time congested_until_{};
  FloodValve flood_valve_;
  Time silent_at_{};
  Time leased_at_{};
  uint64_t image_bytes_ = 0;
  Time image_moved_at_{};

  std::optional<Time> paired_at_;
  Duration backoff_{};
  std::optional<Cause> recurring_cause_;
  std::optional<Time> admit_at_;
};

}  // namespace abreast::replica
