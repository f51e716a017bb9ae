#include "memory/open_pages.h"

#include <algorithm>

#include "base/check.h"

namespace abreast::memory {
namespace {

constexpr Duration kTick = 100us;
constexpr uint32_t kTickMask = (1 << 30) - 1;
constexpr uint32_t kQuickReturnTicks = 1500us / kTick;
// One quick return is usual: a request, and then the ACK of its answer.
constexpr uint32_t kQuickReturnsOfBusyPage = 2;
constexpr Duration kBusyPageStaysOpen = 25ms;
// Sweeping across this many closed pages takes as long as another call does.
constexpr PageNumber kMaxGapInStretch = 768;
constexpr size_t kMinPagesInStretch = 3;

uint32_t ticks_at(Time time) { return time.time_since_epoch() / kTick & kTickMask; }

}  // namespace

void OpenPages::opened(PageNumber page, Time now) {
  History& history = history_[page];
  if (((ticks_at(now) - history.closed_at) & kTickMask) > kQuickReturnTicks) {
    history.quick_returns = 0;
  } else if (history.quick_returns < kQuickReturnsOfBusyPage) {
    ++history.quick_returns;
  }
  if (history.quick_returns == kQuickReturnsOfBusyPage) {
    busy_.push_back({page, now + kBusyPageStaysOpen});
  } else {
    fresh_.push_back(page);
  }
}

void OpenPages::start_closing(Time now, size_t most, Extents& stretches) {
  end_busy_spells(now);
  for (; most > 0 && !fresh_.empty(); --most) close_first(1, now, stretches);
}

void OpenPages::start_sweep(Time now, size_t most, Extents& stretches) {
  end_busy_spells(now);
  std::ranges::sort(fresh_);
  for (; most > 0 && !fresh_.empty(); --most) {
    size_t near = 1;
    while (fresh_.front() >= first_swept_ && near < fresh_.size() &&
           fresh_[near] - fresh_[near - 1] <= kMaxGapInStretch) {
      ++near;
    }
    close_first(near < kMinPagesInStretch ? 1 : near, now, stretches);
  }
}

void OpenPages::end_busy_spells(Time now) {
  for (; !busy_.empty() && busy_.front().until <= now; busy_.pop_front()) {
    fresh_.push_back(busy_.front().page);
  }
}

void OpenPages::close_first(size_t count, Time now, Extents& stretches) {
  stretches.push_back({fresh_.front(), fresh_[count - 1] + 1});
  pages_in_stretch_.push_back(count);
  for (; count > 0; --count, fresh_.pop_front()) {
    history_[fresh_.front()].closed_at = ticks_at(now);
    closing_.push_back(fresh_.front());
  }
}

void OpenPages::close_busy_pages_too() {
  for (; !busy_.empty(); busy_.pop_front()) fresh_.push_back(busy_.front().page);
}

void OpenPages::closed(size_t count, PageList& pages) {
  ABREAST_CHECK(count <= pages_in_stretch_.size());
  auto end = closing_.begin();
  for (; count > 0; --count, pages_in_stretch_.pop_front()) {
    end += static_cast<ptrdiff_t>(pages_in_stretch_.front());
  }
  pages.insert(pages.end(), closing_.begin(), end);
  closing_.erase(closing_.begin(), end);
}

void OpenPages::append_open(PageList& pages) const {
  pages.insert(pages.end(), closing_.begin(), closing_.end());
  pages.insert(pages.end(), fresh_.begin(), fresh_.end());
  for (const Busy& busy : busy_) pages.push_back(busy.page);
}

}  // namespace abreast::memory
