// The runtime puts more on a handler's stack than Linux does, and would overrun a small one. So a
// thread that gives sigaltstack() such a stack gets a larger stand-in, among the server's mappings.
#pragma once

#include <csignal>
#include <cstdint>

namespace abreast::guest {

long serve_sigaltstack(uintptr_t stack_pointer, const stack_t* stack, stack_t* previous);
// Call on the call stack, as the running thread ends.
void unmap_stand_in();

}  // namespace abreast::guest
