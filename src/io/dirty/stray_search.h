// Finds the pages that have lost their protection with no fault event, as by a debugger's write.
//
// Nothing but the page tables tells of them, so each cut reads all the tables of every core.
// journal/bug-168-a-write-without-a-fault-escaped-tracking.md has the cost.
#pragma once

#include <deque>
#include <optional>

#include "io/dirty/thread_pool.h"
#include "io/dirty/write_protection.h"

namespace abreast::dirty {

// For one thread at a time. It starts helpers once the guest is large.
class StraySearch {
 public:
  // For each core, the pages that are mapped and unprotected. There must be a core.
  std::vector<checkpoint::PageList> find_unprotected(std::deque<WriteProtection>& cores);

 private:
  // They cover the whole image however old they are. Old ones only share the work out unevenly.
  WriteProtection::Slices slices_;
  Time slice_again_at_{};
  std::optional<ThreadPool> pool_;
};

}  // namespace abreast::dirty
