// A replica's dealings with the arbiter: what it knows of the record, and changing it.
//
// Authority comes only from a write, so a session keeps writing the record back as it is. Nothing
// rests on the arbiter's memory: each epoch has the promises of two seats before it is written, so
// all records since a Fork are in one order. The session takes up any that is later than its own,
// and with a second seat's word writes its own over one that is earlier, or missing.
#pragma once

#include <map>

#include "protocol/membership/history.h"
#include "protocol/seats/seats.h"

namespace abreast::replica {

class ArbiterSession {
 public:
  enum class Trust {
    kSound,
    kBehind,   // it holds an earlier record, or none
    kForeign,  // or one that is not of our history: someone else may be serving
  };

  // All that it is given must outlive it.
  ArbiterSession(Environment& environment, Seats& seats, const Clocks& clocks,
                 uint64_t& last_request_id, Member self, Record record, int64_t version);

  // May change with any reply or word, and may then no longer name this replica.
  const Record& record() const { return record_; }
  int64_t version() const { return version_; }
  Trust trust() const { return is_disowned() ? Trust::kForeign : trust_; }
  bool is_replica() const { return record_.primary == self_ || record_.backup == self_; }
  bool is_joining() const { return record_.epoch > 0 && !record_.names(self_); }
  // What an arbiter that is not sound holds.
  std::optional<Record> found() const { return decode_record(seen_.value_or("")); }
  // When the last write of record() that is known to have succeeded was sent. Only a primary and a
  // backup write, so for any other it is when the arbiter last showed it record().
  Time vouched_at() const { return is_disowned() ? Time::min() : vouched_at_; }
  // Since then. While nothing vouches: since something last did, or else since the session began.
  Duration silent_for() const {
    return clocks_.now - (vouched_at_ == Time::min() ? in_touch_at_ : vouched_at_);
  }
  // When this replica first saw the record's epoch.
  Time epoch_began_at() const { return epoch_began_at_; }
  // How long the last such write took.
  Duration round_trip() const { return round_trip_; }
  // Writes that are made every `interval` have failed for longer than an election takes.
  bool is_out_of_touch(Duration interval) const;
  // And none has even been answered late.
  bool is_cut_off(Duration interval) const;
  // Or they have lately been late again and again. A takeover might then not be in time.
  bool is_unreliable(Duration interval) const;

  // Takes up what the seats have come to know. Call it after each Seats::advance().
  void follow_seats();
  // Keeps writing, at least every `interval`.
  void advance(Duration interval);
  void on_reply(const ArbiterReply& reply);
  void touch_now() { asked_at_ = Time::min(); }

  // The guest has all that was released through this, and is compared with commits by it.
  const store::Position& state() const { return state_; }
  // A joiner's guest has been given the checkpoint of that batch, in the record's epoch.
  void note_installed(uint64_t batch);
  // This process has been put back to an earlier moment. It stays silent, and claims nothing.
  void note_gone_back();
  bool has_gone_back() const { return has_gone_back_; }
  // A claim has shown that a commit is later than this guest.
  bool is_stale() const { return is_stale_; }
  // An operator has revived another state, or started the service afresh. This replica stays silent
  // and keeps its own.
  const std::optional<Record>& rival() const { return rival_; }

  // Call this while a swap is wanted. It turns true once the arbiter has answered since the first
  // call. A swap that goes unanswered silences this replica, so none is tried before then.
  bool arbiter_answers();
  // Call this while a swap may soon be wanted. It counts as such a call, and holds back other
  // writes.
  void prepare_to_swap();
  // That answer has been awaited for `patience` longer than two round trips.
  bool answer_is_overdue(Duration patience) const {
    return wanted_since_ && shown_at_ < *wanted_since_ &&
           clocks_.now > *wanted_since_ + 2 * round_trip_ + patience;
  }
  void never_mind() { wanted_since_.reset(); }

  // Tries until the outcome is known. Then record() is `next`, or whatever won instead. If `next`
  // is of a later epoch it is a claim, which waits for a vote, and may skip epochs.
  void swap(Record next);
  // Unless it has a vote. And never_mind().
  void withdraw_claim();
  bool swapping() const { return stage_ != Stage::kSettled; }
  bool is_silenced_by_swap() const;

  // The next epoch, with no backup and no standby.
  Record with_only(const Member& primary, const std::string& reason) const;
  // The backup says that it has written exchanged(), in that epoch and as that version.
  void on_exchanged(uint64_t epoch, int64_t version);
  // The next epoch, with primary and backup in each other's places.
  Record exchanged() const;

  // These three take an operator's word.
  // Begins an epoch with no other seat, in which output needs none until one is back.
  void serve_alone();
  // Writes the record over one of another history. False unless a second seat backs it.
  bool overrule();
  // Begins an epoch with no other seat, though this replica may be stale.
  void revive();
  bool is_reviving() const { return swapping() && next_.reason == kRevivedReason && overrules_; }

 private:
  enum class Stage {
    kSettled,
    kClaiming,  // `next_` waits for its promises
    kWriting,
    kSeating,  // likewise, but only the seats change
  };

  struct Asked {
    Time at;
    Stamp record;
    bool writes;
  };

  bool is_disowned() const { return rival_ || has_gone_back_; }
  bool is_writing() const { return stage_ >= Stage::kWriting; }
  Record forked(const std::string& reason) const;
  bool write_is_stuck() const;
  void keep_seats();
  void begin(Stage stage, Record next);
  void write();
  void ask(ArbiterRequest request);
  void judge(const std::optional<Record>& found, const ArbiterReply& reply, const Asked& asked);
  void vouch(const ArbiterReply& reply, const Asked& asked);
  void meet_later(const Record& record);
  void adopt(const Record& record);
  void distrust(Trust trust);

  Environment& environment_;
  Seats& seats_;
  const Clocks& clocks_;
  uint64_t& last_request_id_;
  const Member self_;
  Record record_;
  int64_t version_;
  Time version_seen_at_ = clocks_.now;
  store::Position state_;
  Trust trust_ = Trust::kSound;
  std::optional<std::string> seen_;  // what an arbiter that is not sound holds
  std::optional<Record> rival_;
  bool has_gone_back_ = false;
  bool is_stale_ = false;
  bool overrules_ = false;
  // A write within this epoch was given up. Somebody may have seen it, so no other may follow.
  bool has_given_up_write_ = false;
  Stage stage_ = Stage::kSettled;
  Record next_;  // unless it is settled
  std::optional<Time> wanted_since_;
  Time vouched_at_ = Time::min();
  Time shown_at_ = Time::min();  // the same, or when it showed that it is behind
  Duration round_trip_{};
  Time late_at_ = Time::min();
  Time in_touch_at_ = clocks_.now;  // outlasts a change of the record
  Time answered_at_ = clocks_.now;  // the same, but late answers count too
  Time first_late_at_{};            // of those that have come with no long gap
  Time unreliable_until_ = Time::min();
  Time epoch_began_at_ = clocks_.now;
  Time asked_at_ = Time::min();
  std::map<uint64_t, Asked> unanswered_;
};

}  // namespace abreast::replica
