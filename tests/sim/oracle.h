// Judges every frame that speaks for the service, and every change of the record, by P1, P5, P6 and
// P8.
//
// It takes no replica's word for those. It looks into the guests' memory, and at what the arbiter
// has done.
#pragma once

#include <set>

#include "protocol/environment/environment.h"
#include "protocol/membership/record.h"
#include "sim/given_up.h"
#include "sim/guest.h"
#include "sim/holders.h"
#include "sim/holds.h"

namespace abreast::sim {

class Oracle {
 public:
  explicit Oracle(World& world)
      : world_(world), holds_(world.scheduler), holders_(world), given_up_(world) {}

  void on_founding(const replica::Secret& secret) {
    former_secret_ = std::exchange(secret_, secret);
  }
  void on_accept(wire::Incarnation incarnation, const wire::Tuple& tuple, wire::Sequence initial,
                 uint64_t server);
  void on_dial(wire::Incarnation incarnation, const wire::Tuple& tuple);
  // Stands for the keyed hash, and chooses numbers that are about to wrap.
  wire::Sequence wire_initial(const replica::Secret& secret, uint64_t value) const;

  void on_frame(const Host& sender, Bytes frame);
  // A backup has released it, for the primary to send.
  void on_detour(const Host& backup, Bytes packet);
  // A frame was dropped because its sender's lease ran out first.
  void on_frames_lost();
  // Some will leave only when a guest sends them again, so later ones may overtake them.
  void on_bytes_put_off();
  // What a guest sends again isn't held for a lease, so any lapse in that term may have lost it.
  void on_resend(Term term) { resent_in_ = term; }
  void on_lease_regained(Term term) {
    if (term == resent_in_) on_bytes_put_off();
  }
  Term begin_term();
  // Rule 9: once a machine has released a segment, none whose turn came before does so again.
  void check_term(const Host& sender, Term term);
  // Since then, segments may have had to be sent twice for no fault of the network's.
  Time disturbed_at() const { return disturbed_at_; }
  void on_ack(size_t to) { echoed_at_.at(to) = world_.now(); }
  void on_grant(size_t from, size_t to) { granted_at_.at(from).at(to) = world_.now(); }
  // If the places are then exchanged, both replicas have a lease of at most this long. The sender's
  // runs from now, and the other's from no later than the exchange.
  void on_demoted(Duration timeout);
  void on_exchange(const replica::Record& record);
  // A heartbeat asks the backup to bear a silence this long.
  void on_timeout(size_t from, Duration timeout);
  void on_arbiter_write(const Host& host, bool of_latest_record);
  // The new primary's last stamp has waited in the queues for that long.
  void on_takeover_behind(Duration queues) { queued_stamps_ += queues; }
  void on_protected() {
    backup_knows_its_place_ = was_protected_ = true;
    holders_.on_protected();
  }
  void watch_seats() { was_seated_ |= seats_are_taken(); }
  // It `restores` if it counts more restorations than what it overwrote, if anything.
  void on_new_record(const replica::Record& record, bool restores);
  void on_revival();
  // That replica has forgotten some of what the pair has released, so its partner must go on.
  void on_brief_revert(const Host& host);
  bool is_reverted_briefly(const Host& host) const { return briefly_reverted_ == &host; }
  void on_upgrade(const replica::Record& record);
  void on_stamp(const std::string& machine, Time stamp);
  void before_discarding_state(const Host& host);
  void before_stopping(const Host& host);

  // The last record written, even if the arbiter has lost it since.
  const replica::Record& record() const { return record_; }
  Time record_changed_at() const { return record_changed_at_; }
  // Those that it names, if they are alive and have the service's state.
  Host* primary() const { return holder(record_.primary); }
  Host* backup() const { return record_.backup ? holder(*record_.backup) : nullptr; }
  Host* standby() const { return record_.standby ? holder(record_.standby.value()) : nullptr; }
  Host* partner() const { return record_.standby ? standby() : backup(); }

  OlderEnds& older_ends() { return older_ends_; }
  Holds& holds() { return holds_; }
  Holders& holders() { return holders_; }
  GivenUp& given_up() { return given_up_; }
  // The server's own keepalive, which may well end its connection.
  void on_keepalive(wire::Incarnation incarnation) { kept_alive_.insert(incarnation); }
  bool has_revived() const { return revived_in_epoch_ != 0; }
  // Whether a client has been sent a segment under a record of a later epoch.
  bool has_released_after(uint64_t epoch) const { return last_epoch_released_in_ > epoch; }
  uint64_t switchovers() const { return switchovers_; }
  // An epoch has begun that was neither the first nor a switchover's.
  bool has_parted() const { return has_parted_; }

  // Both guests show the time of day of the primary's machine.
  bool time_of_day_is_right() const;
  // Call it while that is so.
  void check_no_time_was_lost();
  // Call it once nothing is held.
  void check_resets_have_left();

  // Both say that they are.
  bool is_protected() const;
  void note_window_shift(wire::Incarnation name, uint8_t shift) { window_shifts_[name] = shift; }
  // Before that it has said nothing, and may take an operator to start again.
  bool has_begun() const { return was_protected_ || has_released_after(0); }
  // From now on the service outlasts the loss of any one machine.
  bool may_lose_primary() const { return was_seated_ && has_begun(); }
  // Faults have robbed no more machines than the seats can bear.
  bool has_majority() const;
  // The service must come back with no operator.
  bool can_recover() const;
  // For when no inquiry is possible: the ledger of the last replica to speak.
  const std::vector<LedgerEntry>& last_ledger() const { return last_ledger_; }

 private:
  // One incarnation, and what has been on the wire for it.
  struct Stream {
    wire::Tuple tuple;
    wire::Sequence initial;
    wire::Sequence client_initial;              // unless it was dialled: then only the guests know
    uint64_t epoch = 0;                         // in which it began
    std::vector<std::optional<uint8_t>> bytes;  // by place; there may be gaps
    std::optional<wire::Sequence> first_ack;    // that was released
    uint32_t acknowledged = 0;                  // these two count from that
    uint32_t offered = 0;
    uint32_t timestamp = 0;
    std::optional<wire::Segment> furthest;  // a bare ACK with the highest numbers that have left
    Term term = kNoTerm;                    // the latest, when it was first on the wire
    bool was_aborted = false;               // a RST that answers a stray segment doesn't count
    bool lost_frames = false;
    bool may_have_gaps = false;
    bool predates_revival = false;
    uint64_t server = 0;
  };

  bool seats_are_taken() const;
  Duration lead_of(Time stamp) const;
  Host* holder(const replica::Member& member) const;
  wire::Incarnation identify(const wire::Segment& segment, bool heeds_dialled_ack) const;
  wire::Sequence initial_of(wire::Incarnation incarnation, const wire::Tuple& tuple) const;
  void check_numbers_rise(wire::Incarnation dialled, const Stream& stream);
  void check_question(wire::Incarnation incarnation, const Stream& stream,
                      const wire::Segment& segment);
  void check_has_all(const Host& winner);
  static void note_furthest(Stream& stream, const wire::Segment& segment);
  void undo_epoch();
  void check_reason(const replica::Record& record);
  void check_timeout(Duration timeout);
  Duration timeout_of(const Host& leader);
  void check_lease(const Host& sender, const replica::Record& record);
  void check_window_is_kept(Stream& stream, const wire::Segment& segment, uint8_t shift);
  void check_timestamp_never_falls(const wire::Segment& segment);
  void check_segment(const Host& sender, const wire::Segment& segment);
  void check_same_as_before(Stream& stream, const wire::Segment& segment);
  // Says what `memory` lacks, if anything.
  const char* part_missing_from(const GuestMemory& memory, wire::Incarnation incarnation,
                                const Stream& stream, const wire::Segment& segment);

  World& world_;
  Holds holds_;
  Holders holders_;
  GivenUp given_up_;
  std::set<wire::Incarnation> kept_alive_;
  replica::Secret secret_{};
  replica::Secret former_secret_{};
  replica::Record record_;
  bool backup_knows_its_place_ = false;
  const Host* briefly_reverted_ = nullptr;  // in the record's epoch
  bool was_protected_ = false;
  bool was_seated_ = false;  // all three, since the founding or the last revival
  std::vector<LedgerEntry> last_ledger_;
  uint64_t switchovers_ = 0;
  bool has_parted_ = false;
  uint64_t revived_in_epoch_ = 0;
  Duration queued_stamps_{};
  Duration greatest_lead_{};    // of any stamp over the slowest clock
  bool was_exchanged_ = false;  // the record is a switchover's
  Time record_changed_at_{};
  Time demoted_at_{};
  Duration demoted_timeout_{};
  uint64_t last_epoch_heard_ = 0;
  uint64_t last_epoch_released_in_ = 0;
  uint64_t primary_since_epoch_ = 0;
  Term last_term_ = kNoTerm;
  Term last_term_heard_ = kNoTerm;
  std::optional<Term> resent_in_;
  Time disturbed_at_{};
  std::map<wire::Incarnation, Stream> streams_;
  std::map<wire::Incarnation, uint8_t> window_shifts_;  // as the guests have them
  OlderEnds older_ends_;
  std::map<uint64_t, wire::Sequence> tuple_hashes_;  // of those that were dialled
  std::multimap<wire::Tuple, wire::Incarnation> incarnations_;
  std::array<std::optional<Time>, kMaxMachines> echoed_at_;
  std::array<std::optional<Time>, kMaxMachines> wrote_at_;
  // By the machine that sent them: when heartbeats last asked for each longer timeout.
  std::array<std::map<Duration, Time>, kMaxMachines> timeouts_;
  // From one machine to another.
  std::array<std::array<std::optional<Time>, kMaxMachines>, kMaxMachines> granted_at_;
};

}  // namespace abreast::sim
