// The kernel's record of which pages one core of a guest has written: asynchronous userfaultfd
// write protection and PAGEMAP_SCAN, from Linux 6.7. The first write to a protected page unprotects
// it, without stopping the guest for longer than the fault takes.
//
// Protecting addresses builds page tables for them, so that is done only where the image has pages.
// The first touch of any other page is a fault anyway, and leaves a page for the next scan to find.
//
// An older Linux can't protect a page without stopping the guest at its fault. There the guest
// unmaps the page instead, so that any touch is a fault, and a page counts as unprotected while it
// is mapped. userfaultfd then protects nothing, but keeps a fault from mapping the pages around it.
// No other process can unmap them, so this way needs a WriteLog.
#pragma once

#include <linux/userfaultfd.h>

#include <boost/icl/interval_set.hpp>
#include <functional>
#include <stop_token>
#include <vector>

#include "guest/pagemap_scan.h"
#include "io/dirty/lock_watch.h"
#include "io/launch/guest_process.h"
#include "protocol/checkpoint/extent.h"

namespace abreast::dirty {

// Thrown by a scan. A dying process loses its memory some time before its exit is announced.
struct GuestGone {};

class WriteProtection {
 public:
  // Throws Error if the kernel can't do it, and Shortage if it can't just now.
  WriteProtection(const launch::GuestProcess& guest, size_t core, bool unmaps = false);
  // The calls that protect or unprotect then do nothing, and take_written() can't be used.
  bool unmaps() const { return unmaps_; }
  // It has no userfaultfd if this process is out of descriptors.
  Space space() const;
  // Returns once whatever was at work on this core's page tables has finished.
  void await_other_users() const { await_lock_holders(userfault_); }

  // From now on the pages that the runtime reports by itself are neither protected nor given.
  void leave_out_noted_pages();

  // Calls `between_steps` every millisecond or so.
  void protect_all(const std::function<void()>& between_steps);
  // Also where the host is about to fill the image. The guest must not have run since
  // protect_all().
  void protect_ahead(const checkpoint::Extents& extents);
  // The image has no page there, so no scan need look until it has one again.
  void uncover(checkpoint::Extent extent) { covered_ -= Stretch(extent.first, extent.end); }
  // For any thread, while nothing else is called. It gives up if asked to, or if the guest is gone.
  void unprotect_all(const std::stop_token& stop);
  // Appends the pages that are unprotected, and protects them. The guest may be running, but is
  // then interrupted for 15 us or so for each 2 MiB that it has written to.
  void take_written(checkpoint::PageList& pages);
  // The whole image, in slices that have up to about kTablesInSlice page tables each.
  static constexpr size_t kTablesInSlice = 64;
  struct Slices {
    checkpoint::Extents extents;
    size_t page_tables = 0;
  };
  Slices slices();
  // Appends the pages of `slice` that are mapped and unprotected. It changes nothing, so it doesn't
  // interrupt the guest, and several threads may call it at once. Call the second after the last.
  void find_unprotected(checkpoint::Extent slice, checkpoint::PageList& pages) const;
  void check_guest_outlasted_scan() const;

 private:
  using Stretch = boost::icl::right_open_interval<checkpoint::PageNumber>;
  using Stretches = boost::icl::interval_set<checkpoint::PageNumber, std::less, Stretch>;

  // Adds to `covered_` the page tables' worth of addresses around each page that has appeared.
  void cover_new_pages();
  // The guest's addresses for `stretches`, in pieces of at most `most_bytes`.
  std::vector<launch::Region> pieces_of(const Stretches& stretches, uint64_t most_bytes) const;
  // Returns as ioctl() does.
  int set_protection(const launch::Region& piece, uint64_t mode) const;
  // Runs `scan` over `piece`, and calls `visit` with each run of the image's pages that it gives.
  // Returns the page at which it ended, which is early if it has found its `max_pages`.
  checkpoint::PageNumber run_scan(const launch::Region& piece, guest::PagemapScan scan,
                                  const std::function<void(checkpoint::Extent)>& visit) const;
  void find_mapped(const launch::Region& piece, checkpoint::PageList& pages) const;
  void read_pagemap(uint64_t address, std::span<uint64_t> entries) const;
  void protect(const Stretches& stretches, const std::function<void()>& between_steps);

  const launch::GuestProcess& guest_;
  const pid_t pid_;
  const bool unmaps_;
  std::vector<launch::Region> regions_;
  Stretches covered_;
  Descriptor userfault_;
  Descriptor pagemap_;
};

}  // namespace abreast::dirty
