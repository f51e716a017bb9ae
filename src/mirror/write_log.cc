#include "mirror/write_log.h"

#include <ranges>

namespace abreast::mirror {

using memory::kPageBytes;

// A few can wait until the guest has input. Many would hold up a cut.
constexpr size_t kPagesWorthWaking = 1024;

WriteLog::WriteLog(const launch::GuestProcess& guest, WriteProtection& protection)
    : guest_(guest),
      protection_(protection),
      queue_(guest.protection_queue()),
      noted_(guest.noted_pages()),
      regions_(guest.layout()),
      faults_(guest.pid()),
      open_(guest.image_bytes() / kPageBytes),
      page_count_(guest.image_bytes() / kPageBytes) {
  std::ranges::reverse(regions_);  // nearly everything is in the last
}

void WriteLog::restart() {
  std::ignore = faults_.take(addresses_);
  addresses_ = {};
}

void WriteLog::take_closed(memory::PageList& pages) {
  // A guest that lies about this spoils only its own checkpoints.
  uint64_t waiting = std::min<uint64_t>(asked_ - queue_.done.load(), open_.closing());
  open_.closed(open_.closing() - waiting, pages);
  read_faults(pages);
  ask_for_protection();
  read_notes(pages);
}

void WriteLog::take_all(memory::PageList& pages) {
  take_closed(pages);
  open_.append_open(pages);
}

void WriteLog::read_faults(memory::PageList& pages) {
  addresses_.clear();
  if (!faults_.take(addresses_)) return protection_.take_written(pages);
  fault_count_.fetch_add(addresses_.size(), std::memory_order_relaxed);
  Time now = Clock::now();
  for (uint64_t address : addresses_) {
    auto region = std::ranges::find_if(
        regions_, [&](const auto& each) { return address - each.guest_address < each.bytes; });
    if (region == regions_.end()) continue;
    open_.opened((address - region->guest_address + region->image_offset) / kPageBytes, now);
  }
  // A page takes at most two faults to open, unless the guest is meddling with its own mappings.
  if (open_.size() > 4 * page_count_) throw GuestGone{};
}

void WriteLog::read_notes(memory::PageList& pages) {
  const size_t first_page = regions_.front().image_offset / kPageBytes;
  // Most entries are clear, so they are looked at and taken eight at a time.
  auto* words = reinterpret_cast<std::atomic<uint64_t>*>(noted_.data());
  for (size_t word = 0; word < noted_.size() / sizeof(uint64_t); ++word) {
    if (words[word].load(std::memory_order_relaxed) == 0) continue;
    uint64_t entries = words[word].exchange(0);
    for (size_t page = word * sizeof(uint64_t); entries != 0; ++page, entries >>= 8) {
      if ((entries & 0xff) != 0) pages.push_back(first_page + page);
    }
  }
}

void WriteLog::ask_for_protection() {
  to_close_.clear();
  open_.start_closing(Clock::now(), queue_.addresses.size() - open_.closing(), to_close_);
  for (memory::PageNumber page : to_close_) {
    uint64_t offset = page * kPageBytes;
    auto region = std::ranges::find_if(
        regions_, [&](const auto& each) { return offset >= each.image_offset; });
    queue_.addresses[asked_++ % queue_.addresses.size()] =
        offset - region->image_offset + region->guest_address;
  }
  if (!to_close_.empty()) queue_.asked.store(asked_);
  if (open_.closing() > kPagesWorthWaking) guest_.wake_guest();
}

}  // namespace abreast::mirror
