#include "guest/threads/mutex_waits.h"

#include <pthread.h>

#include "guest/core/immortal.h"

namespace abreast::guest {
namespace {

using Mutex = decltype(pthread_mutex_t::__data);
using Waits = List<MutexWait, &MutexWait::link>;

constexpr uint32_t kLockedWithWaiters = 2;
constexpr int kKindBits = 0x3ff;

Immortal<std::array<Waits, 64>> waits_by_thread;
size_t wait_count = 0;
size_t parked_count = 0;
size_t deadlock_count = 0;
bool has_new_circle = false;

Waits& waits_of(int thread_id) {
  return (*waits_by_thread)[static_cast<unsigned>(thread_id) % waits_by_thread->size()];
}

const volatile Mutex& mutex_at(const uint32_t* word) {
  return *reinterpret_cast<const Mutex*>(word);
}

// Any other futex may be the last word of its mapping, so nothing beyond its page is read.
bool is_held_mutex(const uint32_t* word, uint32_t expected) {
  const auto address = reinterpret_cast<uintptr_t>(word);
  if (address % alignof(Mutex) != 0 || address % kPageBytes + offsetof(Mutex, __spins) > kPageBytes)
    return false;
  const volatile Mutex& mutex = mutex_at(word);
  const int owner = mutex.__owner;
  const bool is_robust = expected == (FUTEX_WAITERS | static_cast<uint32_t>(owner));
  return (expected == kLockedWithWaiters || is_robust) && owner > 0 && mutex.__nusers > 0 &&
         (mutex.__kind & ~kKindBits) == 0;
}

}  // namespace

MutexWait::MutexWait(const uint32_t* word, uint32_t expected) : word_(word) {
  if (!is_held_mutex(word, expected)) return;
  is_deadlocked_ = closes_a_circle();
  deadlock_count += is_deadlocked_ ? 1 : 0;
  has_new_circle |= is_deadlocked_ && mutex_at(word).__owner != thread_id_;
  ++wait_count;
  parked_count += is_parked_ ? 1 : 0;
  waits_of(thread_id_).push_back(*this);
}

MutexWait::~MutexWait() {
  if (link.is_linked()) running_thread->errand = Errand::kBegun;
  wait_count -= link.is_linked() ? 1 : 0;
  parked_count -= link.is_linked() && is_parked_ ? 1 : 0;
  deadlock_count -= is_deadlocked_ ? 1 : 0;
}

// The chain may lead into a circle that others have closed, so it is followed only so far.
bool MutexWait::closes_a_circle() const {
  const MutexWait* wait = this;
  for (size_t left = wait_count + 1; wait != nullptr && left > 0; --left) {
    const int owner = mutex_at(wait->word_).__owner;
    if (owner == thread_id_) return true;
    wait = waits_of(owner).find([&](const MutexWait& each) { return each.thread_id_ == owner; });
  }
  return false;
}

size_t MutexWait::weight() { return parked_count + (wait_count > parked_count ? 1 : 0); }

bool MutexWait::take_new_circle() {
  return std::exchange(has_new_circle, false) && deadlock_count > 0;
}

size_t MutexWait::deadlocks() { return deadlock_count; }

}  // namespace abreast::guest
