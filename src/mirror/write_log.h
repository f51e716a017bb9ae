// Follows a guest's writes as they happen, so that a checkpoint need look only at the last few.
//
// Faults say which pages have been opened. The guest is asked to protect them again, and once it
// has, they are given out to be copied. The runtime reports the writes to its own busiest memory.
#pragma once

#include "memory/open_pages.h"
#include "mirror/extent.h"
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
  // Whether the guest's idle moments have been too few to close its pages in.
  bool is_behind() const;

  void close_busy_pages_too() { open_.close_busy_pages_too(); }
  uint64_t faults() const { return fault_count_.load(std::memory_order_relaxed); }
  size_t backlog() const { return open_.backlog(); }

 private:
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
  std::atomic<uint64_t> fault_count_ = 0;
  std::vector<uint64_t> addresses_;
  memory::Stretches to_close_;
  uint64_t urgent_ = 0;
  memory::Stretches swept_;  // by the last sweep, until all faults from before its end are read
  std::atomic<uint64_t> sweeps_ = 0;
  Time kept_up_at_{};
};

}  // namespace abreast::mirror
