// What threads need of the scheduler, which takes batches from the host. When each one ends is
// decided in turns.h. A batch concerns every other part, so guest/scheduler.cc stands above them
// all.
#pragma once

#include <cstddef>
#include <cstdint>

namespace abreast::guest {

// Parks for the first time, then takes the secret and the first batch.
void start_scheduler();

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
