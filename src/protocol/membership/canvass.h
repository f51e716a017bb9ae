// Finds out whether anybody has gone on without a replica that was out of touch.
//
// The arbiter's word is not enough then. It may have been rolled back to just where the replica
// left it, or have a majority only because one member has lost its disk. So the replica asks the
// machines that it knows, and the spares, what they hold, and each member of the arbiter what that
// remembers. Its session writes nothing meanwhile. A member that it can't ask, as behind a load
// balancer, counts as one that is silent. If most members have been restarted, all of them may be
// back from a snapshot, and only the partner's machine can tell: the replica waits for that.
//
// A replica that stays in touch waits for none of this. That takes the arbiter to need a second to
// come back from a loss, and a member a second and a half to vote again after one. But a new term
// makes a gap of any length count, since the arbiter may have been restarted from a copy. So
// the members are then inspected, and if most have been restarted, no gap is too short to matter.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/environment/settings.h"
#include "protocol/membership/arbiter_session.h"
#include "protocol/membership/member_lives.h"
#include "protocol/membership/member_watch.h"

namespace abreast::replica {

class Canvass {
 public:
  // All must outlive it. `session` is the replica's, whichever that is at the time.
  Canvass(Environment& environment, const Settings& settings, const Clocks& clocks,
          uint64_t& last_request_id, std::optional<ArbiterSession>& session);

  // Remembers the machines that `record` names. And the record, unless it knows of a later one and
  // no replica is seen to use this.
  void meet(const Record& record, bool is_in_use = true);
  const std::optional<Record>& latest_seen() const { return latest_seen_; }
  bool is_hearsay() const { return is_hearsay_; }    // see Testimony
  bool had_spare() const { return had_spare_; }      // likewise
  bool is_newcomer() const { return is_newcomer_; }  // likewise
  void note_spare(bool has_warm_spare);
  void note_feed();  // to this machine, so the service runs
  const std::vector<std::string>& acquaintances() const { return acquaintances_; }

  // The other replica had not gone on alone by then.
  void note_partners_word(Time at);

  // Another machine has claimed the service's address on the clients' network, which takes a lease.
  void note_announcement(Time at) { announced_at_ = std::max(announced_at_, at); }
  // And no lease of this replica's can have lasted so long, whatever the arbiter shows.
  bool another_has_served() const;

  // Asks whatever is due, and holds the session's writes or lets them go.
  void advance();
  // Takes every reply of the arbiter's, and says whether it was to a request from here.
  bool on_reply(const ArbiterReply& reply);
  void on_testimony(uint64_t id, const std::optional<Testimony>& testimony);

  // If the other replica were lost now, this one might have to wait for it.
  bool may_have_missed_restart() const { return watch_.may_have_missed_restart(); }
  // The other replica is silent. And another has served, or too few members answer to make up for
  // those that may have forgotten.
  bool lacks_proof() const;
  // And the partner's machine is back with a disk that counts, and is later than this replica's.
  // Clients may have seen the difference, so the service must come back from the disks.
  bool yields_to_disk() const;
  // It has done so, and the arbiter shows that the service has gone on. Only then may its guest
  // end.
  bool disk_has_taken_over() const;

  // A replica whose record is lost says so at the arbiter, where others will look for it.
  bool notice_is_due() const;
  void post_notice(Testimony own);
  // No record names a spare, though it reads each. So it leaves its address in a notice, for
  // each history of a pair, and renews that to show that it lives. Call it in each round, unless in
  // a fleet.
  void introduce(const Member& self);
  // The arbiter has no record. If the last had disks, a spare introduces itself all the same, so
  // that no command on another machine takes the service for a new one.
  void miss_record();
  // So does one with a checkpoint while the service is down, or a revival might not ask it.
  void offer_disk(bool offers) { offers_disk_ = offers; }

 private:
  // What that says in a later life.
  enum class PartnersMachine { kCannotTell, kHasNothingLater, kHasLaterDisk };
  // One question to each member and each acquaintance, with consecutive IDs.
  struct Round {
    Time asked_at;
    uint64_t first_id = 0;
    uint64_t last_id = 0;
    size_t unanswered = 0;
    size_t members_that_are_up = 0;
    // By their own IDs, since two addresses may lead to one member.
    std::set<std::string> recalled;
    std::set<std::string> never_restarted;
    std::set<std::string> never_forgot;
    std::set<std::string> restarted;  // and first seen to be so in this gap
    bool inspects = false;
    std::set<uint64_t> awaited_inspections;  // their IDs
    PartnersMachine partners_machine = PartnersMachine::kCannotTell;
    std::map<std::string, uint64_t> spares;  // the IDs of questions that notices have led to
  };
  // A member's life shows nothing after a gap unless it was known before.
  struct Inspection {
    uint64_t id = 0;
    Time asked_at{};
    Time due_at{};
    Duration retry_after{};  // doubles with each failure in a row
  };

  void keep_record();
  void remember(const Member& member);
  void note_in_touch(Time at) { in_touch_at_ = std::max(in_touch_at_, std::min(at, clocks_.now)); }
  void note_term_of_write(const std::string& term);
  bool has_reason_to_ask() const;
  bool has_found_nobody() const;
  bool has_partner() const;
  void post(const Testimony& notice);
  void inspect_members();
  void watch_members();
  void ask_member(ArbiterRequest::Kind kind, size_t member);
  void ask_everybody();
  void heed(const ArbiterReply& recall, Round& round);
  void ask_spare(const std::string& address, Round& round);
  PartnersMachine judge_partners_machine(const Testimony& testimony) const;
  void count_members_that_remember(const Round& round);
  Round* answer_in_round(uint64_t id);
  void count_member_that_is_up(Round& round);
  void note_vouching(const Round& round);
  bool members_cannot_have_forgotten() const;
  bool members_vouch() const;
  bool hears_most_members() const;
  bool has_asked_everybody() const;
  bool must_inspect() const;
  bool has_inspected() const;

  Environment& environment_;
  const Settings& settings_;
  const Clocks& clocks_;
  uint64_t& last_request_id_;
  std::optional<ArbiterSession>& session_;
  std::vector<std::string> acquaintances_;  // the latest last
  std::optional<Record> latest_seen_;
  bool is_hearsay_;
  bool had_spare_;
  bool is_newcomer_;
  bool has_seen_record_in_use_ = false;  // this process has, so it has forgotten nothing since
  std::optional<Record> yielded_under_;
  size_t addresses_ = 1;  // at which members can be asked
  size_t members_ = 1;    // by the arbiter's own list
  std::deque<Round> rounds_;
  std::vector<Inspection> inspections_;  // the last of each member
  Time may_inspect_at_{};
  MemberLives lives_;
  MemberWatch watch_{environment_, clocks_, last_request_id_, settings_.touch_interval};
  Time in_touch_at_ = Time::min();
  Time announced_at_ = Time::min();
  Time members_vouched_at_ = Time::min();
  Time members_proven_at_ = Time::min();  // by more than the gap's being short
  Time most_seen_restarted_at_ = Time::min();
  Time term_differed_at_ = Time::min();
  std::string term_;
  Time term_changed_at_ = Time::min();
  std::optional<std::string> term_of_writes_;
  std::optional<Time>
      doubted_since_;  // that has changed, and nobody has spoken for the time before
  Time most_members_answered_at_ = Time::min();
  Time notices_are_in_at_ = Time::min();
  bool was_held_back_ = false;
  bool offers_disk_ = false;
  uint64_t notice_id_ = 0;
  Time next_notice_{};
  // By lineage and restoration.
  using Era = std::pair<uint64_t, uint64_t>;
  std::optional<Era> stands_by_for_;
  std::optional<Era> introducing_to_;  // by the last notice, if that was an introduction
  std::optional<Era> introduced_to_;
  Time next_introduction_{};
  Time renew_introduction_at_{};
  int64_t version_read_ = 0;  // of the record, in the last reply
  int64_t introducing_version_ = 0;
  int64_t introduced_version_ = 0;
};

}  // namespace abreast::replica
