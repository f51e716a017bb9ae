// Tells the host that requests come faster than the server answers them: see Control::outrun_at_ns.
//
// A thread that has been preempted holds no batch up. So the host sees input being taken promptly,
// while it piles up in the sockets. The sign is a thread that reads yet another request, though it
// was preempted long ago and has never run out of work since.
#pragma once

#include <utility>

#include "guest/core/clock.h"
#include "guest/threads/thread.h"

namespace abreast::guest::overload {

inline constexpr int64_t kBehindAfterNs = 250 * kMillisecond;
inline int64_t told_at_ns = 0;

inline void note_preemption(Thread& thread) {
  if (thread.busy_since_ns == kNever) thread.busy_since_ns = now_ns();
}

// It waits, or asks in vain for more to do.
inline void note_rest(Thread& thread) { thread.busy_since_ns = kNever; }

inline bool is_behind(const Thread& thread) {
  return thread.busy_since_ns < now_ns() - kBehindAfterNs;
}

// A thread that is behind has read a request. The real time takes a system call, so once a batch.
inline void tell_host() {
  if (std::exchange(told_at_ns, now_ns()) != now_ns()) control().outrun_at_ns = real_time_ns();
}

}  // namespace abreast::guest::overload
