// Futexes, among the server's own threads.
#pragma once

#include "guest/threads/thread.h"

namespace abreast::guest {

long wake_futex(const uint32_t* word, int most, uint32_t bits = FUTEX_BITSET_MATCH_ANY);
// Marks the robust mutexes that an exiting thread holds, and wakes a waiter for each.
void release_robust_mutexes(const Thread& thread);

long sys_futex(const uint32_t* word, int operation, uint32_t value, uintptr_t timeout_or_count,
               const uint32_t* other_word, uint32_t other_value);

}  // namespace abreast::guest
