// What the server knows of its processor. Libraries choose their routines once, and the choice is
// in the image, so every machine that the image reaches must have each feature that was shown.
//
// Where the processor can trap CPUID, the answers come from the image. They are then the same on
// every machine, whatever more it has. So they are where chance.h has replaced the instruction.
#pragma once

#include <ucontext.h>

#include <cstdint>

namespace abreast::guest {

// The loader saves the vector registers while it binds a function, in as much of the stack as the
// first machine's need. If [begin, end) holds that size, this makes it enough for any machine.
void enlarge_loaders_save_area(uintptr_t begin, uintptr_t end);
// The same for an executed program's loader. `features` is what its libc gives for the first leaf.
[[nodiscard]] long enlarge_executed_loaders_save_area(uintptr_t features);

// Call before mask_processor().
bool can_trap_cpuid();

// Call once, when SIGSEGV is caught and before any library's initializer has run.
void mask_processor();

// Call whenever the image may have been replaced. Reports in Control which features it depends on.
void report_features();

// For SIGSEGV's handler. If the fault was a CPUID instruction, carries it out and returns true.
bool emulate_cpuid(mcontext_t& context);
// Carries one out, whatever two bytes stand in its place.
void answer_cpuid(mcontext_t& context);

}  // namespace abreast::guest
