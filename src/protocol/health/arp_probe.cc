#include "protocol/health/arp_probe.h"

#include <algorithm>
#include <utility>

namespace abreast::replica {
namespace {

constexpr Duration kProbeEvery = 15ms;
constexpr Duration kBroadcastAfter = 50ms;
constexpr Duration kAnswerCountsFor = 100ms;
constexpr Duration kLostAfter = 250ms;
constexpr Duration kSteadyAfter = 150ms;
constexpr size_t kMostMissedInOneGap = 3;
constexpr Duration kRememberedFor = 1s;
constexpr size_t kMostRemembered = 1024;

void remember(std::deque<Time>& times, Time time) {
  if (times.size() == kMostRemembered) times.pop_front();
  times.push_back(time);
}

}  // namespace

std::optional<wire::MacAddress> ArpProbe::advance(Time now, Duration longest_interval) {
  if (now < next_due(longest_interval)) return std::nullopt;
  if (now > probed_at_ + kAnswerCountsFor) excuse(now);  // we weren't asking
  probed_at_ = now;
  ++probes_since_answer_;
  remember(recent_probes_, now);
  // To all only if it may have moved, since broadcasts cost a fleet the square of its size.
  return now < answered_at_ + kBroadcastAfter ? mac_ : wire::kBroadcastMac;
}

Time ArpProbe::next_due(Duration longest_interval) const {
  return probed_at_ + std::min(kProbeEvery, longest_interval);
}

void ArpProbe::on_arp(const wire::Arp& arp, Time now, Duration waited) {
  if (!arp.is_reply || arp.sender != target_) return;
  if (arp.target == wire::Ipv4Address{}) count_answer(now, waited);
  answer_arrived_at_ = std::max(answer_arrived_at_, now - waited);
  if (!answers(now) && probed_at_ > doubted_since_ + kAnswerCountsFor) came_back_at_ = now;
  answered_at_ = doubted_since_ = now;
  mac_ = arp.sender_mac;
}

// An answer doesn't say which probe it is for. But however far away the neighbour is, one comes for
// each that leaves, and those that are only late come in a bunch.
void ArpProbe::count_answer(Time now, Duration waited) {
  remember(recent_answers_, now - waited);
  const size_t probes = std::exchange(probes_since_answer_, 0);
  if (probes == 0) {
    has_spare_answer_ |= gaps_.empty();
    if (!gaps_.empty()) gaps_.pop_back();
  } else if (probes > 1) {
    const size_t missed = probes - (std::exchange(has_spare_answer_, false) ? 2 : 1);
    if (has_ever_answered() && waited < kProbeEvery / 2)
      gaps_.insert(gaps_.end(), std::min(missed, kMostMissedInOneGap), now);
  }
}

int ArpProbe::shortfall_since(Time since) const {
  if (recent_probes_.empty()) return 0;
  const auto is_recent = [from = std::max(since, probed_at_ - kRememberedFor)](Time time) {
    return time >= from;
  };
  return static_cast<int>(std::ranges::count_if(recent_probes_, is_recent) -
                          std::ranges::count_if(recent_answers_, is_recent));
}

Duration ArpProbe::since_probe(Time arrived_at) const {
  const auto next = std::ranges::upper_bound(recent_probes_, arrived_at);
  return next == recent_probes_.begin() ? Duration{} : arrived_at - *std::prev(next);
}

uint32_t ArpProbe::take_missed(Time now) {
  return std::erase_if(gaps_, [&](Time gap) { return now > gap + kAnswerCountsFor; });
}

bool ArpProbe::answers(Time now) const { return now < answered_at_ + kAnswerCountsFor; }

bool ArpProbe::is_lost() const { return probed_at_ > doubted_since_ + kLostAfter; }

bool ArpProbe::answers_steadily(Time now) const {
  return answers(now) && now >= came_back_at_ + kSteadyAfter;
}

}  // namespace abreast::replica
