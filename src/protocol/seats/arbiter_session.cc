#include "protocol/seats/arbiter_session.h"

#include <utility>

#include "base/check.h"
#include "protocol/seats/seating.h"

namespace abreast::replica {
namespace {

// When it is urgent, a request that failed is followed at once, and one that hangs is overtaken.
constexpr Duration kRetryAfter = 10ms;
constexpr Duration kOvertakeAfter = 60ms;
constexpr Duration kLookEveryWhileUnsound = 100ms;
constexpr Duration kForgetAfter = 2s;
constexpr Duration kElectionTakes = 1s;
// A takeover needs several answers in a row, so a lucky one among late ones shows nothing.
constexpr Duration kPromptAgainAfter = 600ms;
// Once lateness has recurred, even a few prompt seconds may be luck.
constexpr Duration kReliableAgainAfter = 5s;
constexpr size_t kMaxUnanswered = 8;

bool names_other_life(const Record& record, const Member& living) {
  const auto is_other_life = [&](const Member& member) {
    return member.name == living.name && member.address == living.address &&
           member.incarnation != living.incarnation;
  };
  return record.epoch > 0 &&
         (is_other_life(record.primary) || (record.backup && is_other_life(*record.backup)));
}

}  // namespace

ArbiterSession::ArbiterSession(Environment& environment, Seats& seats, const Clocks& clocks,
                               uint64_t& last_request_id, Member self, Record record,
                               int64_t version)
    : environment_(environment),
      seats_(seats),
      clocks_(clocks),
      last_request_id_(last_request_id),
      self_(std::move(self)),
      record_(std::move(record)),
      version_(version) {
  seats_.drop_claim();
  seats_.follow(record_);
  if (is_replica() || record_.epoch == 0) state_ = record_.end_of_epoch();
}

void ArbiterSession::follow_seats() {
  if (seats_.successor() && !overrules_) meet_later(*seats_.successor());
  if (Stamp::of(seats_.record().value()).is_later_than(Stamp::of(record_)))
    meet_later(*seats_.record());
  if (stage_ == Stage::kClaiming) {
    if (seats_.claim() == Seats::Claim::kWon) {
      begin(Stage::kWriting, seats_.claimed(next_));
    } else if (seats_.claim() == Seats::Claim::kNone || seats_.claim() == Seats::Claim::kStale) {
      is_stale_ = seats_.claim() == Seats::Claim::kStale;
      seats_.drop_claim();
      stage_ = Stage::kSettled;
      overrules_ = false;
    }
  }
  if (record_.primary == self_ && trust() != Trust::kForeign) keep_seats();
}

// It may replace an arbiter's record that is behind only if a seat backs the epoch.
bool ArbiterSession::write_is_stuck() const {
  return is_writing() && Stamp::of(next_).shares_epoch_with(Stamp::of(record_)) && !overrules_ &&
         trust() == Trust::kBehind && seats_.epoch_is_spoilt() && !seats_.may_restore_record();
}

// A claim that has no vote may be waiting for just that seat, and its role will make it again.
void ArbiterSession::keep_seats() {
  if (write_is_stuck()) {
    has_given_up_write_ = true;
    stage_ = Stage::kSettled;
  }
  const bool is_free = !swapping() || (seats_.claim() == Seats::Claim::kAsking && !is_writing());
  // No seat backs a spoilt epoch, so only a new one can replace an arbiter's record that is behind.
  const bool is_sound = trust() == Trust::kSound;
  if (!is_free || clocks_.now > (is_sound ? vouched_at_ : shown_at_) + kElectionTakes) return;
  const bool has_second = std::ranges::any_of(seats_.others(), &OtherSeat::counts);
  if (is_sound && !has_given_up_write_ &&
      (seats_.wanted_seats() || (record_.serves_alone && has_second))) {
    Record next = record_;
    ++next.revision;
    next.seats = seats_.wanted_seats().value_or(record_.seats);
    next.serves_alone &= !has_second;
    seats_.drop_claim();
    seats_.note_proposed(next.seats);
    begin(Stage::kSeating, std::move(next));
  } else if (!swapping() && (seats_.epoch_is_spoilt() || has_given_up_write_) && !is_stale_) {
    Record next = with_only(self_, "no second seat could back the last epoch");
    next.standby = record_.backup ? record_.backup : record_.standby;
    swap(std::move(next));
  }
}

void ArbiterSession::advance(Duration interval) {
  std::erase_if(unanswered_,
                [&](const auto& entry) { return entry.second.at + kForgetAfter < clocks_.now; });
  const bool may_write = overrules_ ? stage_ != Stage::kClaiming
                                    : trust() == Trust::kSound || (trust() == Trust::kBehind &&
                                                                   seats_.may_restore_record());
  if (trust() != Trust::kSound) interval = std::min(interval, kLookEveryWhileUnsound);
  if (may_write && (is_writing() || (wanted_since_ && !swapping())))
    interval = unanswered_.empty() ? kRetryAfter : kOvertakeAfter;
  if (clocks_.now < asked_at_ + interval || unanswered_.size() >= kMaxUnanswered) return;
  if (may_write && (is_writing() || is_replica() || record_.epoch == 0)) return write();
  ask({.kind = ArbiterRequest::Kind::kLook, .expected = encode_record(record_)});
}

void ArbiterSession::write() {
  const std::optional<std::string> old = trust_ == Trust::kSound ? encode_record(record_) : seen_;
  ask({.kind = old ? ArbiterRequest::Kind::kSwap : ArbiterRequest::Kind::kCreate,
       .expected = old.value_or(""),
       .next = encode_record(is_writing() ? next_ : record_)});
}

void ArbiterSession::ask(ArbiterRequest request) {
  request.id = ++last_request_id_;
  asked_at_ = clocks_.now;
  unanswered_[request.id] = {clocks_.now, Stamp::of(record_),
                             request.kind != ArbiterRequest::Kind::kLook};
  environment_.ask_arbiter(request);
}

void ArbiterSession::on_reply(const ArbiterReply& reply) {
  const auto entry = unanswered_.extract(reply.id);
  if (reply.outcome == ArbiterReply::Outcome::kUnknown) return;
  const std::optional<Record> found = reply.text ? decode_record(*reply.text) : std::nullopt;
  if (found && is_writing() && *found == next_) {
    adopt(*found);
  } else if (found && (found->is_later_than(record_) || has_forked(*found, record_, self_.name))) {
    meet_later(*found);
  }
  // An answer about the last record may be older than this one.
  if (entry && (found == record_ || entry.mapped().record == Stamp::of(record_)))
    judge(found, reply, entry.mapped());
}

void ArbiterSession::judge(const std::optional<Record>& found, const ArbiterReply& reply,
                           const Asked& asked) {
  seen_ = reply.text;
  if (found == record_) {
    if (std::exchange(trust_, Trust::kSound) != Trust::kSound)
      environment_.log("The arbiter has the pair's record again.");
    overrules_ &= swapping();
    if (reply.version < version_ && asked.at > version_seen_at_) seats_.doubt_arbiter();
    version_ = reply.version;
    version_seen_at_ = clocks_.now;
    if (asked.writes ? reply.outcome == ArbiterReply::Outcome::kDone : !is_replica())
      vouch(reply, asked);
    return;
  }
  // A history that names an earlier life of this machine's began before this replica did, though a
  // service that was created on an empty arbiter can't list it.
  const bool is_behind =
      !reply.text || (found && (record_.is_later_than(*found) ||
                                (found->lineage != record_.lineage && !found->replaces(record_) &&
                                 names_other_life(*found, self_))));
  if (is_behind) shown_at_ = std::max(shown_at_, asked.at);
  answered_at_ = std::max(answered_at_, asked.at);
  distrust(is_behind ? Trust::kBehind : Trust::kForeign);
}

void ArbiterSession::vouch(const ArbiterReply& reply, const Asked& asked) {
  vouched_at_ = std::max(vouched_at_, asked.at);
  shown_at_ = std::max(shown_at_, asked.at);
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

// To take up a record that doesn't name it costs a replica its state. Two seats have shown that a
// later epoch has all of that, but an operator's word shows nothing.
void ArbiterSession::meet_later(const Record& record) {
  const bool is_by_seats =
      record.lineage == record_.lineage && record.restoration == record_.restoration;
  const bool was_partners = record.lineage == record_.lineage && record_.names(record.primary);
  const bool has_told_nobody =
      state_ == store::Position{} ||
      (record_.epoch == 1 && record_.seats.size() == 1 && seats_.needs_second());
  const bool has_all = (is_by_seats || was_partners || record.names(self_)) &&
                       !record.branches_before(record_, state_);
  if ((has_all || has_told_nobody) && !has_forked(record, record_, self_.name))
    return adopt(record);
  if (rival_ && !record.is_later_than(*rival_)) return;
  if (!rival_) environment_.log("An operator has had the service go on without this replica.");
  rival_ = record;
  seats_.learn(record);
  // The operator who gave this replica its order had not seen that revival.
  if (is_writing() && record.lineage == next_.lineage && record.restoration >= next_.restoration)
    overrules_ = false;
  if (!overrules_) stage_ = Stage::kSettled;
}

void ArbiterSession::adopt(const Record& record) {
  if (!Stamp::of(record).shares_epoch_with(Stamp::of(record_))) {
    epoch_began_at_ = clocks_.now;
    vouched_at_ = Time::min();
  }
  if (is_reviving() && record == next_) has_gone_back_ = false;
  record_ = record;
  seats_.drop_claim();
  seats_.follow(record_);
  if (is_replica() && !has_gone_back_) state_ = record_.end_of_epoch();
  trust_ = Trust::kSound;
  stage_ = Stage::kSettled;
  rival_.reset();
  wanted_since_.reset();
  is_stale_ = overrules_ = has_given_up_write_ = false;
  asked_at_ = Time::min();
}

void ArbiterSession::distrust(Trust trust) {
  vouched_at_ = Time::min();
  if (std::exchange(trust_, trust) == trust) return;
  touch_now();
  environment_.log(trust == Trust::kForeign ? "The arbiter's record is not of this pair's history."
                   : seen_                  ? "The arbiter has been rolled back."
                                            : "The arbiter has lost the pair's record.");
}

// Its primary may yet clear commits without it.
void ArbiterSession::note_installed(uint64_t batch) {
  state_ = std::max(state_, store::Position{record_.restoration, record_.epoch, batch});
}

void ArbiterSession::note_gone_back() {
  has_gone_back_ = true;
  stage_ = Stage::kSettled;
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
  return shown_at_ >= *wanted_since_ && trust() != Trust::kForeign;
}

void ArbiterSession::begin(Stage stage, Record next) {
  stage_ = stage;
  next_ = std::move(next);
  if (is_writing()) touch_now();
}

void ArbiterSession::swap(Record next) {
  ABREAST_CHECK(!swapping());
  if (is_disowned()) return;
  if (next.epoch != record_.epoch) {
    seats_.claim(state_);
    return begin(Stage::kClaiming, std::move(next));
  }
  ABREAST_CHECK(record_.primary == self_ && next.seats == record_.seats);
  if (has_given_up_write_) return;
  next.revision = record_.revision + 1;
  begin(Stage::kWriting, seats_.with_disks(std::move(next)));
}

void ArbiterSession::withdraw_claim() {
  never_mind();
  if (stage_ != Stage::kClaiming || seats_.claim() != Seats::Claim::kAsking || overrules_ ||
      next_.serves_alone)
    return;
  seats_.drop_claim();
  stage_ = Stage::kSettled;
}

bool ArbiterSession::is_silenced_by_swap() const {
  return (swapping() && stage_ != Stage::kSeating) || seats_.has_promised_later() || is_stale_;
}

Record ArbiterSession::with_only(const Member& primary, const std::string& reason) const {
  Record next = record_;
  ++next.epoch;
  next.revision = 0;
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

// Its word of the record is on its way too, but its next message may not wait for that.
void ArbiterSession::on_exchanged(uint64_t epoch, int64_t version) {
  if (swapping() || trust() == Trust::kForeign) return;
  Record next = exchanged();
  next.epoch = epoch;
  version_ = version;
  version_seen_at_ = clocks_.now;
  adopt(seats_.with_disks(std::move(next)));
}

// A state that is known to be stale is accepted as this machine's disk has it.
Record ArbiterSession::forked(const std::string& reason) const {
  const Stock& own = seats_.own_word().stock;
  Record next = with_only(self_, reason);
  next.fork = {state_, self_.incarnation, own.floor <= state_ ? own.floor : own.log};
  // No seat has been taken since its last fork, so the others' states are still from before that.
  if (record_.seats.size() == 1 && record_.fork.incarnation == self_.incarnation)
    next.fork.state = record_.fork.state;
  return next;
}

// A swap that is on its way can only be outdone by this one.
void ArbiterSession::serve_alone() {
  if (is_disowned() || record_.serves_alone || (swapping() && next_.serves_alone)) return;
  Record next = forked("an operator let one machine serve alone");
  next.serves_alone = true;
  seats_.claim_alone(state_);
  begin(Stage::kClaiming, std::move(next));
}

bool ArbiterSession::overrule() {
  overrules_ |= !is_disowned() && seats_.may_restore_record();
  return overrules_;
}

// It must count as later than whatever it is revived in spite of.
void ArbiterSession::revive() {
  if (is_reviving()) return;
  uint64_t greatest = record_.restoration;
  for (const std::optional<Record>& other : {found(), rival_, seats_.record()}) {
    if (other) greatest = std::max(greatest, other->restoration_of(record_.lineage));
  }
  Record revived = forked(kRevivedReason);
  overrules_ = true;
  seats_.claim_revival(greatest + 1);
  begin(Stage::kClaiming, std::move(revived));
}

}  // namespace abreast::replica
