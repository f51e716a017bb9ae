#include "protocol/seats/acquaintances.h"

#include <tuple>
#include <utility>

namespace abreast::replica {

constexpr Duration kCallerIsForgottenAfter = 5s;
constexpr size_t kMaxAcquaintances = 64;
constexpr int kRoundTripsInAverage = 16;

// An echo also waits for the other's next word.
Duration Acquaintance::queueing() const {
  return std::max(round_trip - least_round_trip - kWordEvery / 2, Duration{});
}

void Acquaintances::begin_life(uint64_t life) {
  life_ = life;
  for (auto& [address, each] : all_) each = {.heard_at = clocks_.awake, .called_at = clocks_.awake};
}

void Acquaintances::call(std::vector<std::string> addresses) {
  std::ranges::sort(addresses);
  addresses.erase(std::unique(addresses.begin(), addresses.end()), addresses.end());
  if (addresses == called_) return;
  called_ = std::move(addresses);
  for (const std::string& address : called_)
    all_.try_emplace(address, Acquaintance{.heard_at = clocks_.awake});
  port_.set_seat_addresses(called_);
}

Acquaintances::News Acquaintances::on_word(Word word, bool is_understood) {
  if (all_.size() >= kMaxAcquaintances && !all_.contains(word.address)) return News::kNothing;
  Acquaintance& one =
      all_.try_emplace(word.address, Acquaintance{.heard_at = clocks_.awake}).first->second;
  const bool hears_us = word.heard.life == life_;
  if (hears_us && word.heard.round > round_) return News::kGoneBack;
  one.called_at = clocks_.awake;
  const bool is_new_life = word.own.life != one.to_echo.life;
  if (!is_new_life &&
      std::tie(word.own.round, word.own.sent_ns) < std::tie(one.to_echo.round, one.to_echo.sent_ns))
    return News::kNothing;
  one.to_echo = word.own;
  one.record = word.stance.record;
  const Time reached_at{Duration(word.heard.sent_ns)};
  if (!hears_us || !is_understood || reached_at < one.reached_at || reached_at > clocks_.now)
    return is_new_life ? News::kNewLife : News::kNothing;
  round_ = std::max(round_, word.heard.round + 1);
  if (std::exchange(one.reached_at, reached_at) < reached_at) {
    one.heard_at = clocks_.awake;
    const Duration round_trip = std::min(clocks_.now - reached_at, kSeatIsSilentAfter);
    one.round_trip += (round_trip - one.round_trip) / kRoundTripsInAverage;
    one.least_round_trip = std::min(one.least_round_trip, round_trip);
  }
  if (!one.word || one.word->stance.claim.claimant != word.stance.claim.claimant) {
    one.claiming_since = clocks_.awake;
    one.claim_heard_at = clocks_.now;
  }
  if (one.word && one.word->stance.record.lineage != word.stance.record.lineage)
    one.first_commit.reset();
  if (!one.first_commit && word.stance.is_undecided == 0)
    one.first_commit = word.stance.is_replica() ? store::Position{} : word.stock.last_commit();
  word.record.clear();
  one.word = std::move(word);
  return is_new_life ? News::kNewLife : News::kWord;
}

void Acquaintances::send(Word word, const std::string& record) {
  std::erase_if(all_, [&](const auto& each) {
    return clocks_.awake > each.second.called_at + kCallerIsForgottenAfter &&
           !std::ranges::binary_search(called_, each.first);
  });
  word.own = {life_, round_, clocks_.now.time_since_epoch().count()};
  for (const auto& [address, each] : all_) {
    word.heard = each.to_echo;
    word.record = each.record == word.stance.record ? "" : record;
    port_.send_to_seat(address, encode_word(word));
  }
}

template <typename Matches>
const Acquaintance* Acquaintances::find(const Matches& matches) const {
  const Acquaintance* found = nullptr;
  for (const auto& [address, each] : all_) {
    if (each.word && matches(*each.word) && (found == nullptr || each.heard_at > found->heard_at))
      found = &each;
  }
  return found;
}

const Acquaintance* Acquaintances::with_id(uint64_t seat_id) const {
  return find([&](const Word& word) { return word.stance.seat_id == seat_id; });
}

const Acquaintance* Acquaintances::named(const std::string& name) const {
  return find([&](const Word& word) { return word.name == name; });
}

const Acquaintance* Acquaintances::at(const std::string& address) const {
  const auto found = all_.find(address);
  return found == all_.end() ? nullptr : &found->second;
}

}  // namespace abreast::replica
