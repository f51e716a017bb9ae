// Runs threads' turns at once, one on each of the server's cores. Which threads get turns, and when
// a batch is over, is decided in turns.cc.
//
// A thread keeps its core for the whole of its turn, but comes to core 0 whenever it enters the
// runtime. There the dispatcher, which is a coroutine, lets it run until it leaves or waits.
//
// A batch waits for the turns in the foreground that it has caused. Those in the background are
// the busy threads', and no batch waits for them. No turn lasts through a cut.
#pragma once

#include "guest/core/cores.h"
#include "guest/threads/thread.h"

namespace abreast::guest {

class Dispatcher {
 public:
  // The running thread is taken to have a turn. `policy` starts when that first needs the
  // dispatcher, on the given stack, and never returns.
  void start(void (*policy)(), uintptr_t stack_top);

  // For the running thread, on core 0.

  size_t turns() const { return foreground_ + background_; }
  bool is_between_turns() const { return running_thread == &policy_; }
  bool in_background() const { return turns_[current_].background; }
  bool core_is_absent() const { return cores::is_absent(current_); }
  size_t processor() const { return current_ - 1; }
  // False once it has stayed so often in a row that the others' calls should be served. It may be
  // spinning until they are.
  bool take_short_stay() { return short_stays_++ < kMostShortStays; }
  // It is getting on, so has_overrun() times it afresh.
  void renew_turn() { turns_[current_].used_before_ns = 0; }
  // It was asked to, and has answered a client in this turn.
  bool should_give_way() const;
  // Returns on the thread's own core.
  void move_to_core();
  // Returns on core 0, at the thread's next turn.
  void end_turn();

  // For the policy.

  struct Served {
    bool any = false;
    Thread* preempted = nullptr;  // its turn has ended, and it has more to do
  };

  size_t foreground() const { return foreground_; }
  size_t background() const { return background_; }
  bool has_free_core() const { return turns() < cores::count(); }

  // Call first, for the thread that was running at start().
  Served finish_run();

  // The least `woken_in_batch` in the foreground.
  uint64_t oldest_batch() const;

  // Both need a free core. The second is for a thread that serve_next() has preempted.
  void begin_turn(Thread& thread, bool background);
  // After cores::stop_others(). Gives a thread that must go on by begin_turn(), or else null.
  Thread* end_another_turn(bool& was_background);
  void begin_background_turn(Thread& thread);

  // Lets one thread that has come back do its work in the runtime, and interrupts those that
  // should come back.
  Served serve_next();

  // Runs here a thread of the foreground that its core hasn't begun, if there is one.
  bool stand_in_for_a_core();

  // Whether a turn in the foreground has used this much of its core since this was first asked.
  bool has_overrun(int64_t most_ns);
  // A thread that answers clients has a backlog, and is not computing. Asks all to give way, and
  // says whether each that holds up the oldest batch should have more time to do so.
  bool reprieve_backlogs();
  void ask_all_to_give_way();
  void move_all_to_background();
  // These take effect in serve_next(). The second frees one core at a time.
  void preempt_all();
  void preempt_oldest(int64_t least_age_ns);

 private:
  static constexpr size_t kMostShortStays = 16;

  struct Turn {
    Thread* thread = nullptr;  // null while the core is free
    bool background = false;
    bool preempted = false;
    int64_t began_ns = 0;            // in the background, by the real clock
    int64_t used_before_ns = 0;      // see has_overrun()
    int64_t used_when_asked_ns = 0;  // see reprieve_backlogs()
  };

  size_t take_core(Thread& thread, bool background);
  void free_core(size_t core);
  void lend(size_t core);
  // Runs the core's thread here, until it wants its core or ends its turn.
  Served run_here(size_t core);
  void switch_to_policy();

  std::array<Turn, kMaxCores + 1> turns_;  // by core, from 1
  uint64_t reprieved_batch_ = 0;
  std::array<int64_t, kMaxCores + 1> used_at_first_reprieve_ns_{};  // of that batch
  size_t current_ = 1;      // the core whose thread ran here last
  size_t short_stays_ = 0;  // of that thread
  size_t foreground_ = 0;
  size_t background_ = 0;
  Thread policy_;  // is the running thread between turns
};

}  // namespace abreast::guest
