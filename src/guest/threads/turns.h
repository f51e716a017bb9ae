// Decides which thread runs, and when a batch is over.
//
// A thread runs until it waits, and then the one that has been ready longest does. The batch ends
// when none is ready. That depends only on the batches, so twins take the same turns.
//
// The exception is a thread that computes for too long. A timer takes its turn away, which twins
// can't agree on. It is then "busy", and gets short turns when nothing else is to be done.
//
// On several cores, as many threads have turns at once (see dispatcher.h), and they race. A batch
// ends when all that it woke, and all that those woke, are waiting again. Later batches are taken
// meanwhile, but none after a cut. Busy threads keep their cores until others need them, or a cut.
#pragma once

#include "guest/threads/scheduler.h"
#include "guest/threads/thread.h"

namespace abreast::guest {

// Lets others run until this thread is woken, or the deadline comes, or it has a signal to handle.
// Batches may end meanwhile, and the image may be replaced.
Woken suspend_until(int64_t deadline_ns, Awaited awaited = Awaited::kOther);
Woken suspend_until(const Deadline& deadline, Awaited awaited = Awaited::kOther);
// Does nothing unless the thread is waiting.
void wake_thread(Thread& thread, Woken reason);

// For a call that has more to do. A server that is still starting just goes on.
void wait_for_next_batch();

// From the first of these to the second, no other thread runs if this one pauses. Batches go on.
void begin_sole_call();
void end_sole_call();
// For good. No thread may be running on any core.
void hold_all_threads();
// Whether the caller is part of such a call, and not of a batch's own work.
bool is_in_sole_call();

// For a thread that is in no queue.
void give_turn(Thread& thread);
[[noreturn]] void end_running_thread();

// A thread may wait by asking again and again, while nothing can change until its batch ends. So
// asking uses up a budget, and without any it waits for the next batch: at the same call in both
// twins. Others may run during this call.
enum class Effort {
  kGlance = 0,        // reading a clock, or an EAGAIN; these have a budget of their own
  kPoll = 64,         // polling, whatever the result, or waiting
  kFruitless = 4096,  // polling in vain, yielding, or sleeping for no time
};
void yield_turn();
void pause_glancing();
inline void spend(Effort effort) {
  Thread& thread = *running_thread;
  if (effort == Effort::kGlance) {
    if (--thread.glances_left < 0) pause_glancing();
    return;
  }
  thread.errand = Errand::kNone;
  thread.glances_left = kGlancesBetweenPolls;
  thread.effort_left -= static_cast<int>(effort);
  if (thread.effort_left < 0 || effort == Effort::kFruitless) yield_turn();
}

// For several cores. The running thread is about to leave the runtime, and this returns on the
// core where it should go on. `frame` is the one that it leaves by, if any.
void move_to_own_core(const Frame* frame);
// And this is for a thread that enters the runtime.
void move_to_core_zero();
// The running thread has asked an epoll for more work. So it has dealt with all that it was last
// told of, and earlier batches need not wait for it, though it may never run out of work.
void note_poll(bool was_told_all);
// The running thread is about to read more requests. If it has held its batch up by answering
// others, it leaves these for the next, and this returns true.
bool give_way();
// The number of its processor, as the server knows it.
size_t running_processor();

// After how many ticks of the watchdog in one batch the running thread should be preempted.
uint32_t patience_ticks();
void preempt_running_thread();
// While a handler for a fault runs, the server is probably crashing. That counts as a runaway
// thread.
void suspect_crash_until(int64_t time_ns);
bool is_crashing();

// The first thread calls this once. It returns in the first batch, unless the image is replaced.
void take_first_turn(const BatchHooks& hooks);

}  // namespace abreast::guest
