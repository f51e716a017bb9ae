#include "replica/briefing.h"

namespace abreast::replica {

// Input shares the link and both main loops with these, so they are small and spread out. But
// however large the table is, the switchover must begin in time.
constexpr Duration kPartEvery = 500us;
constexpr size_t kLeastPartSize = 256;
constexpr size_t kMostPartsInRound = 512;

Briefing::Briefing(lockstep::Comparator& comparator, const Peer& peer)
    : comparator_(comparator),
      peer_(peer),
      round_(comparator.take_changed()),
      part_size_(std::max(kLeastPartSize, round_.size() / kMostPartsInRound)) {}

Time Briefing::advance(Time now) {
  if (now < next_part_at_) return next_part_at_;
  if (round_.empty()) round_ = comparator_.take_changed();
  send(part_size_);
  if (round_.empty()) ++rounds_done_;
  return next_part_at_ = now + kPartEvery;
}

void Briefing::finish() {
  send(round_.size());
  round_ = comparator_.take_changed();
  send(round_.size());
}

void Briefing::send(size_t count) {
  Summaries part;
  for (count = std::min(count, round_.size()); count > 0; --count) {
    // One that is busy will change again, and so be in a later round.
    if (auto summary = comparator_.summary(round_.back())) part.summaries.push_back(*summary);
    round_.pop_back();
    if (part.summaries.size() == kMaxSummariesInMessage) peer_.send(0, std::exchange(part, {}));
  }
  if (!part.summaries.empty()) peer_.send(0, std::move(part));
}

}  // namespace abreast::replica
