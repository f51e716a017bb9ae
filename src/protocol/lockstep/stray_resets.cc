#include "protocol/lockstep/stray_resets.h"

namespace abreast::lockstep {
namespace {

void send(const Report& report, Outlet& outlet) {
  wire::Segment segment = segment_to(report.tuple);
  segment.sequence = report.sequence;
  segment.ack = report.ack;
  segment.flags = report.flags & (wire::kRst | wire::kAck);
  outlet.repeat(report.next_hop, segment);  // its client may have missed the first
}

}  // namespace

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
  agreed_.add_if_room(report.tuple.client, report, kMostWaiting);
}

void StrayResets::repeat(const Report& report) {
  if (repeats_.size() < kMostWaiting) repeats_.push_back(report);
}

void StrayResets::release_repeats(Outlet& outlet) {
  for (const Report& report : repeats_) send(report, outlet);
  repeats_.clear();
}

void StrayResets::release_one(Outlet& outlet) { send(agreed_.take(), outlet); }

}  // namespace abreast::lockstep
