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
  // Among its own and the whole process's.
  uint64_t waiting() const { return pending.signals() | this_process().pending_signals->signals(); }
  uint64_t due() const { return waiting() & ~blocked; }

  // Set whenever it may have something to do before it goes back to the server's code.
  bool need_attention = false;
  uint64_t blocked = 0;
  std::optional<uint64_t> blocked_after_call;  // during a call that has a mask of its own
  SignalQueue pending;
  stack_t alternate_stack = {.ss_flags = SS_DISABLE};
};

}  // namespace abreast::guest
