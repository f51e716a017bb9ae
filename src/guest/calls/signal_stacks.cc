#include "guest/calls/signal_stacks.h"

#include <sys/mman.h>

#include <tuple>
#include <utility>

#include "guest/calls/memory.h"
#include "guest/signals/signals.h"
#include "guest/threads/thread.h"

namespace abreast::guest {

long serve_sigaltstack(uintptr_t stack_pointer, const stack_t* stack, stack_t* previous) {
  uintptr_t& stand_in = running_thread->signals.stand_in;
  if (stack != nullptr && stand_in == 0 && ThreadSignals::is_too_small(*stack)) {
    const long mapped = sys_mmap(0, ThreadSignals::kStandInBytes, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped < 0) return mapped;
    stand_in = mapped;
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
