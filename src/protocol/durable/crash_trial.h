// Finds the connection whose input crashes the server, so that it alone is reset.
//
// A service that has crashed comes back from its last checkpoint on disk, and its clients would
// send what followed that again, with the same end. So a replica keeps that input, and every sender
// of it is a suspect. After each return the state first runs with no input. Then the suspects have
// their turns, several at once, ahead of any other input and each turn with a checkpoint after it.
// A turn in which the guest dies is split, until it has one sender.
//
// Invariants:
// - A sender is convicted only if the guest died with its input alone, and then lived without it.
// - Only crashes with no input at all count against the state.
// journal/a-crash-is-tried-by-splitting-its-input.md
#pragma once

#include <deque>

#include "protocol/durable/offenders.h"
#include "protocol/durable/unsaved_input.h"
#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/link/messages.h"
#include "protocol/lockstep/report.h"

namespace abreast::replica {

enum class Death {
  kCrash,        // the server has faulted, exited or deadlocked
  kUnexplained,  // as by SIGKILL, which an operator sends, and so does Linux when memory runs out
};

// It lasts through changes of role.
class CrashTrial {
 public:
  using Timing = CrashSuspects::Timing;

  // Both must outlive it.
  CrashTrial(Platform& platform, const Clocks& clocks) : platform_(platform), clocks_(clocks) {}

  // The guest has been fed `batch`.
  void on_input(uint64_t number, Bytes batch) { unsaved_.add(number, batch); }
  // This machine's disk has the state that follows that batch.
  void on_saved(uint64_t batch) { unsaved_.drop_through(batch); }
  // Tell it of each batch that the guest finishes. Input that no disk has yet may just have left
  // the server so that nothing can wake it. That is as good as a crash, and the state before it is
  // still the one that clients know. Any other hang is kept.
  bool has_just_deadlocked(const wire::Consumed& consumed);
  // A guest that held the service's state, or was replaying its log, has ended.
  void on_guest_lost(Death death);
  // That guest crashed, or ended during a trial, and there has been no other since.
  bool follows_crash() const { return stage_ == Stage::kDown && was_crash_; }
  // The service has gone on elsewhere, or has been started anew.
  void dismiss();

  // A backup whose twin has yet to run the input outlives a crash, and takes the trial over with
  // the service. It gets only the first turns. inherit() returns false for nonsense.
  Buffer hand_on() const;
  const Timing& timing() const { return timing_; }
  bool inherit(const Timing& timing, Bytes turns);
  // For a new primary, whose guest has had that batch.
  void take_up_inherited(uint64_t batch);

  // For a spare. A state that dies by itself is tried less and less often.
  Time may_recover_at() const { return died_at_ + backoff_; }
  bool state_cannot_go_on() const;
  // So what clients send meanwhile is worth keeping.
  bool expects_return() const;
  // The state that has come back has had that batch, and lived.
  void acquit_through(uint64_t batch);
  void on_recovered();

  // For a primary, which takes no other input meanwhile.
  bool is_under_way() const { return stage_ > Stage::kDown; }
  // What must go into `batch`, which may be no packet at all. Nothing if no batch is needed now.
  std::optional<std::span<const UnsavedPacket>> next_packets(uint64_t batch);
  void on_output(const lockstep::Report& report);
  // The trial goes on once the disks that count have a checkpoint of that batch.
  std::optional<uint64_t> awaited_batch() const { return awaited_batch_; }
  void on_awaited_batch_saved();
  // A checkpoint after that batch could hold the turn's input half done, and crash for ever.
  bool is_too_soon_to_save(const wire::Consumed& consumed, int64_t stamp_ns) const;
  // ACKs for each connection that either machine has lately reset. The guest answers them with the
  // RST that tells the client, and has no record from which to send that again.
  UnsavedPackets reminders() const;

  Offenders& offenders() { return offenders_; }
  const Offenders& offenders() const { return offenders_; }
  uint64_t recoveries() const { return recoveries_; }
  uint64_t connections_reset() const { return connections_reset_; }

 private:
  enum class Stage {
    kIdle,  // any turns are inherited
    kDown,
    kInherited,  // until the disks have this guest's state, which may be dying too
    kNoInput,
    kTurns,  // there is at least one
  };
  struct Turn {
    UnsavedPackets packets;    // never empty
    bool is_sentence = false;  // they are ours, and reset the connection
    int blame = 0;             // for the deaths in it

    bool has_one_sender() const { return packets.front().sender == packets.back().sender; }
  };

  void begin(Stage stage);
  void indict(Death death);
  void put_first(UnsavedPackets packets, size_t most_turns);
  void judge_first_turn();
  void convict(UnsavedPackets packets);
  void soften(const UnsavedPackets& sentence);

  Platform& platform_;
  const Clocks& clocks_;
  UnsavedInput unsaved_;
  Stage stage_ = Stage::kIdle;
  std::deque<Turn> turns_;
  size_t given_ = 0;  // of the first turn's packets
  std::optional<uint64_t> awaited_batch_;
  uint64_t inherited_batch_ = 0;
  std::optional<lockstep::Report> last_to_accused_;  // from this guest, before its first turn
  // By the awake clock. The last checkpoint that was awaited is no older than `proven_at_`.
  Time awaited_since_{};
  Time proven_at_{};
  Timing timing_;
  std::optional<Time> no_input_since_;
  Offenders offenders_{clocks_};

  bool could_wake_ = false;  // this guest, after its last batch
  Time died_at_{};
  bool was_crash_ = false;
  Duration backoff_{};
  int crashes_by_itself_ = 0;  // in a row
  uint64_t recoveries_ = 0;
  uint64_t connections_reset_ = 0;
};

}  // namespace abreast::replica
