// Linux 6.7's PAGEMAP_SCAN, which Debian 12's headers lack, set to protect the written pages.
#pragma once

#include <sys/ioctl.h>

#include <cstdint>

namespace abreast::guest {

struct PagemapScan {
  struct Range {
    uint64_t start;
    uint64_t end;
    uint64_t categories;
  };

  static constexpr uint64_t kProtectMatching = 1;
  static constexpr uint64_t kFailUnlessTracked = 2;
  static constexpr uint64_t kWritten = 1 << 1;
  static constexpr uint64_t kPresent = 1 << 3;

  uint64_t size = sizeof(PagemapScan);
  uint64_t flags = kProtectMatching | kFailUnlessTracked;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t walk_end = 0;
  Range* ranges = nullptr;  // receives the pages that were protected, if they are wanted
  uint64_t range_count = 0;
  uint64_t max_pages = 0;
  uint64_t category_inverted = 0;
  // Asking for this category alone takes the kernel's fast path.
  uint64_t category_mask = kWritten;
  uint64_t category_anyof_mask = 0;
  uint64_t return_mask = kWritten;
};

inline constexpr unsigned long kPagemapScan = _IOWR('f', 16, PagemapScan);

}  // namespace abreast::guest
