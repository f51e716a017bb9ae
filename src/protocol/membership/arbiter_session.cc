#include "protocol/membership/arbiter_session.h"

#include <utility>

#include "base/check.h"

namespace abreast::replica {
namespace {

// When it is urgent, a request that failed is followed at once, and one that hangs is overtaken.
constexpr Duration kRetryAfter = 10ms;
constexpr Duration kOvertakeAfter = 60ms;
constexpr Duration kLookEveryWhileHeld = 100ms;
// One that waits through a pause of this process would get past the canvass.
constexpr Duration kWriteLeavesWithin = 250ms;
constexpr Duration kForgetAfter = 2s;
constexpr Duration kElectionTakes = 1s;
// A takeover needs several answers in a row, so a lucky one among late ones shows nothing.
constexpr Duration kPromptAgainAfter = 600ms;
// Once lateness has recurred, even a few prompt seconds may be luck.
constexpr Duration kReliableAgainAfter = 5s;
constexpr size_t kMaxUnanswered = 8;
// How long an operator waits for the other replica to be heard, before it is taken to be gone.
constexpr Duration kPartnerAnswersWithin = 500ms;
// So a primary's last promise has run out before an operator can revive it.
constexpr Duration kPrimarysPromiseLasts = 350ms;

bool is_same_restoration(const Record& one, const Record& other) {
  return one.lineage == other.lineage && one.restoration == other.restoration;
}

bool names_other_life(const Record& record, const Member& living) {
  const auto is_other_life = [&](const Member& member) {
    return member.name == living.name && member.address == living.address &&
           member.incarnation != living.incarnation;
  };
  return record.epoch > 0 &&
         (is_other_life(record.primary) || (record.backup && is_other_life(*record.backup)));
}

}  // namespace

ArbiterSession::ArbiterSession(ArbiterPort& arbiter, Platform& platform, const Clocks& clocks,
                               uint64_t& last_request_id, Member self, Record record,
                               int64_t version)
    : arbiter_(arbiter),
      platform_(platform),
      clocks_(clocks),
      last_request_id_(last_request_id),
      self_(std::move(self)),
      record_(std::move(record)),
      version_(version) {}

const Member* ArbiterSession::partner() const {
  if (is_joining()) return nullptr;
  const Record& pair = record_.backup || !next_ ? record_ : *next_;
  if (pair.backup) return pair.primary == self_ ? &*pair.backup : &pair.primary;
  if (!record_.standby) return nullptr;
  return record_.primary == self_ ? &*record_.standby : &record_.primary;
}

void ArbiterSession::advance(Duration interval) {
  std::erase_if(unanswered_,
                [&](const auto& entry) { return entry.second.at + kForgetAfter < clocks_.now; });
  const bool may_write = !writes_are_held_ && !rival_;
  if (trust_ == Trust::kSound && !may_write) interval = std::min(interval, kLookEveryWhileHeld);
  if (trust_ == Trust::kSound && (next_ || wanted_since_) && !is_held_back()) {
    interval = unanswered_.empty() ? kRetryAfter : kOvertakeAfter;
  }
  if (clocks_.now < asked_at_ + interval || unanswered_.size() >= kMaxUnanswered) return;
  if (trust_ != Trust::kSound) return ask({.kind = ArbiterRequest::Kind::kRead});
  // A joiner's writes would hide a rollback from the primary, or pass for those of a copy of that.
  may_write && !is_joining() ? write() : look();
}

// A swap that can't succeed. Its answer is as fresh as a write's, which a read's need not be.
void ArbiterSession::look() {
  const std::string text = encode_record(record_);
  ask({.kind = ArbiterRequest::Kind::kSwap,
       .expected = text,
       .least_version = version_,
       .next = text,
       .most_version = 0});
}

void ArbiterSession::write() {
  ArbiterRequest request{.kind = ArbiterRequest::Kind::kSwap,
                         .expected = encode_record(record_),
                         .least_version = version_,
                         .next = encode_record(next_.value_or(record_))};
  request.least_tally = tally_;
  SavedNotice notice = saved_notice();
  notice.unix_ms = unix_ms(platform_);
  if (notice.position.batch != 0) {
    request.saved = encode_saved_notice(notice, self_.incarnation, last_request_id_ + 1);
    request.saved_ceiling = saved_notices_ceiling(self_.incarnation);
  }
  request.is_decisive = next_ || wanted_since_;
  request.send_by = clocks_.now + kWriteLeavesWithin;
  if (record_.names(self_)) {
    const int64_t most = own_writes_.bound_write(last_request_id_ + 1);
    (is_alone() ? request.most_version : request.most_tally) = most;
  }
  ask(std::move(request));
  unanswered_.at(last_request_id_).noted_batch = batch_to_note();
}

SavedNotice ArbiterSession::saved_notice() const {
  const Record& written = next_ ? *next_ : record_;
  if (record_.primary == self_ && written.counts_only(partners_saved_.machine))
    return partners_saved_;
  return {self_.name, record_.lineage, saved_, logged_batch_};
}

uint64_t ArbiterSession::batch_to_note() const {
  const SavedNotice notice = saved_notice();
  return (next_ ? *next_ : record_).counts_only(notice.machine) ? notice.position.batch : 0;
}

// One at a time while they succeed, so a busy arbiter gets fewer.
void ArbiterSession::hasten_notice(uint64_t batch) {
  if (std::min(batch, batch_to_note()) <= noted_batch_ || trust_ != Trust::kSound ||
      writes_are_held_ || rival_)
    return;
  advance(vouched_at_ == asked_at_ ? Duration{} : kOvertakeAfter);
}

void ArbiterSession::ask(ArbiterRequest request) {
  request.id = ++last_request_id_;
  if (request.kind != ArbiterRequest::Kind::kRead) request.writer = self_.name;
  asked_at_ = clocks_.now;
  const bool writes = request.kind != ArbiterRequest::Kind::kRead && request.most_version != 0;
  unanswered_[request.id] = {clocks_.now, version_, writes, rival_.has_value(), tally_};
  arbiter_.ask_arbiter(request);
}

size_t ArbiterSession::unanswered_writes() const {
  return std::ranges::count_if(unanswered_, [](auto& entry) { return entry.second.writes; });
}

void ArbiterSession::on_reply(const ArbiterReply& reply) {
  auto entry = unanswered_.extract(reply.id);
  if (reply.outcome == ArbiterReply::Outcome::kUnknown) return;
  auto found = reply.text ? decode_record(*reply.text) : std::nullopt;
  // Any answer, however late, shows how far the arbiter had got, and so exposes a rollback.
  if (found && is_same_restoration(*found, record_)) {
    version_ = std::max(version_, reply.version);
    tally_ = std::max(tally_, reply.tally.value_or(0));
  }
  if (entry.empty()) {
    if (found) on_evidence(*found);
    // The write that made the record may be answered after a request that only found it.
    const auto earlier = about_last_record_.extract(reply.id);
    if (earlier && earlier.mapped().writes && reply.outcome == ArbiterReply::Outcome::kDone &&
        found == record_)
      vouch(reply, earlier.mapped());
    return;
  }
  const Asked& asked = entry.mapped();
  if (!asked.writes || reply.outcome != ArbiterReply::Outcome::kDone || !found) {
    return judge(found, reply, asked);
  }
  if (*found != record_) adopt(*found, reply.version);
  if (trust_ == Trust::kSound) accounts_for(reply);
  count_lonely_write(reply);
  vouch(reply, asked);
}

void ArbiterSession::count_lonely_write(const ArbiterReply& reply) {
  if (!reply.tally || reply.version < version_) return;
  const int64_t others = reply.version - *reply.tally;
  lonely_writes_ = std::exchange(others_writes_, others) == others ? lonely_writes_ + 1 : 0;
}

void ArbiterSession::vouch(const ArbiterReply& reply, const Asked& asked) {
  if (trust_ != Trust::kSound) return;
  version_ = std::max(version_, reply.version);
  if (rival_ || doubts_answers_) return;
  vouched_at_ = std::max(vouched_at_, asked.at);
  noted_batch_ = std::max(noted_batch_, asked.noted_batch);
  round_trip_ = clocks_.now - asked.at;
  answered_at_ = std::max(answered_at_, asked.at);
  if (reply.is_late) {
    if (clocks_.now > late_at_ + kReliableAgainAfter) first_late_at_ = clocks_.now;
    late_at_ = clocks_.now;
    // One hiccup delays all the requests that are on their way.
    if (asked.at >= first_late_at_) unreliable_until_ = clocks_.now + kReliableAgainAfter;
  }
  if (clocks_.now > late_at_ + kPromptAgainAfter) in_touch_at_ = std::max(in_touch_at_, asked.at);
}

bool ArbiterSession::is_out_of_touch(Duration interval) const {
  return clocks_.now > in_touch_at_ + interval + kElectionTakes;
}

bool ArbiterSession::is_cut_off(Duration interval) const {
  return clocks_.now > answered_at_ + interval + kElectionTakes;
}

bool ArbiterSession::is_unreliable(Duration interval) const {
  return is_out_of_touch(interval) || clocks_.now < unreliable_until_;
}

void ArbiterSession::judge(const std::optional<Record>& found, const ArbiterReply& reply,
                           const Asked& asked) {
  seen_ = reply.text;
  seen_version_ = reply.version;
  if (!reply.text) return distrust(Trust::kWiped);
  if (!found) return distrust(Trust::kForeign);
  if (found->lineage == record_.lineage) return judge_own_lineage(*found, reply, asked);
  on_evidence(*found);
  if (record_.replaces(*found)) return distrust(Trust::kRolledBack);
  // A history that names an earlier life of this machine's began before this replica did, though a
  // service that was created on an empty arbiter can't list it. It says as little as a wipe does.
  distrust(names_other_life(*found, self_) ? Trust::kWiped : Trust::kForeign);
}

void ArbiterSession::judge_own_lineage(const Record& found, const ArbiterReply& reply,
                                       const Asked& asked) {
  if (found.restoration > record_.restoration && can_follow(found))
    return adopt(found, reply.version);
  // A backup leaves the record only with the epoch.
  const bool lost_backup = found.epoch == record_.epoch && record_.backup && !found.backup;
  const bool is_earlier =
      record_.is_later_than(found) ||
      (lost_backup && found.primary == record_.primary && found.restoration == record_.restoration);
  if (!is_earlier && !can_follow(found)) {
    saw_other_branch_ = true;
    on_evidence(found);
    return distrust(Trust::kForeign);
  }
  const bool went_back = reply.version < asked.least_version ||
                         reply.tally.value_or(asked.least_tally) < asked.least_tally;
  if (is_earlier || went_back || trust_ != Trust::kSound) {
    on_evidence(found);
    // Unless it is our own swap, a later epoch was won from a record that we no longer believe.
    bool forked =
        found.epoch >= record_.epoch && found.primary != record_.primary && found != next_;
    return distrust(forked ? Trust::kForeign : Trust::kRolledBack);
  }
  // A copy that was put out before its first write would otherwise stand by with its old state.
  if (found.names(self_) && (found == record_ || !is_alone()) && !accounts_for(reply)) {
    has_copy_ = true;
    return distrust(Trust::kForeign);
  }
  if (found != record_) {
    adopt(found, reply.version);
    accounts_for(reply);
    return;
  }
  if (asked.knew_of_rival) return distrust(Trust::kForeign);
  shown_record_at_ = clocks_.now;
  if (is_joining() && !writes_are_held_) vouch(reply, asked);
}

// For an answer that shows record(), or in a pair a later one.
bool ArbiterSession::accounts_for(const ArbiterReply& reply) {
  tally_ = std::max(tally_, reply.tally.value_or(0));
  const std::optional<int64_t> count = is_alone() ? reply.version : reply.tally;
  if (!count || !record_.names(self_)) return true;
  const bool was_written = reply.outcome == ArbiterReply::Outcome::kDone;
  // A write may have been refused only for want of this news.
  if (!was_written && *count > own_writes_.known()) asked_at_ = Time::min();
  return own_writes_.on_answer(reply.id, was_written, *count,
                               static_cast<int64_t>(unanswered_writes()));
}

// To adopt a record that doesn't name it costs a replica its state. So that takes one which only
// a replica with that state, or a later one, could have written.
bool ArbiterSession::can_follow(const Record& found) const {
  const auto is_of_pair = [&](const Record& pair) { return pair.names(found.primary); };
  const bool is_restored = found.restoration > record_.restoration;
  if (found == record_ || found == next_ || is_joining() || record_.epoch == 0) return true;
  // Nobody but this replica makes it the primary.
  if (found.primary == self_) return is_restored;
  // Its primary has paired, or gone alone.
  if (record_.stands_by(self_) && found.epoch == record_.epoch && found.primary == record_.primary)
    return !saw_other_branch_;
  if (found.backup == self_) return found.is_later_than(record_);
  if (saw_other_branch_ || partner() == nullptr || found.epoch <= record_.epoch) return false;
  if (record_.stands_by(self_)) return true;  // any spare may have entered the record since
  return found.epoch > record_.epoch + 1 || is_of_pair(record_) || (next_ && is_of_pair(*next_));
}

void ArbiterSession::adopt(const Record& record, int64_t version) {
  if (!is_same_restoration(record, record_)) tally_ = 0;
  if (record.epoch != record_.epoch) epoch_began_at_ = clocks_.now;
  lonely_writes_ = 0;
  noted_batch_ = 0;
  record_ = record;
  version_ = version;
  own_writes_ = is_alone() ? WriteCount(version) : WriteCount();
  trust_ = Trust::kSound;
  next_.reset();
  wanted_since_.reset();
  forked_ = has_copy_ = saw_other_branch_ = partner_awaits_ = false;
  if (rival_ && !is_rival(*rival_)) rival_.reset();
  inquiry_.reset();
  about_last_record_ = std::exchange(unanswered_, {});
  vouched_at_ = asked_at_ = Time::min();
}

void ArbiterSession::distrust(Trust trust) {
  if (rival_) trust = Trust::kForeign;
  vouched_at_ = Time::min();
  forked_ |= trust == Trust::kForeign;
  if (std::exchange(trust_, trust) == trust) return;
  platform_.log(trust == Trust::kWiped ? "The arbiter has lost the pair's record."
                : trust == Trust::kRolledBack
                    ? "The arbiter has been rolled back."
                    : "The arbiter's record is not of this pair's history.");
}

void ArbiterSession::hold_writes(bool held) {
  if (std::exchange(writes_are_held_, held) && !held) asked_at_ = Time::min();
}

bool ArbiterSession::is_held_back() const {
  return writes_are_held_ && trust_ == Trust::kSound &&
         clocks_.now < shown_record_at_ + kElectionTakes;
}

bool ArbiterSession::is_rival(const Record& other) const {
  if (other.names(self_) || record_.is_later_than(other)) return false;
  // A joiner's primary may have changed the list of disks, gone alone, or restored the record,
  // since its welcome.
  if (other.lineage == record_.lineage && other.epoch == record_.epoch &&
      other.primary == record_.primary &&
      (is_joining() ||
       (other.restoration == record_.restoration && other.standby == record_.standby)))
    return false;
  const bool shares_epoch = other.lineage == record_.lineage && other.primary != record_.primary;
  return other.is_later_than(record_) || shares_epoch;
}

// As a rule the arbiter's next answer brings the same news. If it doesn't, it has forgotten them.
void ArbiterSession::on_evidence(const Record& record) {
  if (record.lineage == record_.lineage)
    greatest_restoration_ = std::max(greatest_restoration_, record.restoration);
  for (const Predecessor& ended : record.predecessors) {
    if (ended.lineage == record_.lineage)
      greatest_restoration_ = std::max(greatest_restoration_, ended.restoration);
  }
  if (!is_rival(record) || (rival_ && !record.is_later_than(*rival_))) return;
  yield_to(record);
}

void ArbiterSession::yield_to(const Record& rival) {
  rival_ = rival;
  vouched_at_ = asked_at_ = Time::min();
  if (trust_ != Trust::kSound) distrust(Trust::kForeign);
}

void ArbiterSession::on_living_replica(const Member& witness, const Record& theirs) {
  on_evidence(theirs);
  // A machine of this record has since been restarted, and taken up another history.
  const bool is_unrelated = theirs.lineage != record_.lineage && !record_.replaces(theirs);
  if (is_unrelated && !rival_ && names_other_life(record_, witness)) yield_to(theirs);
}

// One that has found this very record has outlived the writing of it.
void ArbiterSession::on_notice(const Testimony& notice) {
  const Record& theirs = notice.record.value();
  notice.found == record_ ? on_living_replica(notice.witness, theirs) : on_evidence(theirs);
}

bool ArbiterSession::on_testimony(const Testimony& testimony) {
  const Record& theirs = testimony.record.value();
  on_living_replica(testimony.witness, theirs);
  if (partner() == nullptr || testimony.witness != *partner()) return false;
  // The partner has put it out, with all that it had released, and the arbiter has the partner's
  // record. So the arbiter has lost nothing that matters.
  const bool is_put_out = is_same_restoration(theirs, record_) && theirs.is_later_than(record_) &&
                          theirs.primary != self_ && theirs.backup != self_;
  if (trust_ != Trust::kSound && is_put_out && !has_copy_ && !testimony.has_lost_record &&
      theirs == found()) {
    tally_ = 0;
    adopt(theirs, seen_version_);
  }
  if (!theirs.names(self_)) return false;
  // As its heartbeats would say, if they were heard. Its arbiter may not be this replica's.
  if (testimony.has_lost_record && theirs.primary == testimony.witness &&
      theirs.restoration >= record_.restoration)
    give_up_on_record();
  if (has_missed_place_as_standby(testimony)) {
    const Trust trust = forked_ ? Trust::kRolledBack : trust_;
    adopt(theirs, version_);
    trust_ = trust;
  }
  if ((theirs == record_ || theirs == next_) &&
      testimony.awaited_restoration == record_.restoration + 1) {
    partner_awaits_ = true;
    partner_testified_at_ = clocks_.now;
  }
  return true;
}

// The partner has put this replica out, and both have seen the arbiter lose that record. The
// partner can restore it only on the promise of a replica that holds it too. A write of this
// replica's own, or an operator's revival, must first run its course.
bool ArbiterSession::has_missed_place_as_standby(const Testimony& partners) const {
  const Record& theirs = partners.record.value();
  // That very record passes for another history's, if it was read only after the loss was known.
  const bool is_only_branch = !forked_ || (theirs == found() && !saw_other_branch_ && !has_copy_);
  return trust_ != Trust::kSound && is_only_branch && partners.has_lost_record &&
         theirs.lineage == record_.lineage && theirs.is_later_than(record_) &&
         theirs.primary == partners.witness && theirs.stands_by(self_) &&
         unanswered_writes() == 0 && !is_inquired_of();
}

// One answer is enough. The swap would only queue behind any further write.
void ArbiterSession::prepare_to_swap() {
  if (arbiter_answers()) asked_at_ = clocks_.now;
}

bool ArbiterSession::arbiter_answers() {
  if (!wanted_since_) {
    wanted_since_ = clocks_.now;
    asked_at_ = Time::min();
  }
  return vouched_at_ >= *wanted_since_;
}

void ArbiterSession::swap(Record next) {
  ABREAST_CHECK(!next_);
  next_ = std::move(next);
  asked_at_ = Time::min();
}

bool ArbiterSession::has_lost_strike() const {
  if (!next_ || trust_ == Trust::kSound || forked_ || !record_.backup) return false;
  const auto is_listed = [&](const Disk& disk) { return record_.disk_of(disk.machine) != nullptr; };
  return next_->epoch == record_.epoch && next_->backup == record_.backup &&
         next_->disks.size() < record_.disks.size() && std::ranges::all_of(next_->disks, is_listed);
}

Record ArbiterSession::with_only(const Member& primary, const std::string& reason) const {
  Record next = record_;
  ++next.epoch;
  next.primary = primary;
  next.backup.reset();
  next.standby.reset();
  next.reason = reason;
  return next;
}

Record ArbiterSession::exchanged() const {
  Record next = with_only(record_.backup.value_or(Member{}), kSwitchoverReason);
  next.backup = record_.primary;
  return next;
}

// A swap of our own is settled only by the arbiter.
void ArbiterSession::on_exchanged(int64_t version) {
  if (!next_ && trust_ == Trust::kSound) adopt(exchanged(), version);
}

uint64_t ArbiterSession::restoration_needed() const {
  return trust_ == Trust::kRolledBack ? record_.restoration + 1 : 0;
}

void ArbiterSession::on_restoration_needed(uint64_t restoration) {
  if (restoration > record_.restoration) give_up_on_record();
}

void ArbiterSession::give_up_on_record() {
  if (trust_ != Trust::kSound) return;
  seen_ = encode_record(record_);
  distrust(Trust::kRolledBack);
}

// The answer to a swap may yet come, and begin an epoch.
uint64_t ArbiterSession::awaited_restoration() const {
  return trust_ == Trust::kSound || forked_ || next_ ? 0 : record_.restoration + 1;
}

// Even if the arbiter seems sound to the backup: it may not be the same one.
uint64_t ArbiterSession::restoration_to_await() const {
  bool needed = trust_ == Trust::kWiped || trust_ == Trust::kRolledBack;
  return needed ? record_.restoration + 1 : 0;
}

void ArbiterSession::on_primary_heard(uint64_t restoration_to_await) {
  if (next_) return;
  if (inquiry_) inquiry_->began_at = clocks_.awake;
  if (restoration_to_await <= record_.restoration) return;
  record_.restoration = restoration_to_await - 1;  // it may have missed one
  if (trust_ != Trust::kSound) return;
  unanswered_.clear();
  distrust(Trust::kWiped);
}

void ArbiterSession::on_backup_heard(uint64_t awaited_restoration) {
  partner_awaits_ |= awaited_restoration == record_.restoration + 1;
}

// Only a replica that the record names can win the next epoch, and a swap whose outcome is unknown
// may have named one. A backup can never be sure: its primary may have restored the record and gone
// on alone, and the arbiter have lost that too. But one whose own swap is unsettled has promised
// nothing, so its primary can't have. It then restores that swap, on the primary's promise.
ArbiterSession::Standing ArbiterSession::inquire(bool may_revive) {
  if (forked_) return Standing::kMayBeStale;
  const bool leads = next_.value_or(record_).primary == self_;
  const bool has_promise =
      partner_awaits_ &&
      (record_.primary == self_ || clocks_.now < partner_testified_at_ + kPrimarysPromiseLasts);
  if (leads && (partner() == nullptr || has_promise)) return Standing::kLatest;
  if (!is_inquired_of() || (may_revive && !inquiry_->may_revive))
    inquiry_ = {.began_at = clocks_.awake, .may_revive = may_revive};
  inquiry_->asked_at = clocks_.awake;
  bool waiting = clocks_.awake < inquiry_->began_at + kPartnerAnswersWithin;
  return waiting ? Standing::kAwaitsPartner : Standing::kMayBeStale;
}

bool ArbiterSession::is_inquired_of() const {
  return inquiry_ && clocks_.awake <= inquiry_->asked_at + kPartnerAnswersWithin;
}

uint64_t ArbiterSession::restoration_to_testify() const {
  return is_inquired_of() && inquiry_->may_revive ? 0 : awaited_restoration();
}

// It must count as later than whatever it is revived in spite of.
void ArbiterSession::revive() {
  Record revived = with_only(self_, kRevivedReason);
  revived.disks.clear();  // their states would come back with their connections
  revived.restoration = std::max(revived.restoration, greatest_restoration_);
  write_back(std::move(revived));
}

void ArbiterSession::write_back(Record record) {
  if (trust_ == Trust::kSound || unanswered_writes() > 0) return;
  ++record.restoration;
  ask({.kind = seen_ ? ArbiterRequest::Kind::kSwap : ArbiterRequest::Kind::kCreate,
       .expected = seen_.value_or(""),
       .next = encode_record(record)});
}

}  // namespace abreast::replica
