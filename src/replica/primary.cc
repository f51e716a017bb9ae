// The primary's data path. Its dealings with the record and its backup are in primary_seat.cc,
// its part in a switchover in primary_switchover.cc, and what it reports in primary_status.cc.
#include "replica/primary.h"

#include <fmt/core.h>

namespace abreast::replica {
namespace {

// Beyond this much held output, input is pushed back.
constexpr size_t kMaxHeldBytes = 64 << 20;
constexpr Duration kLookForStuckEvery = 50ms;
constexpr Duration kClientsQuietAfter = 3s;
constexpr Duration kGuestIsBusyAfter = 50ms;
constexpr Duration kSlowedTick = 500ms;
constexpr Duration kRetrySendingAfter = 100us;
constexpr Duration kTouchEveryAlone = 100ms;

lockstep::Comparator first_comparator(Replica& replica) {
  if (replica.turn && replica.turn->comparator) return std::move(*replica.turn->comparator);
  return {replica.client_side, replica.settings.max_connections};
}

}  // namespace

Primary::Primary(Replica& replica)
    : Role(replica),
      guest_(*replica.guest),
      seat_(*replica.seat),
      batcher_(replica),
      comparator_(first_comparator(replica)),
      first_batch_(guest_.last_fed() + 1),
      founding_(seat_.record().epoch == 0),
      has_listened_(!founding_) {
  replica.turn ? inherit(*replica.turn) : replica.machine.hang_up();
  guest_.set_follows(false);
  if (guest_.parked()) guest_.resume();
  if (!founding_) {
    takeover_.emplace(seat_.record().epoch, replica.primary_heard_at,
                      replica.client_side.resets_sent());
  }
}

Time Primary::advance() {
  const Clocks& clocks = replica_.clocks;
  ClientSide& clients = replica_.client_side;
  guest_.pump();
  keep_seat();
  if (successor()) return clocks.now;
  seat_.advance(seat_.record().backup ? replica_.settings.touch_interval : kTouchEveryAlone);
  clients.set_vote(vote_until());
  clients.announce();
  aftermath_.advance(clocks.now,
                     clients.has_vote() && batcher_.guest_stuck_for() < kGuestIsBusyAfter);

  Time next = clocks.now + replica_.settings.heartbeat;
  Sickness sick = sickness();
  bool paused = handover_ != Handover::kNone;
  if (peer_) {
    next = peer_->beat(checkpointer_ ? checkpointer_->last_cut() : 0, sick,
                       paused || wants_to_hand_over());
  }
  if (peer_ && clients.has_vote()) {
    clients.probe_witness();
  } else {
    clients.excuse_witness();
  }
  if (clocks.now >= next_look_for_stuck_) {
    next_look_for_stuck_ = clocks.now + kLookForStuckEvery;
    comparator_.look_for_stuck(clocks.awake);
  }

  if (!comparator_.divergences().empty()) note_miscompares();
  troubles_.advance();
  if (!paused) next = std::min(next, keep_briefing());
  bool may_checkpoint = checkpointer_ && sick == Sickness::kNone && !seat_.swapping() && !paused;
  if (may_checkpoint && may_hand_over()) checkpointer_->request();
  if (may_checkpoint) next = std::min(next, checkpointer_->advance());
  if (first_batch_due_) {
    // What a promoted guest sends again must not fall into the moment before the vote is in.
    // Nor may input reach an old primary before it knows that it is the backup.
    bool needs_joiner = replica_.settings.pause_when_alone && !seat_.record().backup;
    first_batch_due_ = !founding_ && !clients.has_vote() && !needs_joiner;
    if (!first_batch_due_) issue_batch(first_batch_flags_);
  } else if (may_checkpoint && checkpointer_->wants_cut() && !troubles_.delays_cut()) {
    cut();
  } else if (!batcher_.empty() || (takes_input() && clocks.now >= next_tick())) {
    issue_batch(0);
  }
  if (takes_input()) next = std::min(next, next_tick());

  if (clients.has_vote()) {
    comparator_.release(clocks.now);
    if (takeover_ && started()) takeover_->serving(clocks.now, clients.resets_sent());
    if (comparator_.has_output()) next = std::min(next, clocks.now + kRetrySendingAfter);
  }
  if (handover_ == Handover::kDraining) {
    aftermath_.end();  // no ACK may be left behind
    yield_if_drained();
    next = std::min(next, clocks.now + kRetrySendingAfter);
  }
  return next;
}

size_t Primary::held_bytes() const {
  return comparator_.held_bytes() + (checkpointer_ ? checkpointer_->held_bytes() : 0);
}

// Without a vote the guest gets no batches, so its connections can't time out during an outage.
bool Primary::takes_input() const {
  return replica_.client_side.has_vote() && !first_batch_due_ && batcher_.has_room() &&
         held_bytes() < kMaxHeldBytes && !throttled() && handover_ == Handover::kNone;
}

// A guest without input changes nothing, so the link can catch up with a burst. This counts as lag,
// so if it is needed for long or often, the backup is dropped instead.
bool Primary::throttled() const {
  return checkpointer_ && checkpointer_->outrun_for() > replica_.settings.lag_limit;
}

// A joiner can't compute pages for itself as a running backup can, so it may never catch up with
// work that the server's timers drive. Those can wait a little, as long as no client is waiting
// too.
Time Primary::next_tick() const {
  bool slowed = checkpointer_ && checkpointer_->outruns_joiner() &&
                replica_.clocks.now > batcher_.last_packet_at() + kClientsQuietAfter;
  return slowed ? batcher_.issued_at() + kSlowedTick : batcher_.next_tick();
}

bool Primary::wants_packets() {
  bool wants = (takes_input() && !batcher_.full()) || handover_ == Handover::kYielded;
  if (!wants) replica_.client_side.excuse_witness();
  return wants;
}

void Primary::on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                        Duration waited) {
  if (handover_ == Handover::kYielded) [[unlikely]] {
    return peer_->send(0, Relay{next_hop, packet.bytes});
  }
  aftermath_.on_segment(packet.segment, replica_.clocks.now, waited);
  batcher_.add(next_hop, packet, waited);
}

void Primary::issue_batch(uint8_t flags) {
  auto [header, bytes] = batcher_.issue(flags);
  if (batcher_.mirroring()) peer_->send(checkpointer_->last_cut(), Input{bytes});
  if ((flags & wire::Batch::kCut) != 0) checkpointer_->cut(header, handover_ != Handover::kNone);
}

void Primary::cut() {
  if (may_hand_over()) {
    handover_ = Handover::kDraining;
    replica_.switchover.pause(replica_.clocks.now);
  }
  troubles_.guard(guest_.last_fed() + 1);
  issue_batch(wire::Batch::kCut);
}

void Primary::on_guest_output(const Output& output) {
  // A promoted guest first finishes the old primary's batches. It will report nearly all again.
  if (guest_.consumed() + 1 < first_batch_) {
    return replica_.recent_resets.note(output.report, replica_.clocks.now);
  }
  if (checkpointer_) return checkpointer_->on_guest_output(output);
  comparator_.take(lockstep::kPrimary, output.report, output.payload, replica_.clocks.now);
}

void Primary::on_guest_consumed(const wire::Consumed& consumed) {
  has_listened_ |= consumed.not_listening == 0;
  if (consumed.batch == first_batch_) {
    replica_.switchover.finish(replica_.clocks.now);
    for (const auto& reset : replica_.recent_resets.take_unreleased(replica_.primary_heard_at)) {
      comparator_.take(lockstep::kPrimary, reset, {});
    }
  }
  troubles_.primary_consumed(consumed);
  batcher_.primary_consumed(consumed.batch);
  if (checkpointer_) return checkpointer_->on_guest_consumed(consumed.batch);
  comparator_.consumed(lockstep::kPrimary, consumed.batch);
}

void Primary::on_guest_parked() {
  if (!checkpointer_ || !checkpointer_->on_guest_parked()) guest_.resume();
}

void Primary::on_guest_lost(const std::string& how) {
  if (!seat_.record().backup && !seat_.swapping()) {
    return replica_.machine.fail(fmt::format("The guest {}, and no backup has its state.", how));
  }
  // Hanging up tells the backup at once.
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica yields.", how));
}

bool Primary::on_message(const Message& message) {
  if (!peer_ || peer_->lost()) return false;
  if (message.epoch != peer_->epoch()) {
    if (const auto* turned = std::get_if<Turned>(&message.body)) return on_turned(*turned);
    // The old primary's heartbeats go on until it hears of the switchover.
    return message.epoch + 1 == peer_->epoch() && std::holds_alternative<Heartbeat>(message.body);
  }
  if (const auto* hello = std::get_if<Hello>(&message.body)) {
    if (!peer_->on_hello(*hello)) return false;
    replica_.machine.log(fmt::format("Copying the guest to {}.", hello->member.name));
    checkpointer_.emplace(replica_, batcher_, comparator_, *peer_, counts_,
                          Checkpointer::Start::kCopying);
    return true;
  }
  if (!checkpointer_) return false;
  if (const auto* echo = std::get_if<Echo>(&message.body)) {
    peer_->on_echo(*echo);
    return true;
  }
  if (std::holds_alternative<Withdraw>(message.body)) {
    peer_->withdraw();
    replica_.client_side.silence();
    return true;
  }
  if (std::holds_alternative<Confirm>(message.body)) {
    return checkpointer_->on_confirm(message.checkpoint);
  }

  // Output counts only if it comes from the guest that the latest confirmed checkpoint made.
  if (message.checkpoint != checkpointer_->last_confirmed() || message.checkpoint == 0)
    return false;
  if (const auto* output = std::get_if<Output>(&message.body)) {
    comparator_.take(lockstep::kBackup, output->report, output->payload);
    return true;
  }
  const auto* consumed = std::get_if<wire::Consumed>(&message.body);
  Duration lag = batcher_.backup_lag();
  if (consumed == nullptr || !batcher_.backup_consumed(*consumed)) return false;
  backup_lag_.add(lag);
  troubles_.backup_consumed(*consumed);
  comparator_.consumed(lockstep::kBackup, consumed->batch);
  return true;
}

void Primary::on_image(ImageEvent event, uint64_t /*checkpoint*/) {
  if (!checkpointer_) return;
  bool knew = checkpointer_->outruns_joiner();
  checkpointer_->on_image(event);
  if (!knew && checkpointer_->outruns_joiner()) {
    note_ = fmt::format("Filling the backup is slow for now, but goes on: {}.", kOutrun);
    replica_.machine.log(note_);
  }
}

bool Primary::request_checkpoint() {
  if (checkpointer_) checkpointer_->request();
  return checkpointer_.has_value();
}

}  // namespace abreast::replica
