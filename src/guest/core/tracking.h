// The guest's part in tracking its own writes: it works through the host's ProtectionQueue.
// Each core does that for itself.
#pragma once

#include "guest/core/machine.h"

namespace abreast::guest {

// Opens what the host and the functions below need. The process must still be dumpable.
void prepare_for_tracking();
// For this process's memory, or -1.
int open_userfault_fd();

// Takes one entry from the queue, and says whether there was any.
bool protect_next();
// Takes those that come before input.
void protect_urgent();
// Fills this core's Stage, if the host has asked for that.
void stage_pages();

// Frees this core's page table for the 2 MiB from `address`, if the image has no page there, and
// says so. The next touch there is a fault anyway, so nothing needs protecting.
bool release_page_table(uintptr_t address);

}  // namespace abreast::guest
