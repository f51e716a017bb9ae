// The calls that a core other than core 0 can serve by itself, from its leases: see
// threads/lease.h. Each gives kNotHere, and has had no effect, if core 0 must serve it after all.
#pragma once

#include <sys/socket.h>
#include <sys/time.h>

#include <climits>
#include <ctime>

#include "guest/signals/delivery.h"

namespace abreast::guest::local {

inline constexpr long kNotHere = LONG_MIN;

[[nodiscard]] long receive(int fd, void* buffer, size_t count, int flags);
[[nodiscard]] long receive_pieces(int fd, const iovec* vectors, size_t count, int flags);
[[nodiscard]] long send(int fd, const void* buffer, size_t count, int flags);
[[nodiscard]] long send_pieces(int fd, const iovec* vectors, size_t count, int flags);
[[nodiscard]] long send_message(int fd, const msghdr* message, int flags);
[[nodiscard]] long draw(uint8_t* buffer, size_t count, unsigned flags);
[[nodiscard]] long read_clock(clockid_t clock, timespec* reading);
[[nodiscard]] long read_time_of_day(timeval* reading, struct timezone* zone);
[[nodiscard]] long read_seconds(time_t* reading);
[[nodiscard]] long futex(const volatile uint32_t* word, int operation, uint32_t value,
                         const timespec* timeout);

// Makes one of those calls, if this core may. The caller has marked itself as in the runtime.
template <typename Call>
[[nodiscard]] long attempt(Call call) {
  long result = kNotHere;
  if (machine().core == 0 || machine().was_interrupted ||
      interrupted_thread().signals.need_attention) {
    return result;
  }
  auto work = [&] {
    const long made = call();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    result = made;
  };
  // The server's stack may be tiny. A fault abandons the call: see abandon_local_call().
  run_on_stack(reinterpret_cast<uintptr_t>(machine().local_call_stack.end()), [&] {
    abreast_try(
        &work, [](void* erased) { (*static_cast<decltype(work)*>(erased))(); },
        &machine().local_retreat);
  });
  return result;
}

// For a function that the server calls.
template <typename Call, typename OnCoreZero>
[[nodiscard]] long serve_or(Call call, OnCoreZero on_core_zero) {
  if (machine().core != 0) {
    set_in_runtime(true);  // until now the thread could still be moved
    const long result = attempt(call);
    set_in_runtime(false);
    if (result != kNotHere) return result;
  }
  return on_core_zero();
}

}  // namespace abreast::guest::local
