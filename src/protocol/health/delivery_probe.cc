#include "protocol/health/delivery_probe.h"

#include <utility>

#include "protocol/flow/tuning.h"
#include "protocol/wire/mount_address.h"

namespace abreast::replica {
namespace {

constexpr size_t kMaxAwaited = 1 << 14;

}  // namespace

void DeliveryProbe::advance(const Situation& situation) {
  now_ = situation.now;
  // Silence means nothing unless the backup is sending, and by the way that is being tried.
  if (!situation.backup_may_send || situation.backup_detours != wants_detour()) {
    if (state_ != State::kDetouring) enter(state_, length_);
    return;
  }
  if (state_ == State::kSettling) return settle();
  if (listens()) return listen(situation);
  if (now_ < entered_at_ + length_) return;
  if (state_ == State::kResting && situation.repeats != repeats_) {
    enter(State::kListening, tuning::kClientsReplyWithin);
  } else if (state_ == State::kDetouring && !situation.has_backlog) {
    enter(State::kSettling, tuning::kRepliesSettleWithin);
  }
}

// A reply shows nothing yet, but a busy service's silence does. Clients are waiting, and on a tight
// network for more than twice as long as the try lasts, so that silence counts towards the verdict.
void DeliveryProbe::settle() {
  if (std::exchange(is_heard_, false)) quiet_since_ = now_;
  if (now_ < entered_at_ + length_) return;
  const Duration counted = awaited_.size() >= tuning::kManyClients
                               ? std::min(now_ - quiet_since_, tuning::kMostSilenceCarriedOver)
                               : Duration{};
  enter(State::kListening, tuning::kClientsReplyWithin);
  entered_at_ -= counted;
}

void DeliveryProbe::listen(const Situation& situation) {
  // Replies that the primary pushes back must not pass for silence.
  const Duration longest_grace = std::max(tuning::kLongestGrace, situation.hold_limit);
  grace_ = std::max(grace_, std::min(situation.transit, longest_grace));
  if (situation.congested)
    grace_ = std::max(grace_, std::min(now_ - entered_at_, tuning::kLongestGraceWhenCongested));
  // A full network is given no more work, and has clients enough that reply unasked.
  asks_ = !situation.congested && now_ >= entered_at_ + tuning::kAskClientsAfter;
  Time since = entered_at_ + grace_;
  // A few clients may each have lost a segment, and so ignore keepalives until it is sent again.
  if (!awaited_.empty() && awaited_.size() < tuning::kFewClients)
    since = std::max(since, first_awaited_at_ + tuning::kRepeatComesWithin);
  if (!is_heard_ && now_ < since + length_) return;

  repeats_ = situation.repeats;
  // If nobody was there to reply, the next client to come would be no evidence for the detour.
  if (state_ == State::kListening && !is_heard_ && situation.has_connections) {
    had_bytes_to_resend_ = detour_brought_bytes_ = false;
    enter(State::kTryingDetour, tuning::kClientsReplyWithin);
  } else if (state_ == State::kTryingDetour && is_heard_) {
    if (++rescues_ == 1) doubted_since_ = now_;
    enter(State::kDetouring, std::clamp(tuning::kDetourPerDoubt * (now_ - doubted_since_),
                                        tuning::kFirstDetour, tuning::kLongestDetour));
  } else {
    rescues_ = 0;
    enter(is_heard_ ? State::kResting : State::kFutile, tuning::kRepliesSettleWithin);
  }
}

void DeliveryProbe::enter(State state, Duration length) {
  state_ = state;
  entered_at_ = quiet_since_ = now_;
  length_ = length;
  grace_ = {};
  is_heard_ = asks_ = false;
  if (!awaited_.empty()) awaited_ = decltype(awaited_)(0, awaited_.hash_function());
}

void DeliveryProbe::on_backup_gone() {
  enter(doubts_backup() ? State::kSettling : State::kResting, tuning::kRepliesSettleWithin);
}

void DeliveryProbe::on_output(const lockstep::Report& report, Bytes payload) {
  if (report.is_datagram()) return;  // nothing acknowledges it
  const size_t length = payload.size() + (report.has(wire::kSyn | wire::kFin) ? 1 : 0);
  if (length != 0 && !wire::is_mount(report.tuple.client) && awaited_.size() < kMaxAwaited) {
    if (awaited_.empty()) first_awaited_at_ = std::min(now_, entered_at_ + length_);
    awaited_.try_emplace(report.tuple, report.sequence + length);
  }
}

void DeliveryProbe::on_segment(const wire::Segment& segment) {
  auto found = awaited_.find({segment.source, segment.source_port, segment.destination_port});
  const bool acknowledges = found != awaited_.end() && segment.has(wire::kAck) &&
                            segment.ack.distance_from(found->second) < wire::kBeyondAnyWindowBytes;
  is_heard_ |= acknowledges;
  detour_brought_bytes_ |= acknowledges && state_ == State::kTryingDetour;
}

}  // namespace abreast::replica
