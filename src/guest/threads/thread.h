// The server's threads. They take turns on the guest's cores, and their state is all in the image.
#pragma once

#include <linux/futex.h>
#include <sched.h>

#include <array>

#include "guest/core/cores.h"
#include "guest/core/entropy.h"
#include "guest/core/frame.h"
#include "guest/core/heap.h"
#include "guest/core/list.h"
#include "guest/core/process.h"
#include "guest/core/timer.h"
#include "guest/threads/signal_queue.h"

namespace abreast::guest {

inline constexpr size_t kCallStackBytes = 64 << 10;   // the deepest call, rename, takes 50 KiB
inline constexpr int kGlancesBetweenPolls = 1 << 16;  // see spend()
inline constexpr long kUsualTimerSlackNs = 50'000;
inline constexpr uint64_t kThreadFlags =
    CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;

enum class Woken : uint8_t { kByEvent, kByDeadline, kBySignal };

// A poll counts as a wait for clients, whatever its files are.
enum class Awaited : uint8_t { kClients, kMutex, kOther };

// What a thread has set for itself, and its children inherit. It is only remembered.
struct ThreadSettings {
  std::array<char, 16> name = {"guest"};
  int nice = 0;
  int policy = 0;  // SCHED_OTHER
  long timer_slack_ns = kUsualTimerSlackNs;
};

// Something that a thread's call keeps until it is over: see run_call().
struct KeptByCall {
  virtual void let_go() = 0;

  KeptByCall* next = nullptr;

 protected:
  ~KeptByCall() = default;
};

// A helper thread may be parked at a mutex while there is no work, and otherwise spin between jobs,
// as Redis's do. One that has done its last job is no runaway. Any wait or poll ends an errand.
enum class Errand : uint8_t {
  kNone,
  kBegun,  // its last wait was for a mutex
  kDone,   // and it has written to a socket since, and not read from one after that
};

struct Thread final : Timer, heap::Allocated {
  ~Thread();
  void fire(uint64_t) override;  // the deadline of its wait

  uintptr_t call_stack_top() const { return call_stack + kCallStackBytes - 16; }
  // For bad_pointers.h; 0 outside a call. It lies in a page that every call dirties anyway.
  uintptr_t& retreat() const { return *reinterpret_cast<uintptr_t*>(call_stack_top()); }
  bool is_on_call_stack(uintptr_t address) const { return address - call_stack < kCallStackBytes; }

  ListLink turn_link;  // in one of the queues of turns.cc, unless it runs or waits
  Process* process = running_process;
  SuspendedStack* stack = nullptr;
  // The runtime works here, since the server may be on a coroutine's tiny stack. Like a kernel's
  // stack, it is empty whenever the server's own code runs.
  uintptr_t call_stack = 0;
  uintptr_t local_storage = 0;     // the base of the FS segment
  uint64_t effort_batch = 0;       // the batch to which `effort_left` belongs
  uint64_t woken_in_batch = 0;     // or that of the thread which woke it. See turns.cc
  uint64_t polled_in_batch = 0;    // see note_poll()
  int64_t busy_since_ns = kNever;  // see overload.h
  KeptByCall* kept = nullptr;
  int effort_left = 0;
  int glances_left = kGlancesBetweenPolls;
  bool waiting = false;
  Woken woken = Woken::kByEvent;
  Errand errand = Errand::kNone;
  // These four are for inner_waits.h.
  Awaited awaited = Awaited::kOther;  // in its latest wait
  bool uses_sockets = false;
  bool is_helper = true;
  bool was_handed_work = false;
  bool was_held_in_background = false;  // see turns.cc
  uint8_t last_core = 0;                // 0 if it has had no turn on one of several
  int read_fd = -1;                     // that it has read on core 0, since it was last lent
  ThreadSignals signals;
  EntropyChoice entropy;

  ListLink all_link;
  ListLink process_link;
  bool is_doomed = false;  // it ends as it leaves its call, which a pending SIGKILL cuts short
  int id = 0;
  uint32_t* cleared_at_exit = nullptr;
  robust_list_head* robust_list = nullptr;
  ThreadSettings settings;
};

struct ProcessThreads {
  List<Thread, &Thread::process_link> all;  // oldest first
  size_t count = 0;
  Thread* survivor = nullptr;  // see end_other_threads()
};

// On core 0, and so in the runtime.
inline Thread* running_thread = nullptr;
// For the handlers of real signals, which run on any core.
inline const Thread& interrupted_thread() {
  return machine().core == 0 ? *running_thread : *static_cast<const Thread*>(cores::loan().thread);
}
inline size_t thread_count = 0;  // of the whole guest

// Makes the caller the first thread.
void start_threads();

// Of the whole guest, oldest first.
List<Thread, &Thread::all_link>& all_threads();
Thread* find_thread(int id);

// Fails as clone() does if there is no room for another thread. Otherwise gives its call stack,
// which is for add_thread().
[[nodiscard]] long borrow_call_stack(const char* call);
// One that goes on from the caller's call, with that stack and the result 0. It has no turn yet.
Thread& add_thread(Process& process, uintptr_t call_stack, const Frame& caller, uintptr_t stack);

// Returns once the running thread is its process's only one. As on Linux, each other's call is
// interrupted, and it ends on its way out of the runtime. Gives false, having done nothing, if the
// running thread is itself being ended so.
[[nodiscard]] bool end_other_threads();

// Call these where the running thread's process would end. They return only if that is the end of
// the whole server: see main_process. Any stack will do.
void end_process_by_exit(int status);
void end_process_by_signal(int signal);
// Whether the guest goes on however the running thread's process ends. Any core may ask.
bool outlasts_process();
// The last thread of a process calls this, on its call stack. It returns in another's vessel.
inline void (*take_process_apart)() = nullptr;

// For one that has all of kThreadFlags, and a stack.
long sys_clone(const Frame& caller, uint64_t flags, uintptr_t stack, int* parent_id, int* child_id,
               uintptr_t local_storage);
long sys_exit_group(int status);
long sys_exit(int status);
long sys_set_tid_address(uint32_t* address);
long sys_set_robust_list(robust_list_head* list);

}  // namespace abreast::guest
