// A deploy, as the primary that was asked for it sees it. primary_deploy.cc takes the steps.
//
// Invariant: until the trial has passed, no shadow, disk or client has anything of it. From then on
// the new build is the primary's state like any other, and leaves only by way of a checkpoint.
#pragma once

#include "protocol/deploy/build_trial.h"
#include "protocol/membership/history.h"

namespace abreast::replica {

struct DeployReport {
  enum class Stage {
    kNone,
    kPreparing,        // this machine starts the new build, which parks before main()
    kPreparingBackup,  // so do the backup and its spare, or else a keeper is given its files
    kCutting,          // the checkpoint to go back to
    kSettling,         // clients wait from here on. What came before that checkpoint is leaving
    kTrying,           // see BuildTrial
    kCopying,          // the new build's memory, to the backup
    kAccepting,        // its first checkpoint is on its way to the backup and the disks
    kDone,
    kFailed,       // the old build carries on
    kInterrupted,  // this machine lost its place, and the service may have either build
  };

  bool is_under_way() const { return stage > Stage::kNone && stage < Stage::kDone; }
  bool holds_guest() const { return stage == Stage::kSettling || stage == Stage::kTrying; }
  bool holds_input() const { return holds_guest() || stage == Stage::kCopying; }

  Stage stage = Stage::kNone;
  DeployOrder order;
  std::string failure;  // a sentence
  DeployLoss loss = DeployLoss::kNone;
  Duration stall{};
};

struct Deploy : DeployReport {
  // Of `output`, for a revival: nothing else that the guest has said before may leave.
  void keep_only_ends_of_connections();

  uint64_t epoch = 0;
  bool has_backup = false;
  uint64_t batch = 0;       // the old build's last
  uint64_t checkpoint = 0;  // the new build's first
  Time began_at{};
  Time stalled_at{};
  bool is_captured = false;   // which the checkpoint's owner has yet to be told
  bool saver_failed = false;  // during the trial
  std::unique_ptr<BuildTrial> trial;
  std::vector<Buffer> output;  // the trial's, until the guest next says anything
};

// Readies a guest like that of a machine which runs another release: for a backup during a deploy,
// and for a machine that has missed one.
class ReleaseFollower {
 public:
  explicit ReleaseFollower(DeployPort& port) : port_(port) {}

  // Does nothing if that release is ready or on its way from there. `source` is a machine that has
  // its files. See NextGuest for `seats`.
  void want(const Fingerprint& theirs, const std::string& source,
            std::vector<std::string> seats = {});
  void forget();
  bool wants_any() const { return wanted_.has_value(); }
  // Only while one is wanted.
  Work progress() const;
  bool is_ready_for(uint64_t release) const;
  // See DeployPort::take_up_next_guest().
  void take_up();

 private:
  DeployPort& port_;
  std::optional<Fingerprint> wanted_;
  std::string source_;
};

void note_deploy(History& history, const Release& release, int64_t unix_ms);

}  // namespace abreast::replica
