#include "guest/threads/futex.h"

#include <atomic>
#include <optional>

#include "guest/core/refusals.h"
#include "guest/core/window.h"
#include "guest/threads/interest.h"
#include "guest/threads/mutex_waits.h"

namespace abreast::guest {
namespace {

// Processes have different words at one address, and share others.
const uint32_t* key_of(const uint32_t* word) {
  return reinterpret_cast<const uint32_t*>(
      window::lasting_address(reinterpret_cast<uintptr_t>(word)));
}

long wait(const uint32_t* word, int operation, uint32_t expected, const timespec* timeout,
          uint32_t bits) {
  if (bits == 0 || (timeout != nullptr && !is_valid(*timeout))) return -EINVAL;
  if (*word != expected) return -EAGAIN;
  Deadline deadline;
  if (timeout != nullptr) {
    clockid_t clock = (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC;
    deadline = (operation & FUTEX_CMD_MASK) == FUTEX_WAIT
                   ? Deadline::after(to_nanoseconds(*timeout))
                   : Deadline{clock, to_nanoseconds(*timeout)};
  }
  if (deadline.left_ns() == 0) {
    spend(Effort::kFruitless);
    return -ETIMEDOUT;
  }
  std::optional<MutexWait> mutex_wait;
  if (timeout == nullptr) mutex_wait.emplace(key_of(word), expected);
  Interest interest;
  interest.start(key_of(word), bits);
  // Another core may have changed it, and found nobody to wake.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (*word != expected) return -EAGAIN;
  Woken woken = suspend_until(
      deadline, mutex_wait && mutex_wait->counts() ? Awaited::kMutex : Awaited::kOther);
  // Whatever came first: its waker has counted it, and won't wake another in its place.
  if (interest.has_happened()) return 0;
  if (woken == Woken::kByDeadline) return -ETIMEDOUT;
  return timeout == nullptr ? -ERESTART : -EINTR;
}

void release_if_held(const Thread& thread, const robust_list* entry) {
  // The lowest bit marks priority inheritance.
  auto* word = reinterpret_cast<uint32_t*>((reinterpret_cast<uintptr_t>(entry) & ~uintptr_t{1}) +
                                           thread.robust_list->futex_offset);
  // A thread on another core may be adding itself to the waiters.
  uint32_t held = *word;
  do {
    if ((held & FUTEX_TID_MASK) != static_cast<uint32_t>(thread.id)) return;
  } while (!std::atomic_ref(*word).compare_exchange_weak(
      held, (held & FUTEX_WAITERS) | FUTEX_OWNER_DIED));
  wake_futex(word, 1);
}

}  // namespace

long wake_futex(const uint32_t* word, int most, uint32_t bits) {
  return bits == 0 ? -EINVAL : wake_interested(key_of(word), bits, std::max(most, 1));
}

void release_robust_mutexes(const Thread& thread) {
  const robust_list_head* head = thread.robust_list;
  if (head == nullptr) return;
  const robust_list* entry = head->list.next;
  for (int left = ROBUST_LIST_LIMIT; left > 0 && entry != &head->list; --left) {
    release_if_held(thread, std::exchange(entry, entry->next));
  }
  if (head->list_op_pending != nullptr) release_if_held(thread, head->list_op_pending);
}

long sys_futex(const uint32_t* word, int operation, uint32_t value, uintptr_t timeout_or_count,
               const uint32_t* other_word, uint32_t other_value) {
  const auto* timeout = reinterpret_cast<const timespec*>(timeout_or_count);
  switch (operation & FUTEX_CMD_MASK) {
    case FUTEX_WAIT:
      return wait(word, operation, value, timeout, FUTEX_BITSET_MATCH_ANY);
    case FUTEX_WAIT_BITSET:
      return wait(word, operation, value, timeout, other_value);
    case FUTEX_WAKE:
      return wake_futex(word, value);
    case FUTEX_WAKE_BITSET:
      return wake_futex(word, value, other_value);
    case FUTEX_CMP_REQUEUE:
      if (*word != other_value) return -EAGAIN;
      [[fallthrough]];
    case FUTEX_REQUEUE: {
      size_t woken = wake_interested(key_of(word), FUTEX_BITSET_MATCH_ANY, value);
      return woken + move_interests(key_of(word), key_of(other_word),
                                    static_cast<uint32_t>(timeout_or_count));
    }
    default:
      return refuse("futex", "only waiting, waking and requeueing are supported", ENOSYS);
  }
}

}  // namespace abreast::guest
