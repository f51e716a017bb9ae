#include "protocol/health/path_probe.h"

#include <algorithm>

namespace abreast::replica {
namespace {

// A client that tossed a coin would deceive one trial in 65,536, and then only for a moment.
constexpr int kAnswersThatCount = 16;
constexpr size_t kMostSuspects = 8;
constexpr int kMostPings = 4 * kAnswersThatCount;
// On average, a ping follows the last after half of these.
constexpr Duration kLongestGap = 12ms;
constexpr Duration kLongestGapOnceBroken = 200ms;
// Many clients answer no ping. Each costs one pair, and this long.
constexpr Duration kAnswerComesWithin = 250ms;
constexpr Duration kSilentIsLeftAloneFor = 5s;
constexpr Duration kClientIsGoneAfter = 3s;
constexpr Duration kRestAfterAcquittal = 50ms;
constexpr Duration kLookForConnectionsEvery = 1s;  // each look may walk the whole table

}  // namespace

// Clients that have gone, or that answer no ping, draw repeats too, and must not use up the trials.
void PathProbe::on_repeat(const wire::MacAddress& next_hop, const wire::Segment& segment) {
  if (std::ranges::any_of(silent_,
                          [&](const auto& each) { return each.first == segment.destination; }))
    return;
  if (trial_ && trial_->client.address == segment.destination && trial_->answers == 0) return;
  if (std::ranges::count(suspects_, segment.destination, &Client::address) != 0) return;
  // A bare ACK answers a client that has repeated itself, and so is alive.
  const bool is_alive = segment.payload.empty() && !segment.has(wire::kSyn | wire::kFin);
  suspects_.insert(is_alive ? suspects_.begin() : suspects_.end(), {next_hop, segment.destination});
  if (suspects_.size() > kMostSuspects) suspects_.pop_back();
}

std::optional<Ping> PathProbe::advance(const Situation& situation, Platform& platform) {
  const Time now = situation.now;
  if (!situation.both_may_send) {
    if (!has_found_a_break()) trial_.reset();
    if (trial_) trial_->answered_at = now;
    return std::nullopt;
  }
  if (trial_ && is_fruitless(situation)) {
    if (trial_->answers == 0) silent_.emplace_back(trial_->client.address, now);
    trial_.reset();
  }
  while (!silent_.empty() && now > silent_.front().second + kSilentIsLeftAloneFor)
    silent_.pop_front();
  if (now < next_ping_at_) return std::nullopt;
  if (!trial_) {
    if (suspects_.empty() || !situation.others_hear) return std::nullopt;
    trial_ = {.client = suspects_.front(),
              .began_at = now,
              .answered_at = now,
              .backups_pings_before = situation.backups_pings};
    suspects_.pop_front();
  }
  // A slow link holds the backup's pings up, and costs it the lease that they need.
  if (situation.backups_pings - trial_->backups_pings_before >= uint32_t{kAnswersThatCount})
    trial_->backup_has_tried_at = std::min(trial_->backup_has_tried_at, now);
  trial_->is_broken |=
      trial_->answers >= kAnswersThatCount && situation.others_hear &&
      now - 2 * trial_->round_trip - situation.transit > trial_->backup_has_tried_at;
  if (!has_more_pings()) return std::nullopt;
  return next_ping(now, random_number(platform));
}

// The backup's own machine never hears the backup, and would answer the primary for ever. It takes
// two looks, since a client may be between two connections.
void PathProbe::forget_unless(const std::function<bool(wire::Ipv4Address)>& is_connected,
                              Time now) {
  if (!has_found_a_break() || now < trial_->next_look_at) return;
  trial_->next_look_at = now + kLookForConnectionsEvery;
  const bool has_none = !is_connected(trial_->client.address);
  if (!std::exchange(trial_->had_none, has_none) || !has_none) return;
  std::erase_if(suspects_,
                [&](const Client& each) { return each.address == trial_->client.address; });
  trial_.reset();
}

Duration PathProbe::idle_for(Time now) const {
  return trial_ && has_more_pings() && next_ping_at_ > now ? next_ping_at_ - now
                                                           : kLongestGapOnceBroken;
}

bool PathProbe::has_more_pings() const {
  return trial_->is_broken || trial_->pings < (trial_->answers == 0 ? 2 : kMostPings);
}

bool PathProbe::is_fruitless(const Situation& situation) const {
  const Duration patience = trial_->is_broken ? kClientIsGoneAfter : kAnswerComesWithin;
  return situation.now > trial_->answered_at + patience + situation.transit;
}

// They go in pairs, one from each machine.
Ping PathProbe::next_ping(Time now, uint64_t random) {
  Trial& trial = *trial_;
  const bool by_backup = trial.pings % 2 == 0 ? (random >> 63) != 0 : trial.backup_goes_next;
  trial.backup_goes_next = !by_backup;
  trial.pings = trial.is_broken ? (trial.pings + 1) % 2 : trial.pings + 1;
  const auto share = static_cast<int64_t>(random >> 32 & 0xff);
  next_ping_at_ =
      now + 1us + (trial.is_broken ? kLongestGapOnceBroken : kLongestGap) * share / 0x100;
  if (std::ssize(trial.unanswered) == kMostPings) trial.unanswered.pop_front();
  return trial.unanswered.emplace_back(Ping{.next_hop = trial.client.next_hop,
                                            .by_backup = by_backup,
                                            .target = trial.client.address,
                                            .token = static_cast<uint32_t>(random)});
}

bool PathProbe::on_echo(const wire::Echo& echo, Time now) {
  if (!trial_ || !echo.is_reply || echo.source != trial_->client.address) return false;
  const auto ping = std::ranges::find(trial_->unanswered, echo.token, &Ping::token);
  if (ping == trial_->unanswered.end()) return false;
  if (ping->by_backup != 0) {
    trial_.reset();
    next_ping_at_ = now + kRestAfterAcquittal;
    return true;
  }
  trial_->unanswered.erase(ping);
  if (trial_->answers == 0) trial_->round_trip = now - trial_->began_at;
  trial_->answers = std::min(trial_->answers + 1, kAnswersThatCount);
  trial_->answered_at = now;
  return true;
}

}  // namespace abreast::replica
