// Takes batches from the host, and reports on them. When each one ends is decided in turns.h.
#pragma once

#include <cstddef>
#include <cstdint>

#include "wire/guest_records.h"

namespace abreast::guest {

// A batch also concerns TCP and the files, which are built on threads. start.cc ties them together.
struct BatchHooks {
  void (*start)();
  void (*take_packets)(const wire::Batch&);
  void (*flush)();
  int64_t (*next_timer_ns)();
  bool (*is_listening)();
  void (*after_cut)();  // when the image may be the twin's
};

// Parks for the first time, then takes the secret and the first batch.
void start_scheduler(const BatchHooks& given);

// Waits for the next batch, and wakes the threads that its packets and its time concern.
void take_batch();

bool at_cut();
// See wire::Consumed::troubles and Control::cut_guard.
bool may_finish_batch(size_t troubles);
// Asks for another batch by `deadline_ns`. After a cut, the image may be the twin's on return.
void finish_batch(int64_t deadline_ns, size_t troubles);

// Sends what the server has written so far.
void flush_output();

}  // namespace abreast::guest
