#include "protocol/membership/canvass.h"

#include <utility>

namespace abreast::replica {
namespace {

// Asking begins early, so that a takeover which waits for an election never waits for this too.
constexpr Duration kAskAfter = 400ms;
constexpr Duration kAskEvery = 250ms;
constexpr Duration kSilentAfter = 500ms;
constexpr Duration kForgetAfter = 2s;
// The two times that the header names.
constexpr Duration kArbiterMayForgetWithin = 1s;
constexpr Duration kMemberMayForgetWithin = 1500ms;
static_assert(std::max(kAskAfter, kAskEvery) + kSilentAfter < kArbiterMayForgetWithin);

// From an arbiter's return until a lone primary has found its record lost, and said so there.
constexpr Duration kNoticeIsPostedWithin = 600ms;
constexpr Duration kRenewNoticeEvery = 2s;  // the arbiter may lose that too
constexpr size_t kMaxAcquaintances = 4;

}  // namespace

Canvass::Canvass(Environment& environment, const Settings& settings, const Clocks& clocks,
                 uint64_t& last_request_id, std::optional<ArbiterSession>& session)
    : environment_(environment),
      settings_(settings),
      clocks_(clocks),
      last_request_id_(last_request_id),
      session_(session) {}

void Canvass::meet(const Record& record) {
  auto remember = [&](const Member& member) {
    if (member.address.empty() || member.address == settings_.link_address) return;
    std::erase(acquaintances_, member.address);
    acquaintances_.push_back(member.address);
    if (acquaintances_.size() > kMaxAcquaintances) acquaintances_.erase(acquaintances_.begin());
  };
  remember(record.primary);
  if (record.backup) remember(*record.backup);
}

void Canvass::advance() {
  const Time now = clocks_.now;
  if (!session_) {
    rounds_.clear();
    return note_in_touch(now);  // a spare has nothing that could be stale
  }
  note_in_touch(session_->vouched_at());
  while (!rounds_.empty() && rounds_.front().asked_at + kForgetAfter < now) rounds_.pop_front();
  const bool is_held_back = session_->is_held_back();
  const bool arbiter_is_back = !std::exchange(was_held_back_, is_held_back) && is_held_back;
  const bool is_due = rounds_.empty() || now >= rounds_.back().asked_at + kAskEvery;
  if (now > in_touch_at_ + kAskAfter && (is_due || arbiter_is_back)) ask_everybody();
  const bool was_out_of_touch = now > in_touch_at_ + kArbiterMayForgetWithin;
  session_->hold_writes(was_out_of_touch && !(has_asked_everybody() && members_vouch()));
}

void Canvass::ask_everybody() {
  meet(session_->record());
  Round round{.asked_at = clocks_.now, .first_id = last_request_id_ + 1};
  for (size_t member = 0; member < members_; ++member) {
    environment_.ask_arbiter(
        {.id = ++last_request_id_, .kind = ArbiterRequest::Kind::kRecall, .member = member});
  }
  for (const std::string& address : acquaintances_)
    environment_.ask_machine(++last_request_id_, address);
  round.last_id = last_request_id_;
  round.unanswered = round.last_id - round.first_id + 1;
  rounds_.push_back(round);
}

Canvass::Round* Canvass::answer_in_round(uint64_t id) {
  auto round = std::ranges::find_if(
      rounds_, [&](const Round& each) { return each.first_id <= id && id <= each.last_id; });
  if (round == rounds_.end() || !session_) return nullptr;
  --round->unanswered;
  return &*round;
}

bool Canvass::on_reply(const ArbiterReply& reply) {
  members_ = reply.members;
  const bool succeeded = reply.outcome != ArbiterReply::Outcome::kUnknown;
  if (succeeded && std::exchange(term_, reply.term) != reply.term) term_changed_at_ = clocks_.now;
  if (reply.id == notice_id_) {
    if (succeeded) next_notice_ = clocks_.now + kRenewNoticeEvery;
    return true;
  }
  Round* round = answer_in_round(reply.id);
  if (round == nullptr) return false;
  if (succeeded || reply.is_complaint) count_member_that_is_up(*round);
  if (!succeeded) return true;
  if (auto record = decode_record(reply.text.value_or(""))) session_->on_evidence(*record);
  for (const std::string& text : reply.notices) {
    auto notice = decode_testimony(text);
    if (notice && notice->record) session_->on_evidence(*notice->record);
  }
  // A later record was written to a majority. One member more than a majority has two of that, and
  // one of those may have forgotten.
  const size_t enough = (members_ + 1) / 2 + 1;
  if (++round->members_that_recalled >= std::min(enough, members_))
    members_vouched_at_ = std::max(members_vouched_at_, round->asked_at);
  return true;
}

// Members that have never been away have forgotten nothing, even if they won't say what they know.
void Canvass::count_member_that_is_up(Round& round) {
  if (++round.members_that_are_up != members_ / 2 + 1) return;
  if (members_cannot_have_forgotten())
    members_vouched_at_ = std::max(members_vouched_at_, round.asked_at);
  // Members that were away, and are in a new term, may be back from a snapshot this very moment.
  const Time last_heard_at = std::max(in_touch_at_, most_members_answered_at_);
  if (clocks_.now > last_heard_at + kArbiterMayForgetWithin && term_changed_at_ > last_heard_at)
    notices_are_in_at_ = clocks_.now + kNoticeIsPostedWithin;
  most_members_answered_at_ = clocks_.now;
}

void Canvass::on_testimony(uint64_t id, const std::optional<Testimony>& testimony) {
  const Round* round = answer_in_round(id);
  if (round == nullptr || !testimony || !testimony->record) return;
  // A fleet's machine may work for another service by now.
  if (testimony->service_address != settings_.service_address.value) return;
  if (session_->on_testimony(*testimony)) note_in_touch(round->asked_at);
}

bool Canvass::members_cannot_have_forgotten() const {
  return clocks_.now < std::max(in_touch_at_, members_vouched_at_) + kMemberMayForgetWithin;
}

// Only an operator could have gone on without a replica that has no partner. But a joiner may yet
// learn that it has one.
bool Canvass::members_vouch() const {
  return session_->partner() == nullptr || members_cannot_have_forgotten();
}

bool Canvass::has_asked_everybody() const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    const Duration age = clocks_.now - round.asked_at;
    if (session_->partner() != nullptr && round.asked_at < notices_are_in_at_) return false;
    return age < kArbiterMayForgetWithin && (round.unanswered == 0 || age > kSilentAfter);
  });
}

bool Canvass::lacks_proof() const {
  return session_ && session_->is_held_back() && has_asked_everybody() && !members_vouch();
}

bool Canvass::notice_is_due() const {
  return session_ && session_->trust() != ArbiterSession::Trust::kSound &&
         clocks_.now >= next_notice_;
}

void Canvass::post_notice(const Testimony& own) {
  next_notice_ = clocks_.now + kAskEvery;
  if (!own.record) return;
  notice_id_ = ++last_request_id_;
  environment_.ask_arbiter(
      {.id = notice_id_, .kind = ArbiterRequest::Kind::kPostNotice, .next = encode_testimony(own)});
}

}  // namespace abreast::replica
