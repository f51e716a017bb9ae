#include "io/dirty/write_protection.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include "base/check.h"
#include "base/shortage.h"
#include "io/dirty/existing_extents.h"

namespace abreast::dirty {
namespace {

using checkpoint::kPageBytes;
using checkpoint::PageNumber;
using guest::PagemapScan;

// Debian 12's headers are older than all of these.
constexpr uint64_t kProtectSharedMemory = 1 << 12;
constexpr uint64_t kProtectUnpopulated = 1 << 13;
constexpr uint64_t kProtectAsynchronously = 1 << 15;

// The kernel gathers this many at a time.
constexpr size_t kRangesInScan = 512;
constexpr PageNumber kPagesInTable = 512;
constexpr PageNumber kPagesWorthACall = 128;
constexpr PageNumber kPagesOfAHole = 4 * kPagesInTable;
constexpr uint64_t kStepBytes = 64 << 20;
constexpr PagemapScan kMapped{.flags = 0,
                              .category_mask = PagemapScan::kWritten | PagemapScan::kPresent};

}  // namespace

WriteProtection::WriteProtection(const launch::GuestProcess& guest, size_t core, bool unmaps)
    : guest_(guest),
      pid_(guest.pid_of(core)),
      unmaps_(unmaps),
      regions_(guest.layout()),
      userfault_(guest.userfault_fd(core)) {
  const std::string action = "track the guest's writes, which needs Linux 5.19 with userfaultfd";
  if (unmaps && !guest.protect_by_unmapping())
    throw Error("The guest's runtime is too old to track its writes as Linux before 6.7 must.");
  uffdio_api api{.api = UFFD_API,
                 .features = kProtectSharedMemory |
                             (unmaps ? 0 : kProtectUnpopulated | kProtectAsynchronously)};
  // This fails too if an earlier try had come so far. The next call tells the two apart.
  ioctl(userfault_.get(), UFFDIO_API, &api);
  for (const launch::Region& region : regions_) {
    uffdio_register request{.range = {region.guest_address, region.bytes},
                            .mode = UFFDIO_REGISTER_MODE_WP};
    acquire(ioctl(userfault_.get(), UFFDIO_REGISTER, &request), action);
  }
  std::string path = "/proc/" + std::to_string(pid_) + "/pagemap";
  pagemap_ = Descriptor(acquire(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path));
}

Space WriteProtection::space() const {
  return {pid_, Descriptor(fcntl(userfault_.get(), F_DUPFD_CLOEXEC, 0))};
}

void WriteProtection::leave_out_noted_pages() {
  launch::Region& window = regions_.back();
  uffdio_range noted{window.guest_address, guest::kNotedBytes};
  acquire(ioctl(userfault_.get(), UFFDIO_UNREGISTER, &noted), "stop tracking the guest's writes");
  window = {noted.start + noted.len, window.image_offset + noted.len, window.bytes - noted.len};
}

void WriteProtection::cover_new_pages() {
  for (PageNumber from = 0; auto page = next_existing_page(guest_.image_fd(), from);) {
    PageNumber first = *page / kPagesInTable * kPagesInTable;
    covered_ += Stretch(first, first + kPagesInTable);
    from = covered_.find(first)->upper();
  }
}

std::vector<launch::Region> WriteProtection::pieces_of(const Stretches& stretches,
                                                       uint64_t most_bytes) const {
  std::vector<launch::Region> pieces;
  for (const auto& [address, offset, bytes] : regions_) {
    for (const Stretch& part :
         stretches& Stretch(offset / kPageBytes, (offset + bytes) / kPageBytes)) {
      const uint64_t end = part.upper() * kPageBytes;
      for (uint64_t at = part.lower() * kPageBytes; at < end; at += most_bytes) {
        pieces.push_back({address + at - offset, at, std::min(most_bytes, end - at)});
      }
    }
  }
  return pieces;
}

// The guest takes a stretch out of userfaultfd's watch for a moment, to free its page table.
int WriteProtection::set_protection(const launch::Region& piece, uint64_t mode) const {
  uffdio_writeprotect request{.range = {piece.guest_address, piece.bytes}, .mode = mode};
  uffdio_register track{.range = request.range, .mode = UFFDIO_REGISTER_MODE_WP};
  while (ioctl(userfault_.get(), UFFDIO_WRITEPROTECT, &request) < 0) {
    if (errno != ENOENT || !launch::linux_keeps_page_tables() ||
        ioctl(userfault_.get(), UFFDIO_REGISTER, &track) < 0)
      return -1;
  }
  return 0;
}

void WriteProtection::protect(const Stretches& stretches,
                              const std::function<void()>& between_steps) {
  if (unmaps_) return;
  for (const launch::Region& piece : pieces_of(stretches, kStepBytes)) {
    or_throw(set_protection(piece, UFFDIO_WRITEPROTECT_MODE_WP), "protect the guest's memory");
    between_steps();
  }
}

void WriteProtection::protect_all(const std::function<void()>& between_steps) {
  covered_.clear();
  cover_new_pages();
  protect(covered_, between_steps);
}

void WriteProtection::protect_ahead(const Extents& extents) {
  Stretches stretches;
  for (auto [first, end] : extents) {
    stretches += Stretch(first / kPagesInTable * kPagesInTable,
                         (end + kPagesInTable - 1) / kPagesInTable * kPagesInTable);
  }
  protect(stretches, [] {});
  covered_ += stretches;
}

void WriteProtection::unprotect_all(const std::stop_token& stop) {
  if (unmaps_) return;
  cover_new_pages();
  for (const launch::Region& piece : pieces_of(covered_, kStepBytes)) {
    if (stop.stop_requested() || set_protection(piece, 0) < 0) return;
  }
}

PageNumber WriteProtection::run_scan(const launch::Region& piece, PagemapScan scan,
                                     const std::function<void(Extent)>& visit) const {
  std::array<PagemapScan::Range, kRangesInScan> ranges;
  scan.ranges = ranges.data();
  scan.range_count = ranges.size();
  scan.end = piece.guest_address + piece.bytes;
  auto page_at = [&](uint64_t address) {
    return static_cast<PageNumber>((address - piece.guest_address + piece.image_offset) /
                                   kPageBytes);
  };
  for (scan.start = piece.guest_address; scan.start < scan.end; scan.start = scan.walk_end) {
    int count = ioctl(pagemap_.get(), guest::kPagemapScan, &scan);
    if (count < 0 && errno == ESRCH) throw GuestGone{};
    or_throw(count, "scan the guest's memory");
    for (const PagemapScan::Range& range : std::span(ranges).first(count))
      visit({page_at(range.start), page_at(range.end)});
    // A scan of a process that has gone succeeds, having looked at nothing.
    if (scan.walk_end <= scan.start) throw GuestGone{};
    if (scan.max_pages != 0) break;
  }
  return page_at(scan.walk_end);
}

// A long stretch begins a slice, so that no hole before it has it read the slow way.
WriteProtection::Slices WriteProtection::slices() {
  constexpr auto kEnd = static_cast<PageNumber>(guest::kImageBytes / kPageBytes);
  cover_new_pages();
  Slices slices{.extents = {{0, kEnd}}};
  size_t in_last = 0;
  for (const Stretch& stretch : covered_) {
    if (in_last > 0 && length(stretch) > kPagesOfAHole) in_last = kTablesInSlice;
    for (PageNumber first = stretch.lower(); first < stretch.upper(); first += kPagesInTable) {
      ++slices.page_tables;
      if (in_last++ < kTablesInSlice) continue;
      in_last = 1;
      slices.extents.back().end = first;
      slices.extents.push_back({first, kEnd});
    }
  }
  return slices;
}

// Linux reads a full table several times faster if it is asked only what is unprotected. But that
// includes pages which were never touched, so those parts are looked at again. Once there have been
// many, the rest of the slice is taken to be sparse, and is read only the second way.
void WriteProtection::find_unprotected(Extent slice, checkpoint::PageList& pages) const {
  for (const launch::Region& region : regions_) {
    auto piece_for = [&](Extent extent) -> launch::Region {
      const uint64_t offset = extent.first * kPageBytes;
      return {region.guest_address + offset - region.image_offset, offset,
              (extent.end - extent.first) * kPageBytes};
    };
    const Extent part{
        std::max<PageNumber>(slice.first, region.image_offset / kPageBytes),
        std::min<PageNumber>(slice.end, (region.image_offset + region.bytes) / kPageBytes)};
    if (part.first >= part.end) continue;
    if (unmaps_) {
      find_mapped(piece_for(part), pages);
      continue;
    }
    Extents open;
    auto note_open = [&](Extent found) {
      if (open.empty() || found.first > open.back().end + kPagesWorthACall) open.push_back(found);
      open.back().end = std::max(open.back().end, found.end);
    };
    const PageNumber reached =
        run_scan(piece_for(part), {.flags = 0, .max_pages = kPagesOfAHole}, note_open);
    if (reached < part.end) note_open({reached, part.end});
    for (const Extent extent : open) {
      run_scan(piece_for(extent), kMapped,
               [&](Extent found) { checkpoint::append_pages({found}, pages); });
    }
  }
}

void WriteProtection::find_mapped(const launch::Region& piece, checkpoint::PageList& pages) const {
  constexpr uint64_t kPresentOrMigrating = uint64_t{3} << 62;
  const auto end = static_cast<PageNumber>((piece.image_offset + piece.bytes) / kPageBytes);
  std::array<uint64_t, kPagesInTable> room;
  for (auto page = static_cast<PageNumber>(piece.image_offset / kPageBytes);
       (page = next_existing_page(guest_.image_fd(), page).value_or(end)) < end;) {
    const std::span entries = std::span(room).first(std::min(end - page, kPagesInTable));
    read_pagemap(piece.guest_address + page * kPageBytes - piece.image_offset, entries);
    for (const uint64_t entry : entries) {
      if ((entry & kPresentOrMigrating) != 0) pages.push_back(page);
      ++page;
    }
  }
}

void WriteProtection::take_written(checkpoint::PageList& pages) {
  ABREAST_CHECK(!unmaps_);
  cover_new_pages();
  PagemapScan scan;
  // What is not watched for that moment has no pages, and is passed over.
  if (launch::linux_keeps_page_tables()) scan.flags = PagemapScan::kProtectMatching;
  for (const launch::Region& piece : pieces_of(covered_, guest::kImageBytes)) {
    run_scan(piece, scan, [&](Extent written) {
      // A hole that was never protected counts as written, and to read it would fill it.
      for (PageNumber page = written.first; page < written.end; ++page) {
        page = next_existing_page(guest_.image_fd(), page).value_or(written.end);
        if (page < written.end) pages.push_back(page);
      }
    });
  }
  check_guest_outlasted_scan();
}

// Some kernels even say that they have looked at everything. But memory that has gone never comes
// back, so if there is still some to read of, it was there for the whole scan.
void WriteProtection::check_guest_outlasted_scan() const {
  uint64_t entry = 0;
  read_pagemap(0, {&entry, 1});
}

void WriteProtection::read_pagemap(uint64_t address, std::span<uint64_t> entries) const {
  const ssize_t count = pread(pagemap_.get(), entries.data(), entries.size_bytes(),
                              static_cast<off_t>(address / kPageBytes * sizeof(uint64_t)));
  if (count < 0 ? errno == ESRCH : std::cmp_less(count, entries.size_bytes())) throw GuestGone{};
  or_throw(count, "scan the guest's memory");
}

}  // namespace abreast::dirty
