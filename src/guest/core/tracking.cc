#include "guest/core/tracking.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>

#include "guest/core/kernel.h"
#include "guest/core/noted.h"
#include "guest/pagemap_scan.h"

namespace abreast::guest {
namespace {

void protect(const ProtectionQueue::Entry& entry) {
  if (entry.bytes > kPageBytes) {
    PagemapScan scan{.start = entry.address, .end = entry.address + entry.bytes};
    or_die(kernel(SYS_ioctl, own_core().pagemap_fd, kPagemapScan, &scan), "protect pages");
  } else if (!is_noted(entry.address)) {
    uffdio_writeprotect request{.range = {entry.address, kPageBytes},
                                .mode = UFFDIO_WRITEPROTECT_MODE_WP};
    or_die(kernel(SYS_ioctl, own_core().userfault_fd, UFFDIO_WRITEPROTECT, &request),
           "protect a page");
  }
}

}  // namespace

void prepare_for_tracking() {
  own_core().userfault_fd =
      std::max(kernel(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY), -1L);
  own_core().pagemap_fd =
      std::max(kernel(SYS_open, "/proc/self/pagemap", O_RDONLY | O_CLOEXEC), -1L);
}

bool protect_next() {
  ProtectionQueue& queue = own_core().protection;
  uint64_t done = queue.done.load(std::memory_order_relaxed);
  if (done == queue.asked) return false;
  protect(queue.entries[done % queue.entries.size()]);
  queue.done.store(done + 1, std::memory_order_release);
  return true;
}

void release_page_table(uintptr_t address) {
  uffdio_writeprotect request{.range = {address, kHugePageBytes}};
  kernel(SYS_ioctl, own_core().userfault_fd, UFFDIO_WRITEPROTECT, &request);  // fails if untracked
  kernel(SYS_madvise, address, kHugePageBytes, MADV_DONTNEED);
}

void protect_urgent() {
  ProtectionQueue& queue = own_core().protection;
  for (uint64_t urgent = queue.urgent; queue.done < urgent;) protect_next();
}

}  // namespace abreast::guest
