// Takes batches from the host, and reports on them. When each one ends is decided in turns.h.
#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/wire/guest_records.h"

namespace abreast::guest {

// A batch also concerns TCP and the files, which are built on threads. start.cc ties them together.
struct BatchHooks {
  void (*start)();
  void (*obey)(const wire::Order&);
  void (*take_packets)(const wire::Batch&);
  void (*flush)();
  int64_t (*next_timer_ns)();
  bool (*is_listening)();
  bool (*handles_operators_signal)();
  bool (*has_sole_file)();
  void (*before_cut)();
  void (*after_cut)();  // when the image may be the twin's
  void (*after_clock_step)();
};

// Parks for the first time, then takes the secret and the first batch.
void start_scheduler(const BatchHooks& given);

// Waits for the next batch, and wakes the threads that its packets and its time concern.
void take_batch();

// On several cores the next batch may be taken before the last is finished. These are the ones that
// have been taken and not finished.
uint32_t open_batches();
// For the records that the guest sends: see wire::OutPacket.
inline uint32_t batches_ahead() { return open_batches() - 1; }
// There must be a later one.
void finish_oldest_batch(size_t runaway_threads);

// These seven are about the latest batch.
bool at_cut();
// The batch must be finished before any thread runs.
bool ends_replay();
bool batch_has_packets();
bool twin_runs_batch();
// Twins differ in this, so use it only where their disks already make them differ.
bool runs_as_backup();
// See wire::Consumed::deadlocks.
size_t deadlocks();
wire::FileAnswer backups_answer();
// See wire::Consumed::runaway_threads and Control::cut_guard.
bool may_finish_batch(size_t runaway_threads);
// It finishes any earlier ones first.
// Asks for another batch by `deadline_ns`. After a cut, the image may be the twin's on return.
void finish_batch(int64_t deadline_ns, size_t runaway_threads);

// Sends what the server has written so far.
void flush_output();
// On several cores, between calls. One thread's queue keeps batches from finishing, and all that
// was noted in them would be left for the pause at the next cut.
void publish_writes();

// Failovers and switchovers, as far as the batches tell.
struct Takeovers {
  uint64_t count = 0;
  int64_t last_at_ns = 0;  // of the day
};
const Takeovers& takeovers();

struct Cuts {
  uint64_t count = 0;
  bool go_on = false;  // there has been one since the pair last seemed to part
};
const Cuts& cuts();

}  // namespace abreast::guest
