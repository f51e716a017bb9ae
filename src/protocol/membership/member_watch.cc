#include "protocol/membership/member_watch.h"

#include <algorithm>

#include "protocol/environment/settings.h"

namespace abreast::replica {
namespace {

// Each member is pinged so often between two writes, but not more than once in kShortestRound.
constexpr int kRoundsPerWrite = 4;
constexpr Duration kShortestRound = 500ms;
constexpr Duration kPingIsLostAfter = 5s;

}  // namespace

MemberWatch::MemberWatch(ArbiterPort& arbiter, const Clocks& clocks, uint64_t& last_request_id,
                         Duration touch_interval)
    : arbiter_(arbiter),
      clocks_(clocks),
      last_request_id_(last_request_id),
      touch_interval_(touch_interval) {}

void MemberWatch::advance(size_t members, bool is_inspecting, Time in_touch_at) {
  if (touch_interval_ <= kDefaultTouchInterval || members == 0) return;
  if (stage_ == Stage::kInspecting && !is_inspecting) enter(Stage::kAwaitsPartner);
  if (stage_ == Stage::kAwaitsPartner && in_touch_at >= entered_at_) enter(Stage::kKnown);
  if (clocks_.now < next_ping_at_) return;
  const Duration round = std::max(kShortestRound, touch_interval_ / kRoundsPerWrite);
  next_ping_at_ = clocks_.now + round / static_cast<int64_t>(members);
  pings_.resize(members);
  turn_ = (turn_ + 1) % members;
  Ping& ping = pings_[turn_];
  if (ping.unanswered_id != 0 && clocks_.now < ping.sent_at + kPingIsLostAfter) return;
  ping.unanswered_id = ++last_request_id_;
  ping.sent_at = clocks_.now;
  arbiter_.ask_arbiter(
      {.id = ping.unanswered_id, .kind = ArbiterRequest::Kind::kPing, .member = turn_});
}

void MemberWatch::forget() {
  for (Ping& ping : pings_) ping.has_failed = false;
  stage_ = Stage::kKnown;
}

bool MemberWatch::on_reply(const ArbiterReply& reply) {
  const auto ping = std::ranges::find(pings_, reply.id, &Ping::unanswered_id);
  if (ping == pings_.end()) return false;
  ping->unanswered_id = 0;
  ping->has_worked |= reply.is_complaint;
  ping->has_failed = ping->has_worked && !reply.is_complaint;
  const size_t failed = std::ranges::count(pings_, true, &Ping::has_failed);
  if (2 * failed > pings_.size()) {
    enter(Stage::kAway);
  } else if (stage_ == Stage::kAway) {
    enter(Stage::kAwaitsWrite);
  }
  return true;
}

// The pings' failures are then out of date, whatever has caused them.
void MemberWatch::on_write_answered() {
  if (stage_ != Stage::kAway && stage_ != Stage::kAwaitsWrite) return;
  forget();
  enter(Stage::kInspecting);
}

// Only for a while, since an arbiter that answers pings and no writes may be overloaded.
bool MemberWatch::wants_write() {
  if (stage_ != Stage::kAwaitsWrite || clocks_.now < next_write_at_ ||
      clocks_.now > entered_at_ + touch_interval_)
    return false;
  next_write_at_ = clocks_.now + kDefaultTouchInterval;
  return true;
}

void MemberWatch::enter(Stage stage) {
  stage_ = stage;
  entered_at_ = clocks_.now;
}

}  // namespace abreast::replica
