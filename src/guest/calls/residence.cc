#include "guest/calls/residence.h"

#include <sys/mman.h>

#include "guest/core/kernel.h"
#include "guest/core/resource_limits.h"
#include "guest/core/slots.h"
#include "guest/core/syncs.h"
#include "guest/core/window.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/shared_memory.h"

namespace abreast::guest {
namespace {

// Libraries probe with msync() whether an address is mapped, before they follow a pointer.
long check_mapped(uintptr_t address, size_t bytes) {
  uintptr_t first = address / kPageBytes * kPageBytes;
  bytes = window::whole_pages(address + bytes) - first;
  if (bytes == 0) return 0;
  if (slots::is_shared(first)) return shared_memory::is_mapped(first, bytes) ? 0 : -ENOMEM;
  if (window::contains(first, bytes)) return window::is_taken(first, bytes) ? 0 : -ENOMEM;
  return kernel(SYS_msync, first, bytes, MS_ASYNC);  // the program, its libraries and its stack
}

}  // namespace

long sys_mlock(uintptr_t address, size_t bytes) {
  if (soft_limit(RLIMIT_MEMLOCK) == 0) return -EPERM;
  return bytes > soft_limit(RLIMIT_MEMLOCK) ? -ENOMEM : check_mapped(address, bytes);
}

long sys_munlock(uintptr_t address, size_t bytes) { return check_mapped(address, bytes); }

long sys_mlockall(int flags) {
  if ((flags & (MCL_CURRENT | MCL_FUTURE)) == 0 ||
      (flags & ~(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)) != 0) {
    return -EINVAL;
  }
  return soft_limit(RLIMIT_MEMLOCK) == 0 ? -EPERM : 0;
}

long sys_msync(uintptr_t address, size_t bytes, int flags) {
  if (address % kPageBytes != 0 || (flags & ~(MS_ASYNC | MS_SYNC | MS_INVALIDATE)) != 0 ||
      (flags & (MS_ASYNC | MS_SYNC)) == (MS_ASYNC | MS_SYNC)) {
    return -EINVAL;
  }
  note_stores_to_files(address, bytes);
  if ((flags & MS_SYNC) != 0) syncs::note();
  if (slots::is_shared(address)) shared_memory::note_stores(address, bytes);
  return check_mapped(address, bytes);
}

}  // namespace abreast::guest
