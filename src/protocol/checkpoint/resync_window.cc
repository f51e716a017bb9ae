#include "protocol/checkpoint/resync_window.h"

#include <algorithm>
#include <utility>

namespace abreast::checkpoint {
namespace {

constexpr Duration kFirstRest = 16ms;
constexpr size_t kMostInsistedBytes = 1 << 30;
constexpr Duration kShortestMeasure = 12ms;
// A queue that the copy itself has made is gone much sooner, once it is throttled.
constexpr Duration kQueueStandsAfter = 500ms;
constexpr int kGreatestShare = 8;

}  // namespace

// The extra half lets the window grow quickly on a long link too.
ResyncWindow::ResyncWindow(Duration least_round_trip, Time now, uint64_t sent_bytes,
                           Allowance allowance)
    : span_(least_round_trip + std::max(allowance.queueing, least_round_trip / 2)),
      rest_(kFirstRest),
      least_bytes_(allowance.least_bytes),
      size_bytes_(allowance.least_bytes),
      measured_at_(now),
      sent_then_bytes_(sent_bytes) {}

size_t ResyncWindow::size_bytes(Time now, uint64_t sent_bytes) {
  Duration elapsed = now - measured_at_;
  if (elapsed >= std::max(kShortestMeasure, 2 * span_)) {
    const Duration absence = std::exchange(longest_absence_, {});
    const Duration span = throttle_ == Throttle::kNone ? span_ + absence : span_;
    double spans = std::chrono::duration<double>(elapsed) / span;
    auto carried = static_cast<size_t>(static_cast<double>(sent_bytes - sent_then_bytes_) / spans);
    // A lull may be the sender's own, so it is not believed all at once.
    size_bytes_ = std::max(carried, size_bytes_ / 2);
    measured_at_ = now;
    sent_then_bytes_ = sent_bytes;
  }
  return std::max(size_bytes_, least_bytes_ * share_);
}

void ResyncWindow::follow(Time now, Throttle throttle) {
  if (std::exchange(throttle_, throttle) != throttle) steady_since_ = now;
  if (throttle == Throttle::kFully) {
    share_ = 1;
  } else if (now >= steady_since_ + kQueueStandsAfter) {
    share_ = std::clamp(throttle == Throttle::kNone ? share_ / 2 : share_ * 2, 1, kGreatestShare);
    steady_since_ = now;
  }
}

void ResyncWindow::insist() {
  if (least_bytes_ >= kMostInsistedBytes) return;
  least_bytes_ *= 2;
  span_ *= 2;
  rest_ /= 2;
}

}  // namespace abreast::checkpoint
