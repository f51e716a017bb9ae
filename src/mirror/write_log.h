// Follows a guest's writes as they happen, so that a checkpoint need look only at the last few.
//
// Faults say which pages have been opened. The guest is asked to protect them again, and once it
// has, they are given out to be copied. The runtime reports the writes to its own busiest memory.
#pragma once

#include "memory/open_pages.h"
#include "mirror/existing_extents.h"
#include "mirror/fault_log.h"
#include "mirror/write_protection.h"

namespace abreast::mirror {

class WriteLog {
 public:
  // Throws Error as FaultLog does. Both arguments must outlive it.
  WriteLog(const launch::GuestProcess& guest, WriteProtection& protection);

  // Forgets the past. The caller is about to protect everything.
  void restart();

  // Appends the pages that were written and have since been protected, and asks for more to be.
  void take_closed(memory::PageList& pages);
  // The same, and also those that are still open.
  void take_all(memory::PageList& pages);

  // Has the guest close its whole backlog before it takes more input, unless that is small or the
  // last sweep isn't over. This also happens by itself, once the guest has been behind for a while.
  void sweep();
  uint64_t sweeps() const { return sweeps_.load(std::memory_order_relaxed); }

  // A guest that is behind can't afford a sweep for each mismatch, so a cut waits for the first
  // that begins after expect_cut().
  void expect_cut() { swept_for_cut_ = false; }
  bool cut_awaits_sweep() const { return is_behind() && !swept_for_cut_; }
  bool swept_for_cut() const { return swept_for_cut_; }

  void close_busy_pages_too() { open_.close_busy_pages_too(); }
  uint64_t faults() const { return faults_.count(); }
  size_t backlog() const { return open_.backlog(); }

 private:
  // Whether the guest's idle moments have been too few to close its pages in.
  bool is_behind() const;
  void read_faults(memory::PageList& pages);
  void make_up_for_lost_faults(memory::PageList& pages);
  bool is_sweeping() const { return asked_ - open_.stretches_closing() < urgent_; }
  void read_notes(memory::PageList& pages);
  void ask_for_protection();
  void post_stretches();

  const launch::GuestProcess& guest_;
  WriteProtection& protection_;
  guest::ProtectionQueue& queue_;
  std::span<std::atomic<uint8_t>> noted_;
  std::vector<launch::Region> regions_;
  FaultLog faults_;
  memory::OpenPages open_;
  size_t page_count_;
  uint64_t asked_ = 0;
  std::vector<uint64_t> addresses_;
  Extents to_close_;
  uint64_t urgent_ = 0;
  Extents swept_;  // by the last sweep, until all faults from before its end are read
  std::atomic<uint64_t> sweeps_ = 0;
  bool swept_for_cut_ = false;
  Time kept_up_at_{};
};

}  // namespace abreast::mirror
