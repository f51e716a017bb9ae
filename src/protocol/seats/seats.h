// This machine's seat, and its dealings with the others. It lasts through all roles, and depends
// neither on the guest nor on the pair's link.
//
// It knows the latest record that anybody has shown it, votes by the rules of voting.h, takes its
// seat by those of seating.h, and makes the claims that a role asks for.
#pragma once

#include <utility>

#include "protocol/environment/environment.h"
#include "protocol/environment/settings.h"
#include "protocol/seats/oath.h"
#include "protocol/seats/table.h"

namespace abreast::replica {

// What the rest of the replica has just now. See Stance and Stock.
struct Standing {
  Place place = Place::kNone;
  bool has_state = false;  // of the latest record's lineage, so no other is followed
  bool is_undecided = false;
  bool has_given_up_disk = false;  // which has not answered for too long
  bool is_leaving = false;
  store::Position log;
  store::Position guest;
  store::Position offer;
  bool yields = false;
  OutputMark released;                       // the backup's
  const ReportedOutput* reported = nullptr;  // the primary's. It need last only through advance()
};

struct OtherSeat {
  std::string name;
  std::string address;
  uint64_t id = 0;
  bool counts = false;  // when last heard it sat, and backed this epoch
  bool is_heard = false;
  bool runs_guest = false;
  Duration silent_for{};
  bool can_keep = false;  // its disk takes writes
  bool stores = false;
  bool is_leaving = false;
  bool hears_standby = false;
  store::Holding tail;
};

class Seats {
 public:
  // A claimant promises the epoch to itself last, so a claim that fails has fenced nobody.
  enum class Claim {
    kNone,
    kAsking,     // for a vote
    kPromising,  // it has one, and its own promise is being synced
    kWon,        // the record may be written
    kStale,      // a later commit exists
  };

  // All must outlive it.
  Seats(Environment& environment, const Settings& settings, const Clocks& clocks);

  void on_message(Bytes message);
  bool is_due() const { return has_news_ || clocks_.now >= next_word_ || awaits_disk(); }
  void advance(const Standing& standing);
  bool has_news() const { return has_news_; }
  Time next_word() const { return next_word_; }

  // The latest of its lineage, by this machine's disk, the other machines and the arbiter.
  const std::optional<Record>& record() const { return record_; }
  // One that the arbiter has taken.
  void learn(const Record& record);
  // The arbiter holds it now. That decides between two histories which know nothing of each other.
  void follow(const Record& record);
  // Each answer, after follow() has had its record.
  void on_arbiter_reply(const ArbiterReply& reply);
  // It has this replica's record, but has forgotten some writes of it.
  void doubt_arbiter() { doubted_at_ = clocks_.now; }
  // An operator has ended this replica's history by creating that one.
  const std::optional<Record>& successor() const { return successor_; }
  // This process has been put back to an earlier moment. True once for each time.
  bool take_gone_back();
  // If it has been: its later commits of that epoch may be others than those that were cleared.
  const store::Position& sure_through() const { return sure_through_; }

  // To go on from `state`, in an epoch after the record's. It lapses with the record.
  void claim(const store::Position& state) { begin_claim(state, Authority::kVote); }
  // The same on an operator's word. No vote is needed, and the other seats are given up.
  void claim_alone(const store::Position& state) { begin_claim(state, Authority::kOperator); }
  // And the state may be stale. The claim is of that restoration.
  void claim_revival(uint64_t restoration);
  void drop_claim();
  Claim claim() const { return claim_; }
  // For a claim that is won: `next` with its epoch and its seats.
  Record claimed(Record next) const;
  // `next` with the disks of its replicas.
  Record with_disks(Record next) const;
  // Whether this machine may write its record over an arbiter's that is earlier, or missing.
  bool may_restore_record() const;

  // For the primary.
  bool needs_second() const;
  // When a second seat last heard this machine, and still backed the record's epoch.
  Time backed_at() const;
  Time backed_until() const;
  const std::vector<OtherSeat>& others() const { return others_; }
  bool counts(const std::string& name) const;
  bool hears_second() const;  // that could vote
  // All three seats are taken, heard and able to vote.
  bool is_complete() const { return is_complete_; }
  bool has_promised_later() const { return record_ && own_.stance.promised.is_beyond(stamp_); }
  // Some seat has, for so long that its claimant must have given up. Or the only one that is heard
  // has been restarted, and may have.
  bool epoch_is_spoilt() const;
  const store::Position& floor() const { return floor_; }
  void note_cleared(const store::Position& commit);
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  const std::optional<std::vector<Seat>>& wanted_seats() const { return wanted_seats_; }
  // It is about to write them. A seat that they leave out counts no more.
  void note_proposed(const std::vector<Seat>& seats);

  bool primary_is_lost() const;
  bool primary_is_stalled() const;  // by its own word
  // This seat keeps commits that another machine needs, or that would end with this process.
  bool is_relied_on() const;
  // A Welcome of that record must be refused.
  bool is_fenced(const Record& record) const;
  // There must be a record. The view lasts until the next call that is not const.
  Table table() const { return {record_.value(), own_, acquaintances_}; }
  const Acquaintances& acquaintances() const { return acquaintances_; }
  const Word& own_word() const { return own_; }

 private:
  enum class Authority { kVote, kOperator, kRevival };

  bool awaits_disk() const { return !is_open_ || (oath_is_awaited_ && oath_text_ != synced_text_); }
  bool holds_oath() const;
  bool is_reading_disk() const;
  void go_back();
  void take_up(const Record& record);
  void read_disk();
  void compose(const Standing& standing);
  void swear(const Ballot& promised, bool is_awaited = true);
  void write_oath(Oath oath, bool is_awaited);
  void keep_oath();
  void resign();
  void take_seat();
  void pass_on_released();
  void vote();
  void begin_claim(const store::Position& state, Authority authority);
  void pursue_claim();
  void survey();
  void free_tail();

  Environment& environment_;
  const Settings& settings_;
  const Clocks& clocks_;
  Acquaintances acquaintances_;
  Word own_;
  Standing standing_;
  Stance told_;
  bool has_news_ = true;
  bool owes_word_ = false;
  Time next_word_ = Time::min();

  std::optional<Record> record_;
  std::string record_text_;
  Stamp stamp_;
  std::optional<Record> successor_;
  store::Position floor_;
  int64_t arbiter_version_ = 0;  // see Oath
  bool arbiter_agrees_ = false;  // its last answer had `record_`, as of that version or a later one
  int64_t shown_version_ = 0;    // by that answer
  Time arbiter_heard_at_ = Time::min();
  std::optional<Time> doubted_at_;  // see Stance::doubts_arbiter
  uint64_t outgoing_id_ = 0;        // of a seat of `record_` that this machine may have given away
  bool is_stalled_ = false;
  Time stalled_at_ = Time::min();  // when it last said so
  bool has_gone_back_ = false;
  std::optional<store::Term> forked_in_;  // see store::KeptStatus
  store::Position own_floor_;             // without what other seats have said
  store::Position sure_through_;

  bool is_open_ = false;
  std::optional<Time> failing_since_;  // until then, by the awake clock
  uint64_t next_seat_id_;
  std::optional<Oath> oath_;  // the last that was given to the disk
  std::string oath_text_;
  bool oath_is_awaited_ = false;
  std::optional<Oath> synced_;
  std::string synced_text_;
  bool is_sure_ = false;  // see Memory
  bool has_promised_in_this_life_ = false;
  Time sworn_at_ = Time::min();
  Time promised_at_{};  // by the awake clock

  Claim claim_ = Claim::kNone;
  Authority authority_ = Authority::kVote;
  uint64_t voters_seat_ = 0;

  // These are made by survey().
  std::vector<OtherSeat> others_;
  std::optional<std::vector<Seat>> wanted_seats_;
  Time backed_at_ = Time::min();
  bool is_complete_ = false;
  std::optional<Time> spoilt_since_;  // these two by the awake clock
  std::optional<Time> cold_since_;
  store::Position tails_end_;
  Time tail_moved_at_{};
};

}  // namespace abreast::replica
