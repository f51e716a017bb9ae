// Judges every frame that speaks for the service, and every change of the record, by P1, P5 and P6.
//
// It takes no replica's word for those. It looks into the guests' memory, and at what the arbiter
// has done.
#pragma once

#include "replica/machine.h"
#include "sim/guest.h"

namespace abreast::sim {

class Oracle {
 public:
  explicit Oracle(World& world) : world_(world) {}

  void on_founding(const replica::Secret& secret) { secret_ = secret; }
  void on_accept(wire::Incarnation incarnation, const wire::Tuple& tuple, wire::Sequence initial);
  void on_dial(wire::Incarnation incarnation, const wire::Tuple& tuple);
  // Stands for the keyed hash, and chooses numbers that are about to wrap.
  wire::Sequence wire_initial(const replica::Secret& secret, wire::Incarnation incarnation) const;

  void on_frame(const Host& sender, Bytes frame);
  void on_frame_fenced();  // dropped, because its sender's vote ran out first
  void on_echo(size_t to) { echoed_at_.at(to) = world_.now(); }
  void on_arbiter_write(const Host& host, bool of_latest_record);
  void on_protected() { backup_knows_its_place_ = true; }
  void on_record_lost() { backup_forgotten_ |= !backup_knows_its_place_; }
  // It `restores` if it counts more restorations than what it overwrote, if anything.
  void on_new_record(const replica::Record& record, bool restores);
  void before_discarding_state(const Host& host);

  // The last record written, even if the arbiter has lost it since.
  const replica::Record& record() const { return record_; }
  // Those that it names, if they are alive and have the service's state.
  Host* primary() const { return holder(record_.primary); }
  Host* backup() const { return record_.backup ? holder(*record_.backup) : nullptr; }

  uint64_t switchovers() const { return switchovers_; }

  // Both say that they are.
  bool is_protected() const;
  // Some replica has the state, and a way to learn that it may serve it.
  bool can_recover() const {
    return primary() != nullptr || (backup() != nullptr && !backup_forgotten_);
  }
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
    bool lost_frames = false;
  };

  Host* holder(const replica::Member& member) const;
  wire::Incarnation identify(const wire::Segment& segment, bool heeds_dialled_ack) const;
  void check_vote(const Host& sender);
  void check_segment(const Host& sender, const wire::Segment& segment);
  void check_same_as_before(Stream& stream, const wire::Segment& segment);
  void check_contained(const Host& host, wire::Incarnation incarnation, const Stream& stream,
                       const wire::Segment& segment);

  World& world_;
  replica::Secret secret_{};
  replica::Record record_;
  bool backup_knows_its_place_ = false;
  bool backup_forgotten_ = false;  // by the arbiter, before it knew
  std::vector<LedgerEntry> last_ledger_;
  uint64_t switchovers_ = 0;
  bool was_exchanged_ = false;  // the record is a switchover's
  uint64_t last_epoch_heard_ = 0;
  uint64_t primary_since_epoch_ = 0;
  std::map<wire::Incarnation, Stream> streams_;
  std::multimap<wire::Tuple, wire::Incarnation> incarnations_;
  std::array<std::optional<Time>, kMaxMachines> echoed_at_;
  std::array<std::optional<Time>, kMaxMachines> wrote_at_;
};

}  // namespace abreast::sim
