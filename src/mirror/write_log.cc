#include "mirror/write_log.h"

#include <ranges>

namespace abreast::mirror {

using memory::kPageBytes;

namespace {

// The guest is given only a few single pages at a time, so that the rest are left for a sweep.
constexpr size_t kMaxSinglePagesAsked = 128;
constexpr size_t kBacklogWorthSweeping = 320;
constexpr Duration kSweepAfter = 25ms;

// Only the last region is all in one piece, and its noted pages must stay unprotected.
memory::PageNumber first_swept_page(const launch::GuestProcess& guest) {
  uint64_t offset = guest.layout().back().image_offset + guest::kNotedBytes;
  return (guest.can_sweep() ? offset : guest.image_bytes()) / kPageBytes;
}

}  // namespace

WriteLog::WriteLog(const launch::GuestProcess& guest, WriteProtection& protection)
    : guest_(guest),
      protection_(protection),
      queue_(guest.protection_queue()),
      noted_(guest.noted_pages()),
      regions_(guest.layout()),
      faults_(guest.pid()),
      open_(guest.image_bytes() / kPageBytes, first_swept_page(guest)),
      page_count_(guest.image_bytes() / kPageBytes) {
  std::ranges::reverse(regions_);  // nearly everything is in the last
  protection_.leave_out_noted_pages();
}

void WriteLog::restart() {
  std::ignore = faults_.take(addresses_);
  addresses_ = {};
}

void WriteLog::take_closed(memory::PageList& pages) {
  // A guest that lies about this spoils only its own checkpoints.
  uint64_t waiting = std::min<uint64_t>(asked_ - queue_.done.load(), open_.stretches_closing());
  open_.closed(open_.stretches_closing() - waiting, pages);
  read_faults(pages);
  if (!is_sweeping()) swept_.clear();
  ask_for_protection();
  read_notes(pages);
}

void WriteLog::take_all(memory::PageList& pages) {
  take_closed(pages);
  open_.append_open(pages);
}

void WriteLog::read_faults(memory::PageList& pages) {
  addresses_.clear();
  if (!faults_.take(addresses_)) return make_up_for_lost_faults(pages);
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

// A scan finds the pages that are open. It can't find one that was written and then taken in by a
// sweep, whose fault was the only sign of it.
void WriteLog::make_up_for_lost_faults(memory::PageList& pages) {
  protection_.take_written(pages);
  if (swept_.empty()) return;
  const Extents existing = existing_extents(guest_.image_fd());
  for (auto [first, end] : swept_) {
    auto extent = std::ranges::upper_bound(existing, first, {}, &Extent::end);
    for (; extent != existing.end() && extent->first < end; ++extent) {
      memory::append_pages({{std::max(first, extent->first), std::min(end, extent->end)}}, pages);
    }
  }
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

bool WriteLog::is_behind() const { return open_.backlog() > kBacklogWorthSweeping; }

void WriteLog::ask_for_protection() {
  Time now = Clock::now();
  if (!is_behind()) kept_up_at_ = now;
  if (now > kept_up_at_ + kSweepAfter) sweep();
  size_t asked = std::min(open_.stretches_closing(), kMaxSinglePagesAsked);
  open_.start_closing(now, kMaxSinglePagesAsked - asked, to_close_);
  post_stretches();
  // A few pages can wait until the guest has input. More would hold up a cut.
  if (is_behind()) guest_.wake_guest();
}

void WriteLog::sweep() {
  if (!is_behind() || is_sweeping()) return;
  kept_up_at_ = Clock::now();
  ++sweeps_;
  swept_for_cut_ = true;
  open_.start_sweep(kept_up_at_, queue_.entries.size() - open_.stretches_closing(), to_close_);
  swept_ = to_close_;
  post_stretches();
  queue_.urgent.store(urgent_ = asked_);
  guest_.wake_guest();
}

void WriteLog::post_stretches() {
  if (to_close_.empty()) return;
  for (auto [first, end] : to_close_) {
    uint64_t offset = first * kPageBytes;
    auto region = std::ranges::find_if(
        regions_, [&](const auto& each) { return offset >= each.image_offset; });
    queue_.entries[asked_++ % queue_.entries.size()] = {
        offset - region->image_offset + region->guest_address, (end - first) * kPageBytes};
  }
  to_close_.clear();
  queue_.asked.store(asked_);
}

}  // namespace abreast::mirror
