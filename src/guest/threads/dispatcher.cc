#include "guest/threads/dispatcher.h"

#include <utility>

#include "guest/threads/lease.h"
#include "guest/threads/leases.h"
#include "guest/threads/overload.h"

namespace abreast::guest {
namespace {

// A reprieve is in the core's own time, since Linux may not be running it. It is longer for a
// thread that goes on answering, but not so long that the host would take the guest for stuck.
constexpr int64_t kReprieveNs = 10 * kMillisecond;
constexpr int64_t kLongestReprieveNs = 100 * kMillisecond;
constexpr int64_t kAnswersWithinTicks = 25'000'000;

}  // namespace

void Dispatcher::start(void (*policy)(), uintptr_t stack_top) {
  take_core(*running_thread, false);
  draw_for(running_thread->entropy);
  // Libraries need some thread's storage, and the first thread's is never freed.
  policy_.local_storage = running_thread->local_storage;
  // The word above is where a call would have left its return address.
  policy_.stack = reinterpret_cast<SuspendedStack*>(stack_top - sizeof(uintptr_t)) - 1;
  *policy_.stack = {.vector_control = __builtin_ia32_stmxcsr(), .resume_at = policy};
  asm("fnstcw %0" : "=m"(policy_.stack->x87_control));
}

void Dispatcher::move_to_core() { switch_to_policy(); }

void Dispatcher::end_turn() {
  leases::expect_nothing();
  free_core(current_);
  switch_to_policy();
}

void Dispatcher::switch_to_policy() {
  draw_for(policy_.entropy);
  cores::load_local_storage(policy_.local_storage);
  abreast_switch_stack(&std::exchange(running_thread, &policy_)->stack, policy_.stack);
}

uint64_t Dispatcher::oldest_batch() const {
  uint64_t oldest = UINT64_MAX;
  for (const Turn& turn : std::span(turns_).subspan(1, cores::count())) {
    if (turn.thread != nullptr && !turn.background)
      oldest = std::min(oldest, turn.thread->woken_in_batch);
  }
  return oldest;
}

void Dispatcher::begin_turn(Thread& thread, bool background) {
  run_here(take_core(thread, background));
}

Thread* Dispatcher::end_another_turn(bool& was_background) {
  for (size_t core = 1; core <= cores::count(); ++core) {
    Thread* thread = turns_[core].thread;
    if (thread == nullptr || core == current_) continue;
    thread->stack = cores::take_back(core);
    leases::take_stock(core);
    was_background = turns_[core].background;
    free_core(core);
    return thread;
  }
  return nullptr;
}

void Dispatcher::begin_background_turn(Thread& thread) { lend(take_core(thread, true)); }

// Each core has its own caches and page tables, so a thread stays with one if it can.
size_t Dispatcher::take_core(Thread& thread, bool background) {
  size_t core = thread.last_core != 0 ? thread.last_core : 1 + thread.id % cores::count();
  while (turns_[core].thread != nullptr) core = 1 + core % cores::count();
  thread.last_core = core;
  turns_[core] = {&thread, background, false, background ? real_time_ns() : 0};
  machine().answered_at_ticks[core] = 0;
  parcels().of_cores[core].is_asked_to_give_way.store(background, std::memory_order_relaxed);
  ++(background ? background_ : foreground_);
  return current_ = core;
}

void Dispatcher::free_core(size_t core) {
  --(turns_[core].background ? background_ : foreground_);
  turns_[core] = {};
}

void Dispatcher::lend(size_t core) {
  Thread& thread = *turns_[core].thread;
  leases::grant(core, thread);
  cores::lend(core, {thread.stack, thread.local_storage, &thread});
}

Dispatcher::Served Dispatcher::run_here(size_t core) {
  Thread& thread = *turns_[core].thread;
  leases::take_stock(core);
  current_ = core;
  short_stays_ = 0;
  running_thread = &thread;
  draw_for(thread.entropy);
  cores::load_local_storage(thread.local_storage);
  abreast_switch_stack(&policy_.stack, thread.stack);
  return finish_run();
}

Dispatcher::Served Dispatcher::finish_run() {
  Turn& turn = turns_[current_];
  Served served{.any = true, .preempted = turn.preempted ? turn.thread : nullptr};
  if (turn.preempted) {
    leases::expect_nothing();
    free_core(current_);
  } else if (turn.thread != nullptr) {
    lend(current_);
  }
  return served;
}

Dispatcher::Served Dispatcher::serve_next() {
  size_t core = current_;
  for (size_t left = cores::count(); left > 0; --left) {
    core = core == cores::count() ? 1 : core + 1;
    const Turn& turn = turns_[core];
    if (turn.thread == nullptr) continue;
    if (SuspendedStack* stack = cores::take_back(core)) {
      turn.thread->stack = stack;
      return run_here(core);
    }
    // A core protects pages only between two stretches of the server's code.
    if (turn.preempted || turn.thread->signals.need_attention ||
        (turn.background && cores::owes_protection(core))) {
      cores::interrupt(core);
    }
  }
  return {};
}

bool Dispatcher::stand_in_for_a_core() {
  for (size_t core = 1; core <= cores::count(); ++core) {
    const Turn& turn = turns_[core];
    if (turn.thread != nullptr && !turn.background && cores::withdraw(core))
      return run_here(core).any;
  }
  return false;
}

bool Dispatcher::has_overrun(int64_t most_ns) {
  for (size_t core = 1; core <= cores::count(); ++core) {
    Turn& turn = turns_[core];
    if (turn.thread == nullptr || turn.background) continue;
    const int64_t used_ns = cores::time_used_ns(core);
    if (turn.used_before_ns == 0) turn.used_before_ns = used_ns;
    if (used_ns - turn.used_before_ns >= most_ns) return true;
  }
  return false;
}

bool Dispatcher::should_give_way() const {
  return parcels().of_cores[current_].is_asked_to_give_way &&
         machine().answered_at_ticks[current_] != 0;
}

void Dispatcher::ask_all_to_give_way() {
  for (size_t core = 1; core <= cores::count(); ++core) {
    std::atomic<bool>& is_asked = parcels().of_cores[core].is_asked_to_give_way;
    if (!is_asked) is_asked = true;
  }
}

bool Dispatcher::reprieve_backlogs() {
  ask_all_to_give_way();
  const uint64_t oldest = oldest_batch();
  if (std::exchange(reprieved_batch_, oldest) != oldest) used_at_first_reprieve_ns_ = {};
  bool all_deserve_it = true;
  for (size_t core = 1; core <= cores::count(); ++core) {
    Turn& turn = turns_[core];
    if (turn.thread == nullptr || turn.background) continue;
    const int64_t used_ns = cores::time_used_ns(core);
    if (turn.used_when_asked_ns == 0) turn.used_when_asked_ns = used_ns;
    if (turn.thread->woken_in_batch != oldest) continue;
    // All turns of one batch share that allowance, or many threads would keep it open for seconds.
    int64_t& first_ns = used_at_first_reprieve_ns_[core];
    if (first_ns == 0) first_ns = used_ns;
    all_deserve_it &= used_ns - first_ns < kLongestReprieveNs;
    const int64_t answered_at = machine().answered_at_ticks[core];
    const bool goes_on = ticks() <= answered_at + kAnswersWithinTicks;
    all_deserve_it &= answered_at != 0 && used_ns - turn.used_when_asked_ns <
                                              (goes_on ? kLongestReprieveNs : kReprieveNs);
  }
  if (!all_deserve_it) return false;
  for (Turn& turn : turns_) turn.used_before_ns = 0;
  return true;
}

void Dispatcher::move_all_to_background() {
  for (Turn& turn : turns_) {
    if (turn.thread != nullptr && !std::exchange(turn.background, true)) {
      turn.began_ns = real_time_ns();
      overload::note_preemption(*turn.thread);
    }
  }
  background_ += std::exchange(foreground_, 0);
}

void Dispatcher::preempt_all() {
  for (Turn& turn : turns_) turn.preempted = turn.background;
}

void Dispatcher::preempt_oldest(int64_t least_age_ns) {
  Turn* oldest = nullptr;
  for (Turn& turn : turns_) {
    if (turn.preempted) return;
    if (turn.background && (oldest == nullptr || turn.began_ns < oldest->began_ns)) oldest = &turn;
  }
  if (oldest != nullptr) oldest->preempted = real_time_ns() >= oldest->began_ns + least_age_ns;
}

}  // namespace abreast::guest
