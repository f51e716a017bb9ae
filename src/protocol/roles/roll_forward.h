// Takes a guest that has been loaded with a checkpoint through the input that was logged after it.
//
// Its output goes to a ThirdTwin, and never to a client. A try that differs is undone, and the next
// follows, for as long as it takes: only a revival goes on from a state that has not matched.
#pragma once

#include "protocol/durable/third_twin.h"
#include "protocol/roles/role.h"

namespace abreast::replica {

class RollForward {
 public:
  // `replica` must outlive it.
  RollForward(Replica& replica, const store::Mark& checkpoint, store::LoggedInput input);

  // The log has nothing that a client may have been told.
  bool is_empty() const { return entries_.empty(); }
  // A sentence, if it may have had more than it has.
  const std::string& damage() const { return input_.damage; }
  // Of the state that it leads to.
  const store::Position& position() const { return position_; }
  int64_t stamp_ns() const { return stamp_ns_; }
  // So many tries have failed that another disk should have its turn too.
  bool is_in_doubt() const;
  std::string note() const;

  // The guest is parked at the checkpoint, with its offsets. If `must_match` is false, one try is
  // made, which stops short of the batch in which the last one crashed.
  void begin(bool must_match);
  void on_guest_output(const Output& output);
  void on_guest_parked();
  void on_rewound();
  void advance();
  // The guest is parked, and has all that clients were told.
  bool is_done() const { return state_ == State::kDone; }

 private:
  enum class State { kIdle, kFeeding, kEnding, kRewinding, kDone };

  void read_entries(int64_t checkpoints_stamp_ns);
  void begin_try();
  void feed(const LogEntry& entry);
  void end_try();
  void finish();

  Replica& replica_;
  store::LoggedInput input_;
  std::vector<LogEntry> entries_;  // which point into that
  const uint64_t checkpoints_batch_;
  store::Position position_;
  int64_t stamp_ns_;
  ThirdTwin twin_;

  State state_ = State::kIdle;
  bool must_match_ = true;
  Time began_at_{};
  size_t fed_ = 0;
  int64_t fed_stamp_ns_ = 0;
  std::vector<lockstep::Report> resets_;  // of this try
  Buffer batch_;
};

}  // namespace abreast::replica
