// Opens the kernel's events for a process's page faults, and those of a LockWatch. That takes a
// capability which leads to root, so a process that is about to give it up leaves the job to a
// helper.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace abreast::dirty {

enum class FaultKind : uint32_t { kMinor, kMajor };

enum class Trace : uint32_t {
  kLocksOfThread,  // of address spaces, with the tracepoint's fields
  kLocks,          // those on one processor, with no fields
  kChanges,        // processors and BPF programs that come and go, likewise
};

// Both return as open() does. For any thread.
int open_fault_event(pid_t pid, FaultKind kind);
// It is not yet enabled.
int open_trace_event(Trace trace, int thread_or_processor);
// Whether the machine has a BPF program loaded that could be attached to a tracepoint. Throws Error
// if that can't be told. For any thread.
bool has_tracepoint_program();

// From now on a child opens them, with the capabilities that this process has now. The child does
// nothing else, and ends with this process. Call it while there is only one thread.
void start_fault_event_helper();

}  // namespace abreast::dirty
