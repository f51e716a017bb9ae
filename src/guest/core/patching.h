// Patched stores: the server's few instructions that fault most are made to note their own writes.
//
// The host chooses them, and sends a trampoline for each. That notes the address, and stores by way
// of the alias: a second mapping of the server's memory, which is never write-protected. Whatever
// a trampoline can't note, it stores by the first mapping, so that it faults as before.
//
// THE RULE: nothing of a patch is ever in the image. Each core has its own code, trampolines and
// notes, and no thread is ever suspended inside a trampoline. So twins need not have the same
// patches, and an image from a twin or a disk runs anywhere. journal/patching-stores.md
#pragma once

#include <csignal>
#include <span>

#include "guest/core/protection.h"

namespace abreast::guest::patching {

// Before this core runs the server: obeys the host, and lets stores be noted.
void begin_noting();
// Tells the host of the stores so far.
void publish();
// The same, and no more are noted. Call it before the image may be cut.
void end_noting();

// The protection of [begin, end) has changed, and `ranges` is the whole list.
void follow_protections(uintptr_t begin, uintptr_t end, std::span<ProtectedRanges::Range> ranges);
// As the function of that name does for the first mapping.
void release_page_table(uintptr_t address);

// Each handler of a real signal begins with this, and then sees what it would without any patch.
// It returns false if the signal is only a single step within a patch, and must be ignored.
// It touches neither the image nor libc.
bool hide_from(siginfo_t& details, greg_t* registers);

}  // namespace abreast::guest::patching
