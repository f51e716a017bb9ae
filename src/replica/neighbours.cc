#include "replica/neighbours.h"

#include <algorithm>
#include <utility>

namespace abreast::replica {
namespace {

constexpr Duration kAnswerLasts = 1s;
constexpr Duration kAskEvery = 150ms;  // less than TCP takes to send a SYN again

}  // namespace

Neighbours::Lookup Neighbours::look_up(wire::Ipv4Address address, Time now) {
  if (neighbours_.size() >= kMaxNeighbours && !neighbours_.contains(address)) {
    auto stalest = std::ranges::min_element(neighbours_, {}, [](const auto& entry) {
      return std::max(entry.second.heard_at, entry.second.asked_at);
    });
    take_waiting(stalest->second);
    neighbours_.erase(stalest);
  }
  Neighbour& neighbour = neighbours_[address];
  bool ask = now >= neighbour.heard_at + kAnswerLasts && now >= neighbour.asked_at + kAskEvery;
  if (ask) {
    neighbour.asked_at = now;
    take_waiting(neighbour);  // TCP is sending those again by now, if it still wants to
  }
  return {neighbour.mac, ask};
}

void Neighbours::keep(wire::Ipv4Address address, Bytes frame) {
  if (waiting_frames_ >= kMaxWaitingFrames) return;
  neighbours_.at(address).waiting.emplace_back(frame.begin(), frame.end());
  ++waiting_frames_;
}

std::vector<Buffer> Neighbours::learn(wire::Ipv4Address address, const wire::MacAddress& mac,
                                      Time now) {
  auto found = neighbours_.find(address);
  if (found == neighbours_.end()) return {};
  Neighbour& neighbour = found->second;
  neighbour.mac = mac;
  neighbour.heard_at = now;
  std::vector<Buffer> waiting = take_waiting(neighbour);
  if (now >= neighbour.asked_at + kAskEvery) waiting.clear();
  return waiting;
}

std::vector<Buffer> Neighbours::take_waiting(Neighbour& neighbour) {
  waiting_frames_ -= neighbour.waiting.size();
  return std::exchange(neighbour.waiting, {});
}

}  // namespace abreast::replica
