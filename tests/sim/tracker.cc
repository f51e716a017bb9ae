#include "sim/tracker.h"

namespace abreast::sim {
namespace {

using checkpoint::Extent;
using checkpoint::Extents;
using checkpoint::PageList;
using checkpoint::PageNumber;

// A cut that waited for longer periods than this would just be too slow.
constexpr Duration kLongestPeriodForACut = 3ms;

MutableBytes bytes_in(GuestMemory& memory) {
  return {reinterpret_cast<uint8_t*>(&memory), sizeof memory};
}

}  // namespace

Tracker::Tracker(World& world, Guest& guest, std::unique_ptr<GuestMemory> shadow)
    : world_(world),
      guest_(guest),
      shadow_(std::move(shadow)),
      follows_writes_(world.random.percent(40)),
      period_(world.random.one_of<Duration>({3ms, 15ms, 15ms, 150ms, 150ms, 150ms})),
      backlog_magnified_(world.random.one_of({1, 20, 2000})) {
  if (shadow_) return;
  shadow_ = std::make_unique<GuestMemory>();
  // A shadow is left over from an earlier guest, and may hold anything.
  const checkpoint::Image both = image();
  for (PageNumber page = 0; page < kImagePages; ++page) {
    if (world.random.percent(30)) {
      std::memcpy(both.shadow_page(page), both.live_page(page), checkpoint::kPageBytes);
    }
    if (world.random.percent(20))
      ++both.shadow_page(page)[world.random.below(checkpoint::kPageBytes)];
  }
}

checkpoint::Image Tracker::image() const { return {bytes_in(guest_.memory()), bytes_in(*shadow_)}; }

Extents Tracker::existing() const {
  static constexpr std::array<uint8_t, checkpoint::kPageBytes> kZeros{};
  Extents extents;
  for (PageNumber page = 0; page < kImagePages; ++page) {
    if (checkpoint::differing_lines(image().live_page(page), kZeros.data()) == 0) continue;
    if (extents.empty() || extents.back().end != page) extents.push_back({page, page});
    ++extents.back().end;
  }
  return extents;
}

Extents Tracker::restart(const std::function<void()>& /*between_steps*/) {
  guest_.take_dirty();
  left_out_.clear();
  return existing();
}

// What was written is forgotten, so that to rely on it would show.
void Tracker::stop_tracking() {
  guest_.take_dirty();
  left_out_.clear();
  leftovers().reset();
}

void Tracker::prepare_for_resync(const Extents& extents, bool /*joining*/) {
  auto clear = [&](Extent gap) { std::ranges::fill(gap.in(image().shadow), 0); };
  PageNumber kept_to = 0;
  for (const Extent& extent : extents) clear({std::exchange(kept_to, extent.end), extent.first});
  clear({kept_to, kImagePages});
}

// A page may be given twice.
void Tracker::take_all(PageList& pages) {
  world_.require(!is_frozen || !guest_.is_on_trial(), "deploy: a trial was captured");
  pages = guest_.take_dirty();
  pages.insert(pages.end(), left_out_.begin(), left_out_.end());
  left_out_.clear();
}

void Tracker::take_some(PageList& pages) {
  if (is_frozen) return pages.clear();
  // A guest that is parked protects no page unless it is told to.
  const PageList unprotected = guest_.parked() ? left_out_ : PageList{};
  take_all(pages);
  cut_awaits_round_ = false;
  if (std::exchange(protects_all_next_, false)) return;
  std::erase_if(pages, [&](PageNumber page) {
    bool leaves_out = world_.random.percent(20) || std::ranges::count(unprotected, page) > 0;
    if (leaves_out) left_out_.push_back(page);
    return leaves_out;
  });
}

size_t Tracker::backlog() const { return left_out_.size() * backlog_magnified_; }

void Tracker::expect_cut() {
  cut_awaits_round_ = period_ <= kLongestPeriodForACut && world_.random.percent(20);
}

}  // namespace abreast::sim
