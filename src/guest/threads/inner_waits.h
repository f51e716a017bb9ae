// Whether the server's answers depend on more than its clients. Only then can it hang and yet look
// idle: see wire::Consumed::has_inner_waits. An event loop doesn't count, whatever threads keep
// house beside it.
#pragma once

#include <array>
#include <string_view>

#include "guest/core/clock.h"
#include "guest/threads/thread.h"

namespace abreast::guest::inner_waits {

// A missing answer has had its checkpoint by then.
inline constexpr int64_t kHandoverCountsForNs = kSecond;
inline int64_t handover_counts_until_ns = 0;
inline size_t wait_count = 0;
inline size_t deaf_thread_count = 0;  // of all threads, those whose wait no client can end
inline size_t paused_call_count = 0;

// For as long as a call readies a file of the disk's, which the twin may lack: see
// wire::Consumed::has_paused_call. Other long calls are alike in twins, and excuse nothing.
struct PausedCall {
  PausedCall() { ++paused_call_count; }
  ~PausedCall() { --paused_call_count; }
};

// For as long as a thread waits for what another program or an operator may bring about, such as a
// file, its lock or a signal: see wire::Consumed::cannot_wake.
struct OutsideWait {
  OutsideWait() { ++count; }
  ~OutsideWait() { --count; }
  static inline size_t count = 0;
};

inline bool any() { return wait_count > 0 || now_ns() < handover_counts_until_ns; }

inline uintptr_t sum_of_awaited_keys = 0;  // of each Interest
// A thread that has missed one waits just where its twin does.
inline size_t wake_up_count = 0;

// See wire::Consumed and wire::Digests.
inline bool may_hang_unseen() { return thread_count > 1 || deaf_thread_count > 0; }
inline uint64_t digest() {
  const std::array<uint64_t, 4> parts{sum_of_awaited_keys, wake_up_count, deaf_thread_count,
                                      thread_count};
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(parts.data()), sizeof parts});
}

// Nothing can ever wake the server: each thread waits for another, and no timer is set. Only an
// operator's signal could. That is a deadlock whatever they wait for, and it takes no twin to
// tell.
inline bool are_endless() {
  return deaf_thread_count == thread_count && !server_has_timer() &&
         all_threads().find([](const Thread& thread) { return !thread.waiting; }) == nullptr;
}

// For as long as a thread waits. That counts if it uses sockets, and waits for something else. But
// a helper that has only ever waited for mutexes is parked: see Errand.
class Wait {
 public:
  Wait(Thread& thread, Awaited awaited) : is_deaf_(awaited != Awaited::kClients) {
    thread.awaited = awaited;
    thread.is_helper &= awaited == Awaited::kMutex;
    counts_ = thread.uses_sockets && !thread.is_helper && is_deaf_;
    if (counts_) ++wait_count;
    if (is_deaf_) ++deaf_thread_count;
  }
  ~Wait() {
    if (counts_) --wait_count;
    if (is_deaf_) --deaf_thread_count;
  }

 private:
  const bool is_deaf_;
  bool counts_;
};

// The thread is started or woken, by another or else by a batch. A mutex only delays its work.
inline void note_turn(Thread& thread, bool is_from_thread) {
  if (is_from_thread && thread.awaited != Awaited::kMutex) ++wake_up_count;
  thread.was_handed_work = thread.awaited == Awaited::kMutex
                               ? thread.was_handed_work && !thread.is_helper
                               : is_from_thread;
}

// The thread has read from a socket, or with kDone written to one. What it answers after a read it
// has from a client, whoever gave it the connection. Another core may be reading the thread, so
// nothing is stored needlessly.
inline void note_transfer(Thread& thread, Errand errand) {
  if (errand == Errand::kDone && cores::are_several())
    machine().answered_at_ticks[thread.last_core] = ticks();
  if (!thread.uses_sockets) thread.uses_sockets = true;
  if (thread.errand != Errand::kNone) thread.errand = errand;
  if (!thread.was_handed_work) return;
  if (errand == Errand::kDone) {
    handover_counts_until_ns = now_ns() + kHandoverCountsForNs;
  } else {
    thread.was_handed_work = false;
  }
}

}  // namespace abreast::guest::inner_waits
