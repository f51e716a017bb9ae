// The one judge of whether a disk has all that clients were told. A recovery asks it, and so does
// `abreast save`. `abreast restore-record` goes by the verdicts that recoveries testify to.
//
// A disk that the record lists had synced each answer before that left. So it has them all, unless
// it has lost something, or the arbiter has forgotten a later record. This collects the evidence of
// either. journal/one-judge-of-the-latest-state.md
#pragma once

#include "base/time.h"
#include "protocol/membership/testimony.h"

namespace abreast::replica {

// What a disk with a whole checkpoint holds.
struct StoredState {
  std::string machine;  // that wrote it
  store::Position checkpoint;
  uint64_t logged_batch = 0;  // the last in the input log that leads on from that, or 0
  bool is_archive = false;
};

class LatestState {
 public:
  // `record` is the arbiter's, and `machine` the one whose disk is to be judged.
  LatestState(Record record, std::string machine)
      : record_(std::move(record)), machine_(std::move(machine)) {}

  // A record that any machine, or any member of the arbiter, remembers.
  void hear_of(const std::optional<Record>& record);
  void hear(const Testimony& testimony);
  // Any of those that stand beside the record.
  void read_notice(std::string_view text);

  bool knows_later_record() const { return knows_later_record_; }
  bool arbiter_is_behind() const { return knows_later_record_ || a_disk_is_ahead_; }
  // An operator has given up what came after this state, and no checkpoint has been stored since.
  bool is_revival(const StoredState& state) const;
  // Why that state may not be the latest even if the arbiter is not behind. It is a sentence
  // without its subject, which is the disk.
  std::optional<std::string> flaw_of(const StoredState& state) const;
  bool arbiter_has_heard_of(const StoredState& state) const {
    return told_.position >= state.checkpoint;
  }
  // For how long the disk was written after the last notice of it that the arbiter has, or 0.
  Duration unnoted_for(int64_t checkpoints_unix_ns) const {
    return told_.unix_ms == 0 ? Duration{} : Duration(checkpoints_unix_ns) - told_.unix_ms * 1ms;
  }

 private:
  Record record_;
  std::string machine_;
  bool knows_later_record_ = false;
  bool a_disk_is_ahead_ = false;
  SavedNotice told_;  // what the disk had synced, by its machine's word or its primary's
};

// The checkpoint was taken under a record that came after this one.
bool is_ahead_of(const store::Position& checkpoint, const Record& record);

}  // namespace abreast::replica
