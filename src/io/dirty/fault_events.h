// Opens the kernel's events for a process's page faults. That takes a capability which leads to
// root, so a process that is about to give it up leaves the job to a helper.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace abreast::dirty {

enum class FaultKind : uint32_t { kMinor, kMajor };

// Returns as open() does. For any thread.
int open_fault_event(pid_t pid, FaultKind kind);

// From now on a child opens them, with the capabilities that this process has now. The child does
// nothing else, and ends with this process. Call it while there is only one thread.
void start_fault_event_helper();

}  // namespace abreast::dirty
