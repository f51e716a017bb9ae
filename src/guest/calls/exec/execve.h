// execve, done wholly in the runtime: the real process never executes anything.
//
// The first program's code and data stay where they are, unused but for the few functions of its
// libc that the runtime calls. The new program, its loader and its libraries all go into the image.
// journal/execve-in-the-runtime.md
#pragma once

#include <cstdint>

#include "guest/core/frame.h"

namespace abreast::guest {

// If it succeeds, `caller` is the new program's first instruction.
long sys_execveat(Frame& caller, int folder_fd, const char* path, const char* const* arguments,
                  const char* const* environment, int flags);
// A program's first thread sets its local storage by this.
long sys_arch_prctl(int operation, uintptr_t address);
// For tgkill. Refuses the signal by which glibc cancels a thread, if the program could not unwind
// that thread's stack from the handler.
[[nodiscard]] long check_cancelling(int signal);

}  // namespace abreast::guest
