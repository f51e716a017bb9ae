// Keeps shared mappings coherent that have bytes of a file in common, when one of them is writable.
//
// Each mapping is a copy, so they take turns at a page as processors' caches do. At rest every copy
// is up to date, and none can be written. A store faults, and makes its mapping the page's owner:
// the others lose all access. A touch of one of those faults in turn, and the owner's bytes are
// copied to them all. The server sees none of these faults.
//
// Ownership changes only this machine's page tables, and never lasts through a checkpoint.
#pragma once

#include <csignal>

namespace abreast::guest {

class Node;

namespace aliases {

// Called in the real handler of a fault or a trap, which may have interrupted the runtime as it
// touched one of the server's buffers. Returns whether the instruction can now be tried again.
bool resolve_fault(const siginfo_t& details, mcontext_t& context);

// Puts a file's pages at rest, and stops the other cores, whose threads may be storing to them.
// Call it before the file's bytes or mappings are used or changed.
void settle(const Node& file);
// Call before a park.
void settle_all();

}  // namespace aliases
}  // namespace abreast::guest
