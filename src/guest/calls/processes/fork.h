// Starts the server's further processes, when guest.max_processes is over 1.
#pragma once

#include "guest/core/frame.h"
#include "guest/core/process.h"

namespace abreast::guest {

// As clone() takes them. fork() and vfork() are two sets of flags.
struct CloneRequest {
  uint64_t flags = 0;
  uintptr_t stack = 0;
  int* parent_id = nullptr;
  int* child_id = nullptr;
  uintptr_t local_storage = 0;
};

[[nodiscard]] long start_process(const Frame& caller, const CloneRequest& request);

// For a process that is about to execute a program. If it has borrowed its parent's memory, it
// goes on in a slot of its own, with only the static regions. So its thread must be on its call
// stack, and have no pointer into the rest. Then the parent goes on too.
void leave_borrowed_space();
// Ends the parent's wait in vfork(), if it is in one.
void release_lender(Process& child);

}  // namespace abreast::guest
