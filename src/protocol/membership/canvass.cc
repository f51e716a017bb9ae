#include "protocol/membership/canvass.h"

#include <utility>

#include "protocol/membership/member_poll.h"

namespace abreast::replica {
namespace {

// Asking begins early, so that a takeover which waits for an election never waits for this too.
constexpr Duration kAskAfter = 400ms;
constexpr Duration kAskInNewTermAfter = 100ms;  // a partner that is well has spoken by then
constexpr Duration kAskEvery = 250ms;
constexpr Duration kSilentAfter = 500ms;
constexpr Duration kForgetAfter = 2s;
// The two times that the header names.
constexpr Duration kArbiterMayForgetWithin = 1s;
constexpr Duration kMemberMayForgetWithin = 1500ms;
static_assert(std::max(kAskAfter, kAskEvery) + kSilentAfter < kArbiterMayForgetWithin);

// The longest that a partner is granted, and time for the news of it to come back.
constexpr Duration kLeasesEndWithin = 1s;
// From an arbiter's return until a lone primary has found its record lost, and said so there.
constexpr Duration kNoticeIsPostedWithin = 600ms;
constexpr Duration kRenewNoticeEvery = 2s;  // the arbiter may lose that too
constexpr Duration kRenewIntroductionEvery = 20s;
// Each costs a member of etcd some milliseconds.
constexpr Duration kInspectEvery = 10s;
constexpr Duration kInspectionTakes = 1s;
constexpr size_t kMaxAcquaintances = 4;
constexpr size_t kMaxSparesAsked = 8;

}  // namespace

Canvass::Canvass(Environment& environment, const Settings& settings, const Clocks& clocks,
                 uint64_t& last_request_id, std::optional<ArbiterSession>& session)
    : environment_(environment),
      settings_(settings),
      clocks_(clocks),
      last_request_id_(last_request_id),
      session_(session),
      latest_seen_(decode_record(environment.kept_record())),
      is_hearsay_(!is_first_hand(environment.kept_record())),
      had_spare_(tells_of_spare(environment.kept_record())),
      is_newcomer_(is_newcomers(environment.kept_record())) {}

void Canvass::meet(const Record& record, bool is_in_use) {
  // Otherwise its introduction could replace a notice of a later state, from its last life.
  const bool knows_no_better =
      is_in_use || !latest_seen_ ||
      (latest_seen_->lineage == record.lineage && !latest_seen_->is_later_than(record));
  const bool stands_by = !session_ && (record.backup || offers_disk_) && knows_no_better;
  const bool is_overtaken = !is_in_use && latest_seen_ && latest_seen_->is_later_than(record);
  has_seen_record_in_use_ |= is_in_use;
  if ((record != latest_seen_ && !is_overtaken) || (is_hearsay_ && is_in_use)) {
    had_spare_ &= session_ || record == latest_seen_;
    latest_seen_ = record;
    is_hearsay_ = !has_seen_record_in_use_;
    is_newcomer_ &= is_hearsay_;
    keep_record();
  }
  stands_by_for_ =
      stands_by ? std::optional(Era(record.lineage, record.restoration)) : std::nullopt;
  remember(record.primary);
  if (record.backup) remember(*record.backup);
}

void Canvass::note_spare(bool has_warm_spare) {
  if (session_ && latest_seen_ && std::exchange(had_spare_, has_warm_spare) != has_warm_spare)
    keep_record();
}

void Canvass::note_feed() {
  if (std::exchange(is_newcomer_, false)) keep_record();
}

void Canvass::keep_record() {
  if (!latest_seen_) return;
  environment_.keep_record(
      encode_kept_record(*latest_seen_, is_hearsay_, had_spare_, is_newcomer_));
}

void Canvass::remember(const Member& member) {
  if (member.address.empty() || member.address == settings_.link_address) return;
  std::erase(acquaintances_, member.address);
  acquaintances_.push_back(member.address);
  if (acquaintances_.size() > kMaxAcquaintances) acquaintances_.erase(acquaintances_.begin());
}

void Canvass::advance() {
  const Time now = clocks_.now;
  if (!session_) {
    rounds_.clear();
    doubted_since_.reset();
    yielded_under_.reset();
    watch_.forget();
    return note_in_touch(now);  // a spare has nothing that could be stale
  }
  note_in_touch(session_->vouched_at());
  if (yields_to_disk()) yielded_under_ = session_->record();
  inspect_members();
  watch_members();
  while (!rounds_.empty() && rounds_.front().asked_at + kForgetAfter < now) rounds_.pop_front();
  const bool is_held_back = session_->is_held_back();
  const bool arbiter_is_back = !std::exchange(was_held_back_, is_held_back) && is_held_back;
  const bool is_due = rounds_.empty() || now >= rounds_.back().asked_at + kAskEvery ||
                      (must_inspect() && !rounds_.back().inspects);
  if (has_reason_to_ask() && (is_due || arbiter_is_back)) ask_everybody();
  const bool was_out_of_touch = now > in_touch_at_ + kArbiterMayForgetWithin;
  const bool holds = (was_out_of_touch || doubted_since_) && !has_found_nobody();
  if (!holds) doubted_since_.reset();
  session_->hold_writes(holds);
  session_->doubt_answers(doubted_since_.has_value());
}

bool Canvass::has_reason_to_ask() const {
  if (clocks_.now > in_touch_at_ + (doubted_since_ ? kAskInNewTermAfter : kAskAfter)) return true;
  // A second primary may have an arbiter of its own, and then only that primary can tell.
  return session_->record().primary.name == settings_.name &&
         clocks_.now < announced_at_ + kAskEvery;
}

bool Canvass::has_found_nobody() const {
  return has_asked_everybody() && members_vouch() && hears_most_members() &&
         (!must_inspect() || has_inspected());
}

bool Canvass::must_inspect() const {
  return session_->partner() != nullptr && session_->trust() == ArbiterSession::Trust::kSound &&
         term_differed_at_ > in_touch_at_;
}

bool Canvass::has_inspected() const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    if (!round.inspects || round.asked_at <= in_touch_at_) return false;
    return round.awaited_inspections.empty() || 2 * round.never_restarted.size() >= members_ ||
           clocks_.now > round.asked_at + kSilentAfter;
  });
}

// A joiner has only a copy of this replica's own state, and so knows of no other.
void Canvass::note_partners_word(Time at) {
  if (!has_partner()) return;
  note_in_touch(at);
  if (at >= doubted_since_.value_or(Time::max())) doubted_since_.reset();
}

// A joiner may yet learn that it has one.
bool Canvass::has_partner() const {
  return session_ && (session_->partner() != nullptr || session_->is_joining());
}

// The session has yet to see this answer.
void Canvass::note_term_of_write(const std::string& term) {
  const bool is_new = std::exchange(term_of_writes_, term).value_or(term) != term;
  // Or a restart that is long past would be taken for one in the next gap.
  for (Inspection& each : inspections_) {
    if (is_new) each.due_at = clocks_.now;
  }
  watch_.on_write_answered();
  if (!is_new || !has_partner() || has_found_nobody()) return;
  doubted_since_ = clocks_.now;
  session_->doubt_answers(true);
}

// One at a time, since the answers are long enough to hold up a write on a thin line.
void Canvass::inspect_members() {
  inspections_.resize(addresses_);
  const auto due = std::ranges::min_element(inspections_, {}, &Inspection::due_at);
  const Record& record = session_->record();
  const bool is_alone =
      !record.backup && record.primary.name == settings_.name && record.disks.size() < 2;
  // It may have a partner, and be cut off, before there is time to ask.
  if ((is_alone && due->id != 0) || clocks_.now < std::max(due->due_at, may_inspect_at_)) return;
  ask_member(ArbiterRequest::Kind::kInspect, due - inspections_.begin());
  *due = {last_request_id_, clocks_.now, clocks_.now + kInspectEvery, due->retry_after};
  may_inspect_at_ = clocks_.now + kInspectionTakes;
}

void Canvass::watch_members() {
  if (!has_partner()) return watch_.forget();
  watch_.advance(addresses_, /*is_inspecting=*/clocks_.now < may_inspect_at_, in_touch_at_);
  if (watch_.wants_write()) session_->touch_now();
}

void Canvass::ask_member(ArbiterRequest::Kind kind, size_t member) {
  environment_.ask_arbiter({.id = ++last_request_id_, .kind = kind, .member = member});
}

void Canvass::ask_everybody() {
  meet(session_->record());
  // No record names it yet, if the outcome of its enrolment is unknown.
  if (const Member* partner = session_->partner()) remember(*partner);
  Round round{.asked_at = clocks_.now, .first_id = last_request_id_ + 1};
  round.inspects = (session_->is_held_back() && !members_vouch()) || must_inspect();
  for (size_t member = 0; member < addresses_; ++member) {
    ask_member(ArbiterRequest::Kind::kRecall, member);
    if (!round.inspects) continue;
    ask_member(ArbiterRequest::Kind::kInspect, member);
    round.awaited_inspections.insert(last_request_id_);
  }
  for (const std::string& address : acquaintances_)
    environment_.ask_machine(++last_request_id_, address);
  round.last_id = last_request_id_;
  round.unanswered = round.last_id - round.first_id + 1;
  rounds_.push_back(round);
}

Canvass::Round* Canvass::answer_in_round(uint64_t id) {
  auto round = std::ranges::find_if(rounds_, [&](const Round& each) {
    return (each.first_id <= id && id <= each.last_id) ||
           std::ranges::any_of(each.spares, [&](const auto& spare) { return spare.second == id; });
  });
  if (round == rounds_.end() || !session_) return nullptr;
  --round->unanswered;
  return &*round;
}

bool Canvass::on_reply(const ArbiterReply& reply) {
  addresses_ = reply.members;
  members_ = reply.cluster_size == SIZE_MAX ? addresses_ : reply.cluster_size;
  if (watch_.on_reply(reply)) return true;
  const bool succeeded = reply.outcome != ArbiterReply::Outcome::kUnknown;
  if (succeeded && term_ != reply.term) term_differed_at_ = clocks_.now;
  if (succeeded && (std::exchange(term_, reply.term) != reply.term || reply.term_may_recur))
    term_changed_at_ = clocks_.now;
  // One member's own term, as a recall gives it, may be anything.
  if (succeeded && reply.tally) note_term_of_write(reply.term);
  if (reply.id == notice_id_) {
    if (succeeded && !introducing_to_) next_notice_ = clocks_.now + kRenewNoticeEvery;
    if (succeeded) introduced_to_ = introducing_to_;
    if (succeeded) introduced_version_ = introducing_version_;
    if (succeeded) renew_introduction_at_ = clocks_.now + kRenewIntroductionEvery;
    return true;
  }
  if (succeeded) version_read_ = reply.version;
  if (auto routine = std::ranges::find(inspections_, reply.id, &Inspection::id);
      routine != inspections_.end()) {
    if (reply.life) lives_.note(reply.member_id, *reply.life, routine->asked_at, clocks_.now);
    routine->retry_after =
        reply.life ? Duration{}
                   : std::clamp(2 * routine->retry_after, kInspectionTakes, kInspectEvery);
    if (!reply.life) routine->due_at = clocks_.now + routine->retry_after;
    may_inspect_at_ = clocks_.now;
    return true;
  }
  Round* round = answer_in_round(reply.id);
  if (round == nullptr) return reply.life.has_value();
  round->awaited_inspections.erase(reply.id);
  if (succeeded) heed(reply, *round);
  if (reply.life) {
    const auto since = lives_.note(reply.member_id, *reply.life, round->asked_at, clocks_.now);
    if (since.same_process <= in_touch_at_) round->never_restarted.insert(reply.member_id);
    if (since.kept_memory <= in_touch_at_) round->never_forgot.insert(reply.member_id);
    if (since.was_restarted && since.same_process > in_touch_at_)
      round->restarted.insert(reply.member_id);
    if (2 * round->restarted.size() > members_ && most_seen_restarted_at_ <= in_touch_at_) {
      most_seen_restarted_at_ = clocks_.now;
      members_proven_at_ = Time::min();
    }
  }
  if (reply.is_complaint) count_member_that_is_up(*round);
  if (succeeded && round->recalled.insert(reply.member_id).second) count_member_that_is_up(*round);
  count_members_that_remember(*round);
  return true;
}

void Canvass::heed(const ArbiterReply& recall, Round& round) {
  if (auto record = decode_record(recall.text.value_or(""))) session_->on_evidence(*record);
  for (const std::string& text : recall.notices) {
    auto notice = decode_testimony(text);
    if (notice && notice->record) session_->on_notice(*notice);
    if (notice && !notice->record) ask_spare(notice->witness.address, round);
  }
}

void Canvass::ask_spare(const std::string& address, Round& round) {
  const bool is_asked =
      std::ranges::count(acquaintances_, address) != 0 || round.spares.contains(address);
  if (is_asked || address == settings_.link_address || round.spares.size() == kMaxSparesAsked)
    return;
  environment_.ask_machine(round.spares[address] = ++last_request_id_, address);
  ++round.unanswered;
}

// A bare majority will do if none of it can have forgotten. But members that were restarted
// together may all have.
void Canvass::count_members_that_remember(const Round& round) {
  const size_t enough = members_that_hide_no_record(members_);
  const auto recalled_of = [&](const std::set<std::string>& some) -> size_t {
    return std::ranges::count_if(some, [&](const auto& id) { return round.recalled.contains(id); });
  };
  const bool hides_no_snapshot = 2 * recalled_of(round.never_restarted) >= members_ ||
                                 round.partners_machine == PartnersMachine::kHasNothingLater;
  if ((round.recalled.size() >= enough && hides_no_snapshot) ||
      recalled_of(round.never_forgot) > members_ / 2)
    members_proven_at_ = std::max(members_proven_at_, round.asked_at);
}

void Canvass::note_vouching(const Round& round) {
  members_vouched_at_ = std::max(members_vouched_at_, round.asked_at);
}

// Members that have never been away have forgotten nothing, even if they won't say what they know.
void Canvass::count_member_that_is_up(Round& round) {
  ++round.members_that_are_up;
  if (round.members_that_are_up == members_ / 2 + 1 && members_cannot_have_forgotten())
    note_vouching(round);
  if (round.members_that_are_up != std::min(members_, addresses_) / 2 + 1) return;
  // Members that were away, and are in a new term, may be back from a snapshot this very moment.
  const Time last_heard_at = std::max(in_touch_at_, most_members_answered_at_);
  if (clocks_.now > last_heard_at + kArbiterMayForgetWithin && term_changed_at_ > last_heard_at)
    notices_are_in_at_ = clocks_.now + kNoticeIsPostedWithin;
  most_members_answered_at_ = clocks_.now;
}

void Canvass::on_testimony(uint64_t id, const std::optional<Testimony>& testimony) {
  Round* round = answer_in_round(id);
  if (round == nullptr || !testimony) return;
  // A fleet's machine may work for another service by now.
  if (testimony->service_address != settings_.service_address.value) return;
  if (testimony->latest_seen) session_->on_evidence(*testimony->latest_seen);
  if (testimony->record) {
    if (session_->on_testimony(*testimony)) note_partners_word(round->asked_at);
  } else if (session_->partner() != nullptr &&
             session_->partner()->name == testimony->witness.name) {
    round->partners_machine = judge_partners_machine(*testimony);
    count_members_that_remember(*round);
  }
}

// A later record, if it has kept one, has silenced the session already. But that is not synced,
// and a disk that counts is, before any answer leaves.
Canvass::PartnersMachine Canvass::judge_partners_machine(const Testimony& testimony) const {
  if (testimony.disk_is_ahead) return PartnersMachine::kCannotTell;
  const Record& record = session_->record();
  if (testimony.is_undecided && !record.disks.empty()) return PartnersMachine::kCannotTell;
  if (record.disk_of(testimony.witness.name) == nullptr)
    return testimony.is_hearsay ? PartnersMachine::kCannotTell : PartnersMachine::kHasNothingLater;
  if (!testimony.stored) return PartnersMachine::kCannotTell;
  return *testimony.stored > session_->saved() ? PartnersMachine::kHasLaterDisk
                                               : PartnersMachine::kHasNothingLater;
}

bool Canvass::members_cannot_have_forgotten() const {
  const Time sure_at = most_seen_restarted_at_ > in_touch_at_
                           ? members_proven_at_
                           : std::max({in_touch_at_, members_vouched_at_, members_proven_at_});
  return clocks_.now < sure_at + kMemberMayForgetWithin;
}

// Only an operator could have gone on without a replica that has no partner. But a joiner may yet
// learn that it has one.
bool Canvass::members_vouch() const {
  return session_->partner() == nullptr ||
         (members_cannot_have_forgotten() && !another_has_served());
}

// A joiner's primary serves by right.
bool Canvass::another_has_served() const {
  return session_ && !session_->is_joining() && announced_at_ > in_touch_at_ + kLeasesEndWithin;
}

// A write that is tried while the arbiter is away would be the first thing to reach a restored one.
bool Canvass::hears_most_members() const {
  return session_->partner() == nullptr ||
         clocks_.now <= most_members_answered_at_ + kArbiterMayForgetWithin;
}

bool Canvass::has_asked_everybody() const {
  return std::ranges::any_of(rounds_, [&](const Round& round) {
    const Duration age = clocks_.now - round.asked_at;
    if (round.asked_at <= in_touch_at_) return false;
    if (session_->partner() != nullptr && round.asked_at < notices_are_in_at_) return false;
    return age < kArbiterMayForgetWithin && (round.unanswered == 0 || age > kSilentAfter);
  });
}

bool Canvass::lacks_proof() const {
  return session_ && session_->is_held_back() && has_asked_everybody() && !members_vouch();
}

// The members have had a whole round in which to vouch.
bool Canvass::yields_to_disk() const {
  return std::ranges::count(rounds_, PartnersMachine::kHasLaterDisk, &Round::partners_machine) >
             1 &&
         lacks_proof() && !session_->rival() && !another_has_served();
}

// A machine claims the service only once it has loaded its disk, and replayed its log.
bool Canvass::disk_has_taken_over() const {
  if (!session_ || yielded_under_ != session_->record()) return false;
  const std::optional<Record> found = session_->found();
  return found && found->lineage == yielded_under_->lineage &&
         found->restoration == yielded_under_->restoration && found->epoch > yielded_under_->epoch;
}

bool Canvass::notice_is_due() const {
  return session_ && session_->trust() != ArbiterSession::Trust::kSound &&
         clocks_.now >= next_notice_;
}

void Canvass::post_notice(Testimony own) {
  next_notice_ = clocks_.now + kAskEvery;
  if (!own.record) return;
  own.found = session_->found();
  introducing_to_.reset();
  post(own);
}

// A recovery tells its age by the version, which rises faster while only one disk counts.
void Canvass::introduce(const Member& self) {
  const bool is_known = stands_by_for_ == introduced_to_ && clocks_.now < renew_introduction_at_ &&
                        version_read_ < introduced_version_ + 2 * (kRenewIntroductionEvery /
                                                                   settings_.touch_interval);
  if (session_ || !stands_by_for_ || is_known || clocks_.now < next_introduction_) return;
  next_introduction_ = clocks_.now + kAskEvery;
  introducing_to_ = stands_by_for_;
  introducing_version_ = version_read_;
  post({.witness = self,
        .service_address = settings_.service_address.value,
        .last_read = std::pair(stands_by_for_->first, version_read_)});
}

void Canvass::miss_record() {
  const bool had_disks = latest_seen_ && !latest_seen_->disks.empty();
  stands_by_for_ = had_disks ? std::optional(Era{}) : std::nullopt;
}

void Canvass::post(const Testimony& notice) {
  notice_id_ = ++last_request_id_;
  environment_.ask_arbiter({.id = notice_id_,
                            .kind = ArbiterRequest::Kind::kPostNotice,
                            .next = encode_testimony(notice)});
}

}  // namespace abreast::replica
