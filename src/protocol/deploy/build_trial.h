// Ends the primary's server and starts a new build in its place, while nobody else can tell.
//
// It begins with a guest that is parked at a checkpoint, and a frozen shadow. It gives the two
// builds batches of its own, and keeps all that they say. Those bring only the time until the new
// build is ready, and then a copy of some requests that are waiting. It ends with a parked guest:
// the new build if that has outlived them, or else the old one as it was at the checkpoint.
//
// A signal is rehearsed in the same way, with no new build: see Rehearsal. That always ends at the
// checkpoint.
#pragma once

#include "protocol/datapath/input_queue.h"
#include "protocol/datapath/service_clock.h"
#include "protocol/deploy/rehearsal.h"
#include "protocol/environment/environment.h"
#include "protocol/lockstep/rewriter.h"
#include "protocol/wire/guest_records.h"

namespace abreast::replica {

// What an operator asks for.
struct DeployOrder {
  Release release;
  uint32_t allowed_ms = 0;       // for the old build to end and the new one to be ready
  bool may_lose = false;         // the server's connections and its memory
  bool drops_store = false;      // the new build gets nothing that the old one has stored
  uint8_t rehearsed_signal = 0;  // if any, nothing is deployed
  bool heeds_backlog = false;    // less time is allowed if clients would wait for over 2 s
  // The old server is not asked to end, and every connection is reset. A release with no command
  // stands for the present one.
  bool is_restart = false;
};

// What a deploy would cost, if an operator confirmed it.
enum class DeployLoss { kNone, kNothingStored, kPartLeftOut, kStoreNotTaken };

class BuildTrial {
 public:
  enum class Step {
    kRehearsing,
    kEnding,
    kParkingOld,
    kPassing,
    kStarting,
    kServing,
    kParkingNew,
    kRollingBack,
    kPassed,
    kRolledBack,
    kGuestLost,  // there is no way back on this machine
  };

  // All must outlive it. `batch` is the checkpoint's. The answers to what is `waiting` will leave
  // at `frames_per_second`.
  BuildTrial(Environment& environment, const Clocks& clocks, ServiceClock& service_clock,
             const DeployOrder& order, uint64_t batch, const InputQueue& waiting,
             double frames_per_second, const lockstep::Rewriter& rewriter,
             wire::Ipv4Address service);

  // Says when to call again at the latest.
  Time advance();
  void on_record(Bytes record);
  // `how` completes "The guest ...".
  void on_guest_lost(const std::string& how);
  // Only the first `sentence` counts.
  void give_up(const std::string& sentence);

  Step step() const { return step_; }
  // There is no way back until it moves, so a backup had better take over.
  Duration old_guest_stuck_for() const;
  const std::string& failure() const { return failure_; }
  DeployLoss loss() const { return loss_; }
  // What both builds have sent, as a guest's records. They count as the next batch's.
  std::vector<Buffer> take_output() { return std::move(output_); }

 private:
  bool runs_old() const { return step_ <= Step::kParkingOld; }
  bool runs_new() const { return step_ >= Step::kStarting && step_ <= Step::kParkingNew; }
  void issue(uint8_t flags, std::optional<wire::Order> order = std::nullopt,
             const std::vector<Buffer>& packets = {});
  std::vector<Buffer> copy_waiting_requests() const;
  void keep_time();
  void begin_rehearsal(Rehearsal& rehearsal, Duration allowed);
  Time rehearse();
  void judge_rehearsal();
  Rehearsal& rehearsal() { return control_ ? *control_ : signalled_.value(); }
  Time serve();
  Time run_guest();
  void on_parked();
  void judge_legacy();
  void on_work(const Work& work);
  void refuse(DeployLoss loss, const std::string& sentence);
  void roll_back();

  Environment& environment_;
  const Clocks& clocks_;
  ServiceClock& service_clock_;
  const DeployOrder& order_;
  const uint64_t batch_;
  const InputQueue& waiting_;
  const double frames_per_second_;
  const lockstep::Rewriter& rewriter_;
  const wire::Ipv4Address service_;
  const Time began_at_ = clocks_.now;
  Time ends_at_ = began_at_ + order_.allowed_ms * 1ms;
  Step step_ = Step::kEnding;
  int64_t stamp_ns_ = service_clock_.stamp(clocks_.now);  // of the latest batch
  Time serves_until_{};
  std::optional<Rehearsal> signalled_;
  std::optional<Rehearsal> control_;
  std::vector<Buffer> rehearsed_requests_;  // the same in both
  std::optional<wire::Consumed> consumed_;  // unless a batch is being run
  Time issued_at_{};
  Time awaited_since_{};  // by the awake clock
  std::string failure_;
  DeployLoss loss_ = DeployLoss::kNone;
  std::vector<Buffer> output_;
  size_t output_bytes_ = 0;
};

}  // namespace abreast::replica
