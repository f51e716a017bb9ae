#include "replica/seat.h"

#include <utility>

#include "base/check.h"
#include "replica/history.h"

namespace abreast::replica {
namespace {

// When it is urgent, a request that failed is followed at once, and one that hangs is overtaken.
constexpr Duration kRetryAfter = 10ms;
constexpr Duration kOvertakeAfter = 60ms;
constexpr Duration kForgetAfter = 2s;
constexpr size_t kMaxUnanswered = 8;

}  // namespace

Seat::Seat(Machine& machine, const Clocks& clocks, uint64_t& last_request_id, Record record,
           int64_t version)
    : machine_(machine),
      clocks_(clocks),
      last_request_id_(last_request_id),
      record_(std::move(record)),
      version_(version) {}

void Seat::advance(Duration interval) {
  std::erase_if(unanswered_,
                [&](const auto& entry) { return entry.second.at + kForgetAfter < clocks_.now; });
  if (trust_ == Trust::kSound && (next_ || wanted_since_)) {
    interval = unanswered_.empty() ? kRetryAfter : kOvertakeAfter;
  }
  if (clocks_.now < asked_at_ + interval || unanswered_.size() >= kMaxUnanswered) return;
  if (trust_ != Trust::kSound) return ask({.kind = ArbiterRequest::Kind::kRead});
  ask({.kind = ArbiterRequest::Kind::kSwap,
       .expected = encode_record(record_),
       .least_version = version_,
       .next = encode_record(next_.value_or(record_))});
}

void Seat::ask(ArbiterRequest request) {
  request.id = ++last_request_id_;
  asked_at_ = clocks_.now;
  unanswered_[request.id] = {clocks_.now, version_, request.kind != ArbiterRequest::Kind::kRead};
  machine_.ask_arbiter(request);
}

void Seat::on_reply(const ArbiterReply& reply) {
  auto entry = unanswered_.extract(reply.id);
  if (entry.empty() || reply.outcome == ArbiterReply::Outcome::kUnknown) return;
  const Asked& asked = entry.mapped();
  auto found = reply.text ? decode_record(*reply.text) : std::nullopt;
  if (!asked.writes || reply.outcome != ArbiterReply::Outcome::kDone || !found) {
    return judge(found, reply, asked);
  }
  if (*found != record_) adopt(*found, reply.version);
  if (trust_ != Trust::kSound) return;
  version_ = std::max(version_, reply.version);
  vouched_at_ = std::max(vouched_at_, asked.at);
}

void Seat::judge(const std::optional<Record>& found, const ArbiterReply& reply,
                 const Asked& asked) {
  seen_ = reply.text;
  if (!reply.text) return distrust(Trust::kWiped);
  if (!found || found->lineage != record_.lineage) return distrust(Trust::kForeign);
  if (found->restoration > record_.restoration) return adopt(*found, reply.version);
  // A backup leaves the record only with the epoch. The version may not tell, because a joiner that
  // still holds the older record goes on writing it.
  bool lost_backup = found->epoch == record_.epoch && record_.backup && !found->backup;
  bool went_back = found->restoration < record_.restoration || found->epoch < record_.epoch ||
                   lost_backup || reply.version < asked.least_version;
  if (went_back || trust_ != Trust::kSound) {
    // Unless it is our own swap, a later epoch was won from a record that we no longer believe.
    bool forked =
        found->epoch >= record_.epoch && found->primary != record_.primary && found != next_;
    return distrust(forked ? Trust::kForeign : Trust::kRolledBack);
  }
  if (*found != record_) adopt(*found, reply.version);
}

void Seat::adopt(const Record& record, int64_t version) {
  record_ = record;
  version_ = version;
  trust_ = Trust::kSound;
  next_.reset();
  wanted_since_.reset();
  unanswered_.clear();  // they were about the old record
  vouched_at_ = asked_at_ = Time::min();
}

void Seat::distrust(Trust trust) {
  vouched_at_ = Time::min();
  if (std::exchange(trust_, trust) == trust) return;
  distrusted_at_ = clocks_.now;
  machine_.log(trust == Trust::kWiped ? "The arbiter has lost the pair's record."
               : trust == Trust::kRolledBack
                   ? "The arbiter has been rolled back."
                   : "The arbiter's record is not of this pair's history.");
}

bool Seat::arbiter_answers() {
  if (!wanted_since_) {
    wanted_since_ = clocks_.now;
    asked_at_ = Time::min();
  }
  return vouched_at_ >= *wanted_since_;
}

void Seat::swap(Record next) {
  ABREAST_CHECK(!next_);
  next_ = std::move(next);
  asked_at_ = Time::min();
}

Record Seat::with_only(const Member& primary, const std::string& reason) const {
  return {record_.lineage, record_.restoration, record_.epoch + 1, primary, std::nullopt, reason};
}

Record Seat::exchanged() const {
  return {record_.lineage,   record_.restoration,
          record_.epoch + 1, record_.backup.value_or(Member{}),
          record_.primary,   kSwitchoverReason};
}

// A swap of our own is settled only by the arbiter.
void Seat::on_exchanged(int64_t version) {
  if (!next_ && trust_ == Trust::kSound) adopt(exchanged(), version);
}

uint64_t Seat::restoration_needed() const {
  return trust_ == Trust::kRolledBack ? record_.restoration + 1 : 0;
}

void Seat::on_restoration_needed(uint64_t restoration) {
  if (trust_ != Trust::kSound || restoration <= record_.restoration) return;
  seen_ = encode_record(record_);
  distrust(Trust::kRolledBack);
}

void Seat::restore() {
  if (trust_ == Trust::kSound) return;
  bool writing = std::ranges::any_of(unanswered_, [](auto& entry) { return entry.second.writes; });
  if (writing) return;
  Record restored = next_.value_or(record_);
  ++restored.restoration;
  ask({.kind = seen_ ? ArbiterRequest::Kind::kSwap : ArbiterRequest::Kind::kCreate,
       .expected = seen_.value_or(""),
       .next = encode_record(restored)});
}

}  // namespace abreast::replica
