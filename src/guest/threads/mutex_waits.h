// The threads that wait, with no timeout, for a mutex that some thread holds.
//
// Such a thread looks idle, so a guest that has deadlocked would be copied over its healthy twin:
// see wire::Consumed::runaway_threads. Mutexes are known by glibc's layout of them.
#pragma once

#include "guest/threads/thread.h"

namespace abreast::guest {

// For as long as the running thread waits at a futex. It counts only if that is such a mutex's.
class MutexWait {
 public:
  MutexWait(const uint32_t* word, uint32_t expected);
  ~MutexWait();

  bool counts() const { return link.is_linked(); }
  // Each helper that is parked counts, as it would if it spun. All other waits count as one, since
  // their number is a matter of races.
  static size_t weight();
  // How many circles there are of threads that each wait for the next.
  static size_t deadlocks();
  // Whether two or more threads have closed one since the last call. A thread that waits for a
  // mutex of its own may be using it as a semaphore.
  static bool take_new_circle();

  ListLink link;

 private:
  bool closes_a_circle() const;

  const uint32_t* const word_;
  const int thread_id_ = running_thread->id;
  const bool is_parked_ = running_thread->is_helper;
  bool is_deadlocked_ = false;
};

}  // namespace abreast::guest
