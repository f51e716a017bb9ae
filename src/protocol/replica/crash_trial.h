// Finds the connection whose input crashes the server, so that it alone is reset.
//
// A service that has crashed comes back from its last checkpoint on disk, and its clients would
// send what followed that again, with the same end. So a replica keeps that input. After a recovery
// it is given to the guest ahead of any other: one connection at a time, each with a checkpoint
// after it. A connection in whose turn the guest dies again is reset after the next recovery.
// journal/bug-82-a-servers-own-bug-ends-both-twins.md
#pragma once

#include <deque>
#include <map>

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/replica/input_queue.h"
#include "protocol/wire/guest_records.h"

namespace abreast::replica {

// It lasts through changes of role.
class CrashTrial {
 public:
  using Packets = std::vector<InputQueue::Entry>;

  // Both must outlive it.
  CrashTrial(Platform& platform, const Clocks& clocks) : platform_(platform), clocks_(clocks) {}

  // The guest has been fed `batch`.
  void on_input(uint64_t number, Bytes batch);
  // This machine's disk has the state that follows that batch.
  void on_saved(uint64_t batch);
  // Tell it of each batch that the guest finishes. Input that no disk has yet may just have left
  // the server so that nothing can wake it. That is as good as a crash, and the state before it is
  // still the one that clients know. Any other hang is kept.
  bool has_just_deadlocked(const wire::Consumed& consumed);
  // A guest that held the service's state has ended.
  void on_guest_lost();
  // The service has gone on elsewhere, so it needs nothing from here.
  void dismiss();

  // For a spare. A state that crashes by itself is tried less and less often.
  Time may_recover_at() const { return may_recover_at_; }
  // It has just crashed by itself yet again, each time soon after a recovery.
  bool state_cannot_go_on() const { return has_crashed_ && clocks_.now < is_hopeless_until_; }
  void on_recovered();
  // The state that has come back has had that batch, and lived.
  void acquit_through(uint64_t batch) {
    std::erase_if(waiting_, [&](const Turn& turn) { return turn.last_batch <= batch; });
    for (Turn& turn : waiting_) turn.last_batch = UINT64_MAX;
  }

  // For a primary, which takes no other input meanwhile.
  bool is_under_way() const { return !waiting_.empty() || on_trial_; }
  // The next connection's turn, if the last is over. Those packets go into `batch`, and no others.
  const Packets* next_turn(uint64_t batch);
  // New connections from a client that keeps crashing the server are ignored for a while.
  bool bars(wire::Ipv4Address client) const;

  uint64_t recoveries() const { return recoveries_; }
  uint64_t connections_reset() const { return connections_reset_; }

 private:
  struct Turn {
    wire::Tuple tuple;
    Packets packets;
    bool is_sentence = false;          // they are ours, and reset the connection
    uint64_t last_batch = UINT64_MAX;  // in which any of them came, until the next recovery
  };
  struct Offender {
    int crashes = 0;
    Time last_at{};
    Time barred_until = Time::min();
  };

  std::deque<Turn> suspects() const;
  void convict(const Turn& turn);
  void soften(const Turn& sentence);

  Platform& platform_;
  const Clocks& clocks_;
  std::deque<std::pair<uint64_t, Buffer>> unsaved_;  // batches, by their numbers
  size_t unsaved_bytes_ = 0;
  std::deque<Turn> waiting_;
  std::optional<Turn> on_trial_;
  uint64_t trials_batch_ = 0;
  std::map<uint32_t, Offender> offenders_;  // by their addresses; one at most for each crash

  bool could_wake_ = false;  // this guest, after its last batch
  bool has_crashed_ = false;
  Time crashed_at_{};
  Time recovered_at_ = Time::min();
  Duration backoff_{};
  Time may_recover_at_ = Time::min();
  Time is_hopeless_until_ = Time::min();
  uint64_t recoveries_ = 0;
  uint64_t connections_reset_ = 0;
};

}  // namespace abreast::replica
