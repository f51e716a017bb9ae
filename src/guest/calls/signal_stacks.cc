#include "guest/calls/signal_stacks.h"

#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "guest/calls/memory.h"
#include "guest/core/refusals.h"
#include "guest/signals/signals.h"
#include "guest/threads/thread.h"

namespace abreast::guest {
namespace {

// A handler's first frame lies within the last page.
bool has_had_a_handler(uintptr_t stand_in) {
  const std::span stack(reinterpret_cast<const char*>(stand_in), ThreadSignals::kStandInBytes);
  return std::ranges::any_of(stack.last(kPageBytes), [](char byte) { return byte != 0; });
}

long stand_in_for(const void* stack) {
  ThreadSignals& signals = running_thread->signals;
  if (signals.stand_in == 0) {
    const long mapped = sys_mmap(0, ThreadSignals::kStandInBytes, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped < 0) return mapped;
    signals.stand_in = mapped;
  } else if (stack != signals.stands_in_for && has_had_a_handler(signals.stand_in)) {
    // Some libraries begin each coroutine as a handler, and jump back to it later.
    return refuse("sigaltstack", "a thread's handlers can use only one stack of under 13 KiB",
                  ENOMEM);
  }
  signals.stands_in_for = stack;
  return 0;
}

}  // namespace

long serve_sigaltstack(uintptr_t stack_pointer, const stack_t* stack, stack_t* previous) {
  if (stack != nullptr && ThreadSignals::is_too_small(*stack)) {
    if (long failure = stand_in_for(stack->ss_sp)) return failure;
  }
  return sys_sigaltstack(stack_pointer, stack, previous);
}

void unmap_stand_in() {
  // A last thread's goes with its process, or is that of a vfork's parent.
  ThreadSignals& signals = running_thread->signals;
  if (signals.stand_in == 0 || this_process().threads->count == 1) return;
  signals.alternate_stack = {.ss_flags = SS_DISABLE};
  // It fails only if the server has mapped a file there, which then stays.
  std::ignore = sys_munmap(std::exchange(signals.stand_in, 0), ThreadSignals::kStandInBytes);
}

}  // namespace abreast::guest
