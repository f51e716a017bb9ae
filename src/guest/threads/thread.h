// The server's threads. They take turns on the one real thread, and all that they are is in the
// image.
#pragma once

#include <linux/futex.h>

#include <array>

#include "guest/core/frame.h"
#include "guest/core/heap.h"
#include "guest/core/list.h"
#include "guest/core/timer.h"
#include "guest/threads/signal_queue.h"

namespace abreast::guest {

inline constexpr int kProcessId = 2;  // and so the first thread's
inline constexpr size_t kMaxThreads = 16384;
inline constexpr size_t kCallStackBytes = 64 << 10;  // renaming, the deepest call, takes under half
inline constexpr int kGlancesBetweenPolls = 1 << 16;  // see spend()

enum class Woken : uint8_t { kByEvent, kByDeadline, kBySignal };

struct Thread final : Timer, heap::Allocated {
  ~Thread();
  void fire(uint64_t) override;  // the deadline of its wait

  uintptr_t call_stack_top() const { return call_stack + kCallStackBytes; }
  bool is_on_call_stack(uintptr_t address) const { return address - call_stack < kCallStackBytes; }

  ListLink turn_link;  // in one of the queues of turns.cc, unless it runs or waits
  SuspendedStack* stack = nullptr;
  // The runtime works here, since the server may be on a coroutine's tiny stack. Like a kernel's
  // stack, it is empty whenever the server's own code runs.
  uintptr_t call_stack = 0;
  uintptr_t local_storage = 0;  // the base of the FS segment
  uint64_t effort_batch = 0;    // the batch to which `effort_left` belongs
  int effort_left = 0;
  int glances_left = kGlancesBetweenPolls;
  bool waiting = false;
  Woken woken = Woken::kByEvent;
  ThreadSignals signals;

  ListLink all_link;
  int id = 0;
  uint32_t* cleared_at_exit = nullptr;
  robust_list_head* robust_list = nullptr;
  std::array<char, 16> name = {"guest"};
};

inline Thread* running_thread = nullptr;
inline size_t thread_count = 0;

// Makes the caller the first thread.
void start_threads();

// Oldest first.
List<Thread, &Thread::all_link>& all_threads();
Thread* find_thread(int id);

long sys_clone(const Frame& caller, uint64_t flags, uintptr_t stack, int* parent_id, int* child_id,
               uintptr_t local_storage);
long sys_exit_group(int status);
long sys_exit(int status);
long sys_set_tid_address(uint32_t* address);
long sys_set_robust_list(robust_list_head* list);

}  // namespace abreast::guest
