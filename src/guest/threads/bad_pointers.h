// A call that is given a bad pointer fails with EFAULT, at no cost to the others: the runtime just
// follows the pointer, and the handler of the fault abandons the call where it stands.
//
// No destructor runs then. So a call reads what the server gave before it changes anything, and
// stores its results when its state is whole. Where that is awkward, it touches the memory first.
#pragma once

#include <atomic>

#include "base/bytes.h"
#include "guest/core/refusals.h"
#include "guest/threads/thread.h"

namespace abreast::guest {

// Returns false if `work` was abandoned. Call it on the running thread's call stack.
template <typename Work>
bool unless_it_faults(Work work) {
  return abreast_try(
      &work, [](void* erased) { (*static_cast<Work*>(erased))(); }, &running_thread->retreat());
}

// The failure is named, since a mistake of the runtime's own would look the same.
template <typename Call>
[[nodiscard]] long with_efault(Call call) {
  long result = 0;
  if (unless_it_faults([&] { result = call(); })) return result;
  return refuse("with a bad pointer", "it gave EFAULT, as on Linux", EFAULT);
}

// For the whole of a call. Afterwards, even if it was abandoned, lets go of what it has kept.
template <typename Call>
[[nodiscard]] long run_call(Call call) {
  const long result = with_efault(call);
  while (KeptByCall* kept = running_thread->kept) {
    running_thread->kept = kept->next;
    kept->let_go();
  }
  return result;
}

// For the handler of a fault that the runtime has met. Returns false if that was in no call.
inline bool abandon_call(greg_t* registers) {
  const Thread& thread = *running_thread;
  if (!thread.is_on_call_stack(registers[REG_RSP]) || thread.retreat() == 0) return false;
  registers[REG_RSP] = static_cast<greg_t>(thread.retreat());
  registers[REG_RIP] = reinterpret_cast<greg_t>(abreast_retreat);
  return true;
}

// The same for a call of calls/local.h. Core 0 then makes it afresh, and judges the fault.
inline bool abandon_local_call(greg_t* registers) {
  if (machine().local_retreat == 0) return false;
  registers[REG_RSP] = static_cast<greg_t>(machine().local_retreat);
  registers[REG_RIP] = reinterpret_cast<greg_t>(abreast_retreat);
  return true;
}

// Each faults now if a later use would.
inline void touch_for_reading(Bytes bytes) {
  const auto begin = reinterpret_cast<uintptr_t>(bytes.data());
  for (size_t at = 0; at < bytes.size(); at += kPageBytes - (begin + at) % kPageBytes) {
    uint8_t byte = *static_cast<const volatile uint8_t*>(&bytes[at]);
    static_cast<void>(byte);
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
}
inline void touch_for_writing(volatile int& word) {
  word = int{word};
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace abreast::guest
