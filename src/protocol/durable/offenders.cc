#include "protocol/durable/offenders.h"

#include <algorithm>
#include <utility>

namespace abreast::replica {
namespace {

constexpr size_t kConvictionsThatCastDoubt = 3;
constexpr Duration kConvictionIsRecentFor = 5min;
constexpr size_t kCrashesBeforeBar = 3;
constexpr Duration kCrashesCountFor = 1h;  // after the address's last
constexpr Duration kFirstBar = 1min;       // it doubles with each further crash
constexpr size_t kMostDoublings = 5;

}  // namespace

bool Offenders::add(const Conviction& conviction) {
  std::erase_if(by_address_, [&](const auto& each) {
    return clocks_.now > each.second.begin()->first + kCrashesCountFor;
  });
  Crashes& crashes = by_address_[conviction.client.value];
  auto is_same = [&](const auto& each) {
    return each.second.port == conviction.port && each.second.sequence == conviction.sequence;
  };
  if (std::ranges::any_of(crashes, is_same)) return false;
  crashes.emplace(clocks_.now - conviction.age_ms * 1ms, conviction);
  if (crashes.size() > kCrashesBeforeBar + kMostDoublings) crashes.erase(std::prev(crashes.end()));
  ++added_;
  return true;
}

// An address's latest comes first, so that add() doesn't take the older ones to have lapsed.
std::vector<Conviction> Offenders::convictions() const {
  std::vector<Conviction> all;
  for (const auto& [address, crashes] : by_address_) {
    for (const auto& [at, conviction] : crashes) {
      all.emplace_back(conviction).age_ms =
          static_cast<uint32_t>(std::min<int64_t>((clocks_.now - at) / 1ms, UINT32_MAX));
    }
  }
  return all;
}

Duration Offenders::bar_of(wire::Ipv4Address client) const {
  const auto found = by_address_.find(client.value);
  if (found == by_address_.end() || found->second.size() < kCrashesBeforeBar) return {};
  const Duration bar = kFirstBar * (1 << (found->second.size() - kCrashesBeforeBar));
  return std::max(found->second.begin()->first + bar - clocks_.now, Duration{});
}

bool Offenders::keep_coming() const {
  std::vector<Time> times;
  for (const auto& [address, crashes] : by_address_) {
    if (bars({address})) return true;  // so it can't show that the server still crashes
    for (const auto& each : crashes) times.push_back(each.first);
  }
  if (times.size() < kConvictionsThatCastDoubt) return false;
  std::ranges::sort(times, std::greater());
  times.resize(kConvictionsThatCastDoubt);
  Time later = clocks_.now;
  return std::ranges::all_of(
      times, [&](Time at) { return std::exchange(later, at) < at + kConvictionIsRecentFor; });
}

}  // namespace abreast::replica
