#include "guest/threads/turns.h"

#include <asm/hwcap2.h>
#include <asm/prctl.h>

#include <utility>

#include "guest/core/immortal.h"
#include "guest/core/kernel.h"
#include "guest/threads/watchdog.h"

namespace abreast::guest {
namespace {

using Queue = List<Thread, &Thread::turn_link>;

constexpr int kEffortPerBatch = 1 << 16;
// For a thread that keeps on glancing. Each batch waits for that, however many are queueing.
constexpr int kGlancesPerBatch = 512;
constexpr uint32_t kPatienceTicks = 2;
// Preempting a lone thread lets no other run, and usually costs a checkpoint.
constexpr uint32_t kLonePatienceTicks = 10;

Immortal<Queue> ready;
Immortal<Queue> deferred;  // ready in the next batch
Immortal<Queue> busy;
size_t busy_count = 0;
uint64_t batch_count = 0;
int64_t crashing_until_ns = 0;
// The batch should be over. Turns are now short, and nobody new becomes ready in it.
bool overdue = false;

Immortal<Thread> ended;  // stands for a thread that has exited, until another runs
// So that TCP's work dirties one stack, and not every thread's.
alignas(64) std::array<uint8_t, 256 << 10> batch_stack;

void load_local_storage(uintptr_t base) {
  if (std::exchange(machine().local_storage, base) == base) return;
  if ((machine().hardware_capabilities & HWCAP2_FSGSBASE) != 0) {
    asm volatile("wrfsbase %0" : : "r"(base) : "memory");
  } else {
    kernel(SYS_arch_prctl, ARCH_SET_FS, base);
  }
}

void renew_effort(Thread& thread) {
  if (std::exchange(thread.effort_batch, batch_count) != batch_count) {
    thread.effort_left = kEffortPerBatch;
  }
}

Queue& queue_for(Thread& thread) {
  renew_effort(thread);
  return overdue || thread.effort_left < 0 ? *deferred : *ready;
}

void ready_the_deferred() {
  while (!deferred->empty()) {
    Thread& thread = deferred->front();
    deferred->pop_front();
    thread.effort_batch = batch_count;
    thread.effort_left = kEffortPerBatch;
    ready->push_back(thread);
  }
}

void ready_one_busy() {
  if (busy->empty()) return;
  Thread& thread = busy->front();
  busy->pop_front();
  --busy_count;
  renew_effort(thread);
  ready->push_back(thread);
  overdue = true;
}

// What would make this guest a bad one to copy, unless its twin has as many.
size_t troubles() { return busy_count + (now_ns() < crashing_until_ns ? 1 : 0); }

void next_batch() {
  if (std::exchange(overdue, false)) watchdog::end_short_turns();
  finish_batch(deferred->empty() && busy->empty() ? kNever : now_ns(), troubles());
  load_local_storage(running_thread->local_storage);  // it may be the twin's thread now
  ++batch_count;
  take_batch();
  watchdog::begin_batch();
  ready_the_deferred();
}

// Runs on the batch stack.
void run_until_ready() {
  while (ready->empty()) {
    if (busy_count > 0 && !overdue && !at_cut() && watchdog::short_turn_is_due()) {
      ready_one_busy();
    } else if (may_finish_batch(troubles())) {
      next_batch();
    } else {
      ready_the_deferred();
      ready_one_busy();
      if (ready->empty()) pause_briefly();
    }
  }
}

// Returns when the running thread has its next turn.
void run_others() {
  if (ready->empty()) run_on_stack(reinterpret_cast<uintptr_t>(batch_stack.end()), run_until_ready);
  Thread& next = ready->front();
  ready->pop_front();
  if (overdue) watchdog::begin_short_turn();
  if (&next == running_thread) return;
  load_local_storage(next.local_storage);
  abreast_switch_stack(&std::exchange(running_thread, &next)->stack, next.stack);
}

}  // namespace

Woken suspend_until(int64_t deadline_ns) {
  Thread& thread = *running_thread;
  if (thread.signals.need_attention && thread.signals.due() != 0) return Woken::kBySignal;
  if (deadline_ns != kNever) thread.set(deadline_ns);
  thread.waiting = true;
  thread.glances_left = kGlancesBetweenPolls;
  thread.effort_left -= static_cast<int>(Effort::kPoll);
  run_others();
  return thread.woken;
}

void wake_thread(Thread& thread, Woken reason) {
  if (!std::exchange(thread.waiting, false)) return;
  thread.cancel();
  thread.woken = reason;
  give_turn(thread);
}

void give_turn(Thread& thread) {
  Queue& queue = queue_for(thread);
  if (!queue.empty() && injected_below(2, Inject::kAll) == 1) return queue.push_front(thread);
  queue.push_back(thread);
}

void end_running_thread() {
  // Its stacks and its local storage stay as they are until some other thread has run.
  ended->local_storage = running_thread->local_storage;
  std::swap(ended->call_stack, running_thread->call_stack);
  delete std::exchange(running_thread, &*ended);
  run_others();
  __builtin_unreachable();
}

void yield_turn() {
  queue_for(*running_thread).push_back(*running_thread);
  run_others();
}

void pause_glancing() {
  running_thread->glances_left = kGlancesPerBatch;
  deferred->push_back(*running_thread);
  run_others();
}

uint32_t patience_ticks() {
  if (overdue) return 1;
  if (thread_count > 1) return kPatienceTicks;
  // A server may take its time to start. The service is founded only once it has.
  return batch_count == 0 && next_timer_ns() == kNever ? UINT32_MAX : kLonePatienceTicks;
}

void preempt_running_thread() {
  overdue = true;
  busy->push_back(*running_thread);
  ++busy_count;
  run_others();
}

void suspect_crash_until(int64_t time_ns) { crashing_until_ns = time_ns; }

void take_first_turn(const BatchHooks& hooks) {
  running_thread->effort_left = kEffortPerBatch;
  start_scheduler(hooks);
  watchdog::begin_batch();
}

}  // namespace abreast::guest
