// Signals that have been sent and not yet taken, and what else a thread has to do with signals.
#pragma once

#include <csignal>
#include <optional>

#include "guest/core/heap.h"
#include "guest/core/list.h"
#include "guest/core/process.h"

namespace abreast::guest {

inline constexpr int kLastSignal = 64;

constexpr uint64_t bit_of_signal(int signal) { return uint64_t{1} << (signal - 1); }

class SignalQueue {
 public:
  ~SignalQueue() { discard(UINT64_MAX); }

  uint64_t signals() const { return signals_; }
  // Returns the queued copy, or null if there is no room. An ordinary signal is queued only once,
  // and so is a timer's, which counts its overruns instead.
  // `for_process` marks one that any thread could take.
  const siginfo_t* add(const siginfo_t& details, bool for_process);
  // The oldest with the lowest number among `wanted`.
  std::optional<siginfo_t> take(uint64_t wanted);
  // The oldest among `wanted` that has that mark.
  std::optional<siginfo_t> take_for_process(uint64_t wanted);
  void discard(uint64_t unwanted);

 private:
  struct Entry : heap::Allocated {
    ListLink link;
    siginfo_t details;
    bool for_process;
  };

  siginfo_t remove(Entry* entry);

  uint64_t signals_ = 0;
  List<Entry, &Entry::link> entries_;
};

struct ThreadSignals {
  // A handler's frames take up to 6.5 KiB here. This leaves it the 6.5 KiB that Linux leaves of the
  // classic SIGSTKSZ on any processor.
  static constexpr size_t kLeastUsableStackBytes = 13 << 10;
  static constexpr size_t kStandInBytes = 32 << 10;

  static bool is_too_small(const stack_t& stack) {
    return (stack.ss_flags & SS_DISABLE) == 0 && stack.ss_size < kLeastUsableStackBytes;
  }
  // Where a handler with SA_ONSTACK runs.
  stack_t handlers_stack() const {
    if (!is_too_small(alternate_stack)) return alternate_stack;
    return {reinterpret_cast<void*>(stand_in), 0, kStandInBytes};
  }

  // Among its own and the whole process's.
  uint64_t waiting() const { return pending.signals() | this_process().pending_signals->signals(); }
  uint64_t due() const { return waiting() & ~blocked; }

  // Set whenever it may have something to do before it goes back to the server's code.
  bool need_attention = false;
  uint64_t blocked = 0;
  std::optional<uint64_t> blocked_after_call;  // during a call that has a mask of its own
  SignalQueue pending;
  stack_t alternate_stack = {.ss_flags = SS_DISABLE};  // as the server has given it
  uintptr_t stand_in = 0;                              // see calls/signal_stacks.h
  const void* stands_in_for = nullptr;
};

}  // namespace abreast::guest
