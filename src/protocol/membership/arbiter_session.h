// A replica's dealings with the arbiter: what it knows of the record, and changing it.
//
// Authority comes only from a write. So a session keeps writing the record back as it is, on
// condition that it is unchanged and has been written at least as often as the session last saw.
// The second condition exposes an arbiter that was rolled back, even to the very same record.
// A third exposes a copy of this replica: see WriteCount. A primary that is alone is the record's
// only writer, and goes by its version. Those of a pair each keep a tally beside it.
#pragma once

#include <map>

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/membership/history.h"
#include "protocol/membership/testimony.h"
#include "protocol/membership/write_count.h"

namespace abreast::replica {

class ArbiterSession {
 public:
  enum class Trust {
    kSound,
    kRolledBack,  // no swap will be tried until the record is restored
    kWiped,       // likewise
    kForeign,     // it holds a record that is not of our history: someone else may be serving
  };

  ArbiterSession(ArbiterPort& arbiter, Platform& platform, const Clocks& clocks,
                 uint64_t& last_request_id, Member self, Record record, int64_t version);

  // May change with any reply, and may then no longer name this replica.
  const Record& record() const { return record_; }
  int64_t version() const { return version_; }
  Trust trust() const { return trust_; }
  bool is_joining() const { return record_.epoch > 0 && !record_.names(self_); }
  // What an arbiter that is not sound holds.
  std::optional<Record> found() const { return decode_record(seen_.value_or("")); }
  // The other replica, or the one that a swap of unknown outcome may have made it. Null if none.
  const Member* partner() const;
  // When the last write of record() that is known to have succeeded was sent. A joiner writes
  // nothing, so for one it is when the arbiter last showed it record().
  Time vouched_at() const { return vouched_at_; }
  // Since then. While nothing vouches: since something last did, or else since the session began.
  Duration silent_for() const {
    return clocks_.now - (vouched_at_ == Time::min() ? in_touch_at_ : vouched_at_);
  }
  // When this replica first saw the record's epoch.
  Time epoch_began_at() const { return epoch_began_at_; }
  // How many of this replica's writes have followed the last by anybody else.
  int lonely_writes() const { return lonely_writes_; }
  // How long the last such write took.
  Duration round_trip() const { return round_trip_; }
  // Writes that are made every `interval` have failed for longer than an election takes.
  bool is_out_of_touch(Duration interval) const;
  // And none has even been answered late.
  bool is_cut_off(Duration interval) const;
  // Or they have lately been late again and again. A takeover might then not be in time.
  bool is_unreliable(Duration interval) const;

  // Keeps writing, at least every `interval`.
  void advance(Duration interval);
  void on_reply(const ArbiterReply& reply);
  void touch_now() { asked_at_ = Time::min(); }
  // For the SavedNotice of each write from now on.
  void note_saved(const store::Position& position) { saved_ = position; }
  void note_logged(uint64_t batch) { logged_batch_ = batch; }
  void note_partners_saved(const std::string& machine, const store::Position& position) {
    partners_saved_ = {machine, record_.lineage, position};
  }
  const store::Position& saved() const { return saved_; }
  // If only one disk counts: the last batch that the arbiter is known to have been told it has.
  uint64_t noted_batch() const { return noted_batch_; }
  // Output through that batch waits to be noted, so it writes as soon as that would help.
  void hasten_notice(uint64_t batch);

  // While writes are held, it only looks at the record. Nothing vouches for this replica then.
  void hold_writes(bool held);
  // Nor then do the answers to writes that are already on their way.
  void doubt_answers(bool doubts) { doubts_answers_ = doubts; }
  // And the arbiter has lately shown record(), so nothing else keeps this replica from going on.
  bool is_held_back() const;
  // Somebody has, or had, this record.
  void on_evidence(const Record& record);
  // The same, from a living replica. True if that is the partner, and has not gone on alone.
  bool on_testimony(const Testimony& testimony);
  // The same, from one that was alive at some time.
  void on_notice(const Testimony& notice);
  // The record of those who have gone on without this replica. Nothing is written while there is
  // one.
  const std::optional<Record>& rival() const { return rival_; }
  // The service has certainly gone on without this replica, or been started afresh.
  bool is_superseded() const { return rival_ && rival_->is_later_than(record_); }

  // Call this while a swap is wanted. It turns true once the arbiter has answered since the first
  // call. A swap that goes unanswered silences this replica, so none is tried before then.
  bool arbiter_answers();
  // Call this while a swap may soon be wanted. It counts as such a call, and holds back other
  // writes.
  void prepare_to_swap();
  void never_mind() { wanted_since_.reset(); }

  // Tries until the outcome is known. Then record() is `next`, or whatever won instead.
  void swap(Record next);
  bool swapping() const { return next_.has_value(); }
  // The swap only strikes a disk of a pair's, and the arbiter has lost the record with it. The pair
  // is the same whichever record is restored, and so may go on if it waits for both disks.
  bool has_lost_strike() const;
  bool is_silenced_by_swap() const {
    return swapping() && !(has_lost_strike() && trust_ == Trust::kWiped);
  }

  // The next epoch, with no backup and no standby.
  Record with_only(const Member& primary, const std::string& reason) const;

  // The backup says that it has written exchanged(), as the record's `version`.
  void on_exchanged(int64_t version);
  // The next epoch, with primary and backup in each other's places.
  Record exchanged() const;

  // Puts the record back into an arbiter that is not sound. The caller vouches that it is the
  // latest.
  void restore() { write_back(next_.value_or(record_)); }
  // The same for a replica that may be stale: it begins an epoch alone, as a revival.
  void revive();
  // Takes the record for lost although the arbiter shows it, since that may have forgotten a later.
  void give_up_on_record();

  // While the arbiter is not sound: whether any other replica can have gone on from this record.
  // Ask again and again for as long as the answer is kAwaitsPartner.
  enum class Standing {
    kLatest,
    kAwaitsPartner,  // a primary for its backup's word; a backup for its primary to fall silent
    kMayBeStale,
  };
  // `may_revive` if the operator has confirmed that.
  Standing inquire(bool may_revive);
  // What it awaits, for its testimony. It promises nothing there while it may be about to revive.
  uint64_t restoration_to_testify() const;
  // The backup will write nothing until this replica has restored the record.
  bool partner_awaits() const { return partner_awaits_ && !forked_; }

  // The primary asks its backup to write nothing before some restoration, and the backup says which
  // it awaits. 0 is none.
  uint64_t restoration_to_await() const;
  void on_primary_heard(uint64_t restoration_to_await);
  uint64_t awaited_restoration() const;
  void on_backup_heard(uint64_t awaited_restoration);

  // A rollback may show to only one replica, if the other's last write survived it. These carry
  // the news across.
  uint64_t restoration_needed() const;
  void on_restoration_needed(uint64_t restoration);

 private:
  struct Asked {
    Time at;
    int64_t least_version;
    bool writes;
    bool knew_of_rival;
    int64_t least_tally;
    uint64_t noted_batch = 0;
  };

  struct Inquiry {
    Time began_at;
    Time asked_at;
    bool may_revive = false;
  };

  bool is_alone() const { return record_.primary == self_ && !record_.backup && !record_.standby; }
  bool is_inquired_of() const;
  bool is_rival(const Record& other) const;
  void yield_to(const Record& rival);
  void on_living_replica(const Member& witness, const Record& theirs);
  bool has_missed_place_as_standby(const Testimony& partners) const;
  bool can_follow(const Record& found) const;
  size_t unanswered_writes() const;
  SavedNotice saved_notice() const;
  uint64_t batch_to_note() const;
  void look();
  void write();
  void ask(ArbiterRequest request);
  void count_lonely_write(const ArbiterReply& reply);
  bool accounts_for(const ArbiterReply& reply);
  void vouch(const ArbiterReply& reply, const Asked& asked);
  void write_back(Record record);
  void judge(const std::optional<Record>& found, const ArbiterReply& reply, const Asked& asked);
  void judge_own_lineage(const Record& found, const ArbiterReply& reply, const Asked& asked);
  void adopt(const Record& record, int64_t version);
  void distrust(Trust trust);

  ArbiterPort& arbiter_;
  Platform& platform_;
  const Clocks& clocks_;
  uint64_t& last_request_id_;
  const Member self_;
  Record record_;
  store::Position saved_;
  uint64_t logged_batch_ = 0;
  SavedNotice partners_saved_;
  uint64_t noted_batch_ = 0;
  int64_t version_;
  // Its own, since the last restoration. The partner's writes may hide a rollback from the version.
  int64_t tally_ = 0;
  // Of the record's version while it is alone, and else of its own tally.
  WriteCount own_writes_;
  Trust trust_ = Trust::kSound;
  std::optional<std::string> seen_;  // what an arbiter that is not sound holds
  int64_t seen_version_ = 0;
  bool forked_ = false;            // it has been kForeign, whatever it is now
  bool saw_other_branch_ = false;  // a record of this lineage that can't follow from record_
  bool has_copy_ = false;          // see WriteCount
  std::optional<Record> rival_;
  uint64_t greatest_restoration_ = 0;  // that anybody is known to have had
  bool writes_are_held_ = false;
  bool doubts_answers_ = false;
  Time shown_record_at_ = Time::min();
  std::optional<Inquiry> inquiry_;
  Time partner_testified_at_ = Time::min();  // that it awaits
  bool partner_awaits_ = false;  // so it can't go on unless this replica restores the record
  std::optional<Record> next_;
  std::optional<Time> wanted_since_;
  Time vouched_at_ = Time::min();
  Duration round_trip_{};
  Time late_at_ = Time::min();
  Time in_touch_at_ = clocks_.now;  // outlasts a change of the record
  Time answered_at_ = clocks_.now;  // the same, but late answers count too
  Time first_late_at_{};            // of those that have come with no long gap
  Time unreliable_until_ = Time::min();
  Time epoch_began_at_ = clocks_.now;
  int lonely_writes_ = 0;
  int64_t others_writes_ = 0;
  Time asked_at_ = Time::min();
  std::map<uint64_t, Asked> unanswered_;
  std::map<uint64_t, Asked> about_last_record_;  // still unanswered when record() was adopted
};

}  // namespace abreast::replica
