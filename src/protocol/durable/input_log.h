// Logs the primary's batches on this machine's disk, so that their output need not wait for a
// checkpoint. Each replica of a pair has one, and both log the same.
//
// A batch that a replay might not repeat is left out, which ends the run. The next run is of use
// only once the disks have a checkpoint that covers the gap, and until then output waits for that.
// So whatever goes wrong here costs only time. journal/the-input-log.md has the reasons.
#pragma once

#include <deque>

#include "protocol/datapath/output_log.h"
#include "protocol/durable/log_entry.h"
#include "protocol/durable/own_disk.h"

namespace abreast::replica {

class InputLog final : public OutputLog {
 public:
  // The first two must outlive it.
  InputLog(StorePort& store, const OwnDisk& disk, bool is_on)
      : store_(store), disk_(disk), is_on_(is_on) {}

  bool is_on() const { return is_on_; }

  // These three tell of the primary's guest, each in the order of its batches.
  void on_input(Bytes batch);
  void on_output(uint64_t batch, const lockstep::Report& report, Bytes payload,
                 bool is_fresh) override;
  // They hold for later batches too, but for the draws. False if they make no sense.
  bool on_facts(const BatchFacts& facts);

  // Logs the batches through that one, all of whose output has come, under the record of `epoch`.
  void seal_through(uint64_t batch, const Record& record, uint64_t epoch, bool twins_differ);
  // The twin is now a copy of the primary's guest, as of the last batch that was sealed.
  void on_twin_overwritten();
  void end_run();

  // The batch that a checkpoint must include for the log to be of use, or else UINT64_MAX.
  // A log that is late is of none. Checkpoints then follow at once, and show whether the disk is
  // slow.
  uint64_t needs_checkpoint_of() const {
    return run_ && !disk_.log_is_late() ? run_->first_batch - 1 : UINT64_MAX;
  }
  // How far this disk could replay, if no checkpoint beyond that batch is counted on. Or 0.
  uint64_t synced_through(uint64_t checkpoints_batch = UINT64_MAX) const;

 private:
  struct Pending {
    uint64_t number = 0;
    int64_t previous_stamp_ns = 0;
    Buffer input;
    Buffer draws;
    Buffer claims;
    std::optional<wire::Repeats> repeats;
    bool has_output = false;
    bool is_left_out = false;
  };

  Pending* find(uint64_t batch);
  void seal(const Pending& batch, const store::Run& run, bool twins_differ);

  StorePort& store_;
  const OwnDisk& disk_;
  const bool is_on_;
  std::deque<Pending> pending_;  // bounded by the batches in flight
  int64_t last_stamp_ns_ = 0;
  uint64_t last_input_ = 0;
  wire::Repeats repeats_ = wire::Repeats::kNever;  // the last batch that was sealed
  bool has_drawn_ = false;                         // since the twins were last equal
  std::optional<store::Run> run_;
  Buffer unwritten_;  // entries that nothing waits for
  uint64_t first_unwritten_ = 0;
};

// Twins that often differ prove little by agreeing, so the log is not used meanwhile.
class MiscompareRate {
 public:
  void on_answer() { debt_ -= std::min<uint64_t>(debt_, 1); }
  void on_miscompares(uint64_t count, Time now);
  bool is_high(Time now);

 private:
  uint64_t debt_ = 0;  // in answers
  bool is_high_ = false;
  Time last_at_{};
};

}  // namespace abreast::replica
