// Frees a page table where Linux doesn't. From 6.14 it frees one that MADV_DONTNEED has emptied.
#pragma once

#include <sys/mman.h>
#include <sys/syscall.h>

#include "guest/control.h"

namespace abreast::guest {

// Linux moves the table for the 2 MiB from `address` as a whole, and frees it when the new place is
// unmapped. The old mapping stays as it was, but for its private pages, which are lost. Nothing is
// gained unless the stretch is all in one mapping, which userfaultfd doesn't watch.
//
// `call(number, arguments...)` makes a system call, and gives less than 0 if that fails.
template <typename Call>
void move_page_table_away(uintptr_t address, Call call) {
  constexpr size_t kBytes = kHugePageBytes;
  const long room =
      call(SYS_mmap, 0L, 2 * kBytes, long{PROT_NONE}, long{MAP_PRIVATE | MAP_ANONYMOUS}, -1L, 0L);
  if (room < 0) return;
  call(SYS_munmap, room, 2 * kBytes);
  const uintptr_t hint = (room + kBytes - 1) & -kBytes;
  const long moved =
      call(SYS_mremap, address, kBytes, kBytes, long{MREMAP_MAYMOVE | MREMAP_DONTUNMAP}, hint);
  if (moved >= 0) call(SYS_munmap, moved, kBytes);
}

}  // namespace abreast::guest
