// Takes batches from the host, and decides where in the server's run each one ends.
//
// The server has one thread, so the scheduler runs inside whichever call blocks. Every wait in the
// runtime is a loop around block_until(), which is where a switch to another thread would go.
#pragma once

#include <cstdint>

namespace abreast::guest {

// Parks for the first time, then takes the secret and the first batch.
void start_scheduler();

// Ends this batch, asking for another by `deadline_ns`, and takes the next whenever it comes.
void block_until(int64_t deadline_ns);
void sleep_until(int64_t deadline_ns);

// Sends what the server has written so far.
void flush_output();

// A server may wait by asking again and again, while nothing can change until its batch ends. So
// asking uses up a budget, and the batch ends when that is gone: at the same call in both twins.
enum class Effort {
  kGlance = 1,        // reading a clock, or an EAGAIN
  kPoll = 64,         // polling, whatever the result
  kFruitless = 4096,  // polling in vain, yielding, or sleeping for no time
};
void spend(Effort effort);

}  // namespace abreast::guest
