// Finds the pages that have lost their protection with no fault event, as by a debugger's write.
//
// Only the page tables tell which they are, and to read all the tables of every core takes long:
// journal/bugs/168-a-write-without-a-fault-escaped-tracking.md. So that is done only if a LockWatch
// can't say that the guest has been left alone.
#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "io/dirty/lock_watch.h"
#include "io/dirty/thread_pool.h"
#include "io/dirty/write_protection.h"

namespace abreast::dirty {

// For one thread at a time. It starts helpers once the guest is large.
class StraySearch {
 public:
  struct Found {
    std::vector<checkpoint::PageList> unprotected;  // for each core, those that are mapped
    bool is_final = false;                          // they may never be looked for again
  };
  struct Report {
    uint64_t searches = 0;
    std::string watch = "off";  // or "on", or why it can't be
  };

  // Finds nothing, unless there may be a new stray. There must be a core.
  Found find(std::deque<WriteProtection>& cores);
  // The next find() reads the tables whatever the watch says, and so throws if the guest is gone.
  void insist() { must_search_ = true; }
  // The cores are about to be others.
  void forget_cores() { watch_.reset(); }

  // For any thread.
  Report report() const;

 private:
  LockWatch::Sight look(const std::deque<WriteProtection>& cores);
  std::vector<checkpoint::PageList> search(std::deque<WriteProtection>& cores);

  // It begins with the first search, so a spare has none.
  std::optional<LockWatch> watch_;
  bool must_search_ = false;
  mutable std::mutex report_mutex_;
  Report report_;
  // They cover the whole image however old they are. Old ones only share the work out unevenly.
  WriteProtection::Slices slices_;
  Time slice_again_at_{};
  std::optional<ThreadPool> pool_;
};

}  // namespace abreast::dirty
