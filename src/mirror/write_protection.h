// The kernel's record of which pages a guest has written: asynchronous userfaultfd write protection
// and PAGEMAP_SCAN, from Linux 6.7. The first write to a protected page unprotects it, without
// stopping the guest for longer than the fault takes.
#pragma once

#include <linux/userfaultfd.h>

#include <functional>
#include <stop_token>
#include <vector>

#include "launch/guest_process.h"
#include "memory/page.h"

namespace abreast::mirror {

// Thrown by a scan. A dying process loses its memory some time before its exit is announced.
struct GuestGone {};

class WriteProtection {
 public:
  // Throws Error if the kernel can't do it.
  explicit WriteProtection(const launch::GuestProcess& guest);

  // From now on the pages that the runtime reports by itself are neither protected nor given.
  void leave_out_noted_pages();

  // Calls `between_steps` every millisecond or so.
  void protect_all(const std::function<void()>& between_steps);
  // For any thread, while nothing else is called. It gives up if asked to, or if the guest is gone.
  void unprotect_all(const std::stop_token& stop);
  // Appends the pages that are unprotected, and protects them. The guest may be running, but is
  // then interrupted for 15 us or so for each 2 MiB that it has written to.
  void take_written(memory::PageList& pages);

 private:
  std::vector<uffdio_range> steps() const;

  const launch::GuestProcess& guest_;
  std::vector<launch::Region> regions_;
  Descriptor userfault_;
  Descriptor pagemap_;
};

}  // namespace abreast::mirror
