// The way into the runtime and out of it. Only on the way out is a thread preempted or a signal
// handled, so the runtime itself needs no locks, and a handler is free to jump away.
#pragma once

#include <atomic>

#include "guest/core/machine.h"
#include "guest/threads/bad_pointers.h"
#include "guest/threads/turns.h"

namespace abreast::guest {

inline void set_in_runtime(bool inside) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  machine().in_runtime = inside;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// A thread comes to core 0 to enter the runtime, and may go to another as it leaves.
inline void enter_runtime() {
  set_in_runtime(true);
  if (cores::are_several()) [[unlikely]] {
    move_to_core_zero();
  }
}
inline void leave_runtime(const Frame* frame = nullptr) {
  if (cores::are_several()) [[unlikely]] {
    move_to_own_core(frame);
  }
  set_in_runtime(false);
}

inline bool needs_attention() {
  return running_thread->signals.need_attention || machine().watchdog.wants_turn;
}

// Gives up the turn if that is wanted, and runs handlers. Returns whether all have SA_RESTART.
// Call it on one of the server's stacks.
bool attend_before_leaving(Frame* frame = nullptr);

// For a function that the server calls. An interrupted `call` gives -EINTR, or -ERESTART if it may
// be made again.
template <typename Call>
[[nodiscard]] long serve(Call call) {
  enter_runtime();
  long result = 0;
  do {
    run_on_stack(running_thread->call_stack_top(), [&] { result = run_call(call); });
    if (!needs_attention()) [[likely]] {
      break;
    }
    if (!attend_before_leaving() && result == -ERESTART) result = -EINTR;
  } while (result == -ERESTART);
  leave_runtime();
  return result;
}

// The way out for a frame, with the result if it is a call's. Returns the frame; or, if it is on
// the call stack and a handler must run, a copy on that handler's stack, to be entered afresh.
Frame* leave_frame(Frame& frame, long result);

// Where on the running thread's stacks a handler for `signal` should run.
uintptr_t stack_for_handler(int signal, uintptr_t stack_pointer);
// Ends the running thread's process, and with the main one the server.
[[noreturn]] void end_by(int signal);
// Has the real kernel end the guest.
[[noreturn]] void die_of_signal(int signal);
// Whether Linux would end the server for that fault of the interrupted thread's.
bool is_fatal(int fault);

}  // namespace abreast::guest
