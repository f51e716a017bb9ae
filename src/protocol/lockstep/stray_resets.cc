#include "protocol/lockstep/stray_resets.h"

namespace abreast::lockstep {

void StrayResets::take(Side side, uint64_t batch, const Report& report) {
  std::deque<Waiting>& theirs = waiting_[other(side)];
  for (auto twin = theirs.begin(); twin != theirs.end() && twin->batch <= batch; ++twin) {
    if (twin->report.tuple == report.tuple && twin->report.sequence == report.sequence &&
        twin->report.ack == report.ack) {
      agree(report);
      theirs.erase(twin);
      return;
    }
  }
  if (waiting_[side].size() < kMostWaiting) waiting_[side].push_back({batch, report});
}

void StrayResets::expire(Side side, uint64_t batch) {
  std::deque<Waiting>& theirs = waiting_[other(side)];
  while (!theirs.empty() && theirs.front().batch <= batch) theirs.pop_front();
}

void StrayResets::follow_primary() {
  for (const Waiting& waiting : waiting_[kPrimary]) agree(waiting.report);
  for (auto& queue : waiting_) queue.clear();
}

void StrayResets::agree(const Report& report) {
  if (agreed_.size() < kMostWaiting) agreed_.push_back(report);
}

void StrayResets::repeat(const Report& report) {
  if (repeats_.size() < kMostWaiting) repeats_.push_back(report);
}

void StrayResets::release(Outlet& outlet, size_t count) {
  auto send = [&](const Report& report) {
    wire::Segment segment = segment_to(report.tuple);
    segment.sequence = report.sequence;
    segment.ack = report.ack;
    segment.flags = report.flags & (wire::kRst | wire::kAck);
    outlet.repeat(report.next_hop, segment);  // its client may have missed the first
  };
  std::ranges::for_each(repeats_, send);
  repeats_.clear();
  for (; count > 0 && !agreed_.empty() && outlet.has_room(); --count, agreed_.pop_front())
    send(agreed_.front());
}

}  // namespace abreast::lockstep
