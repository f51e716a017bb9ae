#include "mirror/write_protection.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "base/error.h"
#include "guest/pagemap_scan.h"

namespace abreast::mirror {
namespace {

using guest::PagemapScan;

// Debian 12's headers are older than all of these.
constexpr uint64_t kProtectSharedMemory = 1 << 12;
constexpr uint64_t kProtectUnpopulated = 1 << 13;
constexpr uint64_t kProtectAsynchronously = 1 << 15;

// The kernel gathers this many at a time.
constexpr size_t kRangesInScan = 512;

}  // namespace

WriteProtection::WriteProtection(const launch::GuestProcess& guest)
    : guest_(guest), regions_(guest.layout()), userfault_(guest.userfault_fd()) {
  const std::string action = "track the guest's writes, which needs Linux 6.7 with userfaultfd";
  uffdio_api api{.api = UFFD_API,
                 .features = kProtectSharedMemory | kProtectUnpopulated | kProtectAsynchronously};
  or_throw(ioctl(userfault_.get(), UFFDIO_API, &api), action);
  for (const launch::Region& region : regions_) {
    uffdio_register request{.range = {region.guest_address, region.bytes},
                            .mode = UFFDIO_REGISTER_MODE_WP};
    or_throw(ioctl(userfault_.get(), UFFDIO_REGISTER, &request), action);
  }
  std::string path = "/proc/" + std::to_string(guest.pid()) + "/pagemap";
  pagemap_ = Descriptor(or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path));
}

void WriteProtection::leave_out_noted_pages() {
  launch::Region& window = regions_.back();
  uffdio_range noted{window.guest_address, guest::kNotedBytes};
  or_throw(ioctl(userfault_.get(), UFFDIO_UNREGISTER, &noted), "stop tracking the guest's writes");
  window = {noted.start + noted.len, window.image_offset + noted.len, window.bytes - noted.len};
}

std::vector<uffdio_range> WriteProtection::steps() const {
  constexpr uint64_t kStepBytes = 64 << 20;
  std::vector<uffdio_range> ranges;
  for (const launch::Region& region : regions_) {
    for (uint64_t done = 0; done < region.bytes; done += kStepBytes) {
      ranges.push_back({region.guest_address + done, std::min(kStepBytes, region.bytes - done)});
    }
  }
  return ranges;
}

void WriteProtection::protect_all(const std::function<void()>& between_steps) {
  for (uffdio_range range : steps()) {
    uffdio_writeprotect request{.range = range, .mode = UFFDIO_WRITEPROTECT_MODE_WP};
    or_throw(ioctl(userfault_.get(), UFFDIO_WRITEPROTECT, &request), "protect the guest's memory");
    between_steps();
  }
}

void WriteProtection::unprotect_all(const std::stop_token& stop) {
  for (uffdio_range range : steps()) {
    uffdio_writeprotect request{.range = range};
    if (stop.stop_requested() || ioctl(userfault_.get(), UFFDIO_WRITEPROTECT, &request) < 0) return;
  }
}

void WriteProtection::take_written(memory::PageList& pages) {
  std::array<PagemapScan::Range, kRangesInScan> ranges;
  uint64_t used = guest_.used_bytes();
  for (const launch::Region& region : regions_) {
    if (region.image_offset >= used) break;
    PagemapScan scan{
        .start = region.guest_address,
        .end = region.guest_address + std::min(region.bytes, used - region.image_offset),
        .ranges = ranges.data(),
        .range_count = ranges.size()};
    for (; scan.start < scan.end; scan.start = scan.walk_end) {
      int count = ioctl(pagemap_.get(), guest::kPagemapScan, &scan);
      if (count < 0 && errno == ESRCH) throw GuestGone{};
      or_throw(count, "scan the guest's memory");
      for (const PagemapScan::Range& range : std::span(ranges).first(count)) {
        for (uint64_t address = range.start; address < range.end; address += memory::kPageBytes) {
          pages.push_back((address - region.guest_address + region.image_offset) /
                          memory::kPageBytes);
        }
      }
      // A scan of a process that has gone succeeds, having looked at nothing.
      if (scan.walk_end <= scan.start) throw GuestGone{};
    }
  }
}

}  // namespace abreast::mirror
