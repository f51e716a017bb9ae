// A replica's dealings with the arbiter: what it knows of the record, and changing it.
//
// Authority comes only from a write. So a seat keeps writing the record back as it is, on condition
// that it is unchanged and has been written at least as often as the seat last saw. The second
// condition exposes an arbiter that was rolled back, even to the very same record.
#pragma once

#include <map>

#include "replica/clocks.h"
#include "replica/machine.h"

namespace abreast::replica {

class Seat {
 public:
  enum class Trust {
    kSound,
    kRolledBack,  // no swap will be tried until the record is restored
    kWiped,       // likewise
    kForeign,     // it holds a record that is not of our history: someone else may be serving
  };

  Seat(Machine& machine, const Clocks& clocks, uint64_t& last_request_id, Record record,
       int64_t version);

  // May change with any reply, and may then no longer name this replica.
  const Record& record() const { return record_; }
  int64_t version() const { return version_; }
  Trust trust() const { return trust_; }
  // When trust() last changed for the worse.
  Time distrusted_at() const { return distrusted_at_; }
  // When the last write of record() that is known to have succeeded was sent.
  Time vouched_at() const { return vouched_at_; }

  // Keeps writing, at least every `interval`.
  void advance(Duration interval);
  void on_reply(const ArbiterReply& reply);

  // Call this while a swap is wanted. It turns true once the arbiter has answered since the first
  // call. A swap that goes unanswered silences this replica, so none is tried before then.
  bool arbiter_answers();
  void never_mind() { wanted_since_.reset(); }

  // Tries until the outcome is known. Then record() is `next`, or whatever won instead.
  void swap(Record next);
  bool swapping() const { return next_.has_value(); }

  // The next epoch, with no backup.
  Record with_only(const Member& primary, const std::string& reason) const;

  // The backup says that it has written exchanged(), as the record's `version`.
  void on_exchanged(int64_t version);
  // The next epoch, with primary and backup in each other's places.
  Record exchanged() const;

  // Puts the record back into an arbiter that is not sound. The caller vouches that it is the
  // latest.
  void restore();
  // A rollback may show to only one replica, if the other's last write survived it. These carry
  // the news across.
  uint64_t restoration_needed() const;
  void on_restoration_needed(uint64_t restoration);

 private:
  struct Asked {
    Time at;
    int64_t least_version;
    bool writes;
  };

  void ask(ArbiterRequest request);
  void judge(const std::optional<Record>& found, const ArbiterReply& reply, const Asked& asked);
  void adopt(const Record& record, int64_t version);
  void distrust(Trust trust);

  Machine& machine_;
  const Clocks& clocks_;
  uint64_t& last_request_id_;
  Record record_;
  int64_t version_;
  Trust trust_ = Trust::kSound;
  Time distrusted_at_{};
  std::optional<std::string> seen_;  // what an arbiter that is not sound holds
  std::optional<Record> next_;
  std::optional<Time> wanted_since_;
  Time vouched_at_ = Time::min();
  Time asked_at_ = Time::min();
  std::map<uint64_t, Asked> unanswered_;
};

}  // namespace abreast::replica
