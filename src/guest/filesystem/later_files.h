// Looks out for files that other programs put where the server has removed one.
//
// A lookup finds those too. But one that equals the removed file is new only if it came to the
// primary's disk, and after a failover nobody could tell. So the primary finds it beforehand.
#pragma once

#include "guest/filesystem/tree.h"

namespace abreast::guest::later_files {

// For an entry that has a RemovedFile.
void watch(Entry& entry);
// Call before each cut.
void before_cut();

}  // namespace abreast::guest::later_files
