#include "replica/backup.h"

#include <fmt/core.h>

#include "base/planted.h"

namespace abreast::replica {

// So that it knows at any moment of a switchover that the arbiter is answering.
constexpr Duration kTouchEveryBeforeTurn = 10ms;

Backup::Backup(Replica& replica)
    : Role(replica),
      guest_(*replica.guest),
      epoch_(replica.seat->record().epoch),
      primary_(replica.seat->record().primary),
      heard_at_(replica.clocks.awake) {
  if (replica.turn) {
    carry_on(*replica.turn);
    return;
  }
  replica.machine.start_receiving_image(epoch_);
  send(Hello{replica.self});
}

void Backup::send(Body body) {
  if (agreeing_ && !link_lost_) {
    send_message(replica_.machine, {epoch_, confirmed_, std::move(body)});
  }
}

bool Backup::on_message(const Message& message) {
  // If the arbiter told it of the switchover first, the other's news of it are still to come.
  bool old_news = message.epoch + 1 == epoch_ || std::holds_alternative<Turned>(message.body);
  if (old_news) return turned_at_ != Time::min();
  if (message.epoch != epoch_) return false;
  if (!agreeing_ || link_lost_) return true;
  if (const auto* input = std::get_if<Input>(&message.body)) {
    auto batch = last_cut_made_ ? std::nullopt : guest_.feed(input->bytes);
    if (batch) replica_.service_clock.not_before(batch->stamp_ns);
    return batch.has_value();
  }
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
    on_heartbeat(*heartbeat);
    return true;
  }
  if (const auto* part = std::get_if<Summaries>(&message.body)) return on_summaries(*part);
  if (last_cut_made_) return on_last_words(message);
  if (message.checkpoint != confirmed_ + 1 || cut_) return false;
  if (const auto* part = std::get_if<Offsets>(&message.body)) {
    offsets_.insert(offsets_.end(), part->offsets.begin(), part->offsets.end());
    return offsets_.size() <= 2 * replica_.settings.max_connections;
  }
  const auto* cut = std::get_if<Cut>(&message.body);
  if (cut == nullptr) return false;
  cut_ = *cut;
  if (cut->last != 0) {
    last_cut_made_ = true;
    replica_.switchover.pause(replica_.clocks.now);
  }
  // A quick join and a takeover can both come before the first heartbeat.
  replica_.service_clock.follow(cut->stamp_ns, replica_.clocks.now);
  install_if_whole();
  return true;
}

void Backup::on_heartbeat(const Heartbeat& heartbeat) {
  // Only on hearing from a healthy primary: otherwise this may be the last copy of the state.
  if (unlike_twin_ && heartbeat.sickness == Sickness::kNone) {
    return replica_.machine.fail(
        fmt::format("This machine cannot be the twin of {}: {}.", primary_.name, *unlike_twin_));
  }
  // A primary that hears nothing can neither serve nor go alone, however long it can still be
  // heard. So its heartbeats count only from when it last heard us, give or take a few.
  Duration deaf_for = heartbeat.unheard_ms * 1ms - 2 * replica_.settings.heartbeat;
  heard_at_ = std::max(heard_at_, replica_.clocks.awake - std::max(deaf_for, Duration{}));
  heartbeat_ = heartbeat;
  prepare_for_turn();
  // In periodic mode the guest doesn't run, so this is all the sign of a new primary there is.
  if (replica_.settings.mode == Mode::kPeriodic) note_turn_is_over();
  replica_.service_clock.follow(heartbeat.stamp_ns, replica_.clocks.now);
  replica_.client_side.probe_witness();
  send(Echo{.heartbeat_sent_ns = heartbeat.sent_ns,
            .stale_bytes = replica_.machine.stale_image_bytes(),
            .restoration_needed = replica_.seat->restoration_needed(),
            .reaches_clients = replica_.client_side.witness_answers(),
            .asks_for_turn = replica_.switchover.asked(),
            .ready_for_turn = ready_for_turn(),
            .leaving = ready_to_leave()});
}

void Backup::on_guest_output(const Output& output) {
  replica_.recent_resets.note(output.report, replica_.clocks.now);
  if (!skipping_) send(output);
}

void Backup::on_guest_consumed(const wire::Consumed& consumed) {
  note_turn_is_over();
  if (skipping_) return;
  send(consumed);
  install_if_whole();
}

void Backup::on_guest_parked() {
  if (agreeing_ && !link_lost_) replica_.machine.review_image();
  install_if_whole();
}

void Backup::on_image(ImageEvent event, uint64_t checkpoint) {
  if (event == ImageEvent::kArrived) {
    if (checkpoint != confirmed_ + 1) return on_link_down("it sent a checkpoint out of turn");
    image_arrived_ = true;
    return install_if_whole();
  }
  if (event != ImageEvent::kInstalled) return;
  installing_ = false;
  if (last_cut_made_ && !cut_) return;
  // In periodic mode the guest only ever runs as the primary.
  if (replica_.settings.mode == Mode::kLockstep) guest_.resume();
}

void Backup::install_if_whole() {
  if (!cut_ || !image_arrived_) return;
  if (!skipping_ && (!agreeing_ || link_lost_)) return;
  if (!guest_.parked()) return skip_if_allowed(*cut_);
  if (planted(Bug::kStaleOffsetAfterFailover) && confirmed_ == 0 && epoch_ > 1) {
    for (lockstep::Offset& offset : offsets_) offset.guest_minus_wire = 0;
  }
  guest_.restore(cut_->batch, std::exchange(offsets_, {}));
  replica_.recent_resets.forget();
  cut_.reset();
  image_arrived_ = skipping_ = false;
  installing_ = true;
  replica_.machine.install_image();
  // Installing needs nothing more from the primary, and a takeover waits for it. So say so now.
  ++confirmed_;
  send(Confirm{});
}

// The checkpoint will overwrite whatever the guest still does before the cut.
void Backup::skip_if_allowed(const Cut& cut) {
  std::optional<Duration> left = skipping_ ? std::nullopt : guest_.input_left_before(cut);
  if (!left || !skip_allowance_.take(*left, replica_.clocks.awake)) return;
  skipping_ = true;
  guest_.skip_to(cut);
}

void Backup::on_link_down(const std::string& reason) {
  if (!link_lost_) link_lost_ = reason;
}

void Backup::on_guest_lost(const std::string& how) {
  // Should a takeover of ours be under way, the pair has had two failures and this was the second.
  become(RoleName::kSpare, fmt::format("The guest {}, so this replica gives up its place.", how));
}

std::optional<std::string> Backup::doubt() const {
  const Settings& settings = replica_.settings;
  if (link_lost_) return "the link to the primary was lost: " + *link_lost_;
  // A little longer than the primary waits, so that when only the link fails, it is the one to
  // stay.
  if (replica_.clocks.awake > heard_at_ + settings.peer_timeout + 2 * settings.heartbeat) {
    return "the primary was silent";
  }
  if (heartbeat_.sickness != Sickness::kNone) return replica::describe(heartbeat_.sickness);
  return std::nullopt;
}

void Backup::keep_seat() {
  Seat& seat = *replica_.seat;
  const Record& record = seat.record();
  if (seat.swapping()) return;
  if (record.primary == replica_.self) {
    if (!skipping_ && !installing_) take_over();
    return;
  }
  if (record.epoch != epoch_ || record.primary != primary_ || (record.backup && !enrolled())) {
    return become(RoleName::kSpare, fmt::format("Dropped from the pair: {}.", record.reason));
  }

  std::optional<std::string> why = doubt();
  if (handed_over_ && !why && agreeing_ && ready_for_turn()) {
    send(Withdraw{});
    agreeing_ = false;
    return seat.swap(seat.exchanged());
  }
  if (!why && agreeing_) {
    // The primary's word that the record names us is only a reason to go and look.
    if (heartbeat_.enrolled != 0 && !enrolled()) {
      seat.arbiter_answers();
    } else {
      seat.never_mind();
    }
    return;
  }
  // With a checkpoint confirmed we may be in the record without knowing it, so we must ask.
  bool may_be_enrolled = confirmed_ > 0 || planted(Bug::kJoinRecordedEarly);
  if (may_be_enrolled && !seat.arbiter_answers()) return;
  // That answer may be older than the enrolment that the primary has since told us of.
  if (heartbeat_.enrolled != 0 && !enrolled()) return;
  std::string reason = why.value_or("the backup had stopped agreeing");
  if (!enrolled()) return become(RoleName::kSpare, fmt::format("Could not join: {}.", reason));

  send(Withdraw{});
  agreeing_ = false;
  seat.swap(seat.with_only(replica_.self, reason));
}

void Backup::take_over() {
  const Record& record = replica_.seat->record();
  if (record.backup && handed_over_) {
    replica_.turn.emplace(Turn{link_lost_, std::move(table())});
    replica_.primary_heard_at =
        replica_.clocks.now - replica_.switchover.in_state_for(replica_.clocks.now);
  } else {
    replica_.switchover.fail(record.reason);
    replica_.primary_heard_at = replica_.clocks.now - (replica_.clocks.awake - heard_at_);
  }
  become(RoleName::kPrimary,
         fmt::format("Taking over in epoch {}: {}.", record.epoch, record.reason));
}

Time Backup::advance() {
  guest_.pump();
  keep_seat();
  replica_.seat->advance(turn_is_wanted() ? kTouchEveryBeforeTurn
                                          : replica_.settings.touch_interval);
  return replica_.clocks.now + replica_.settings.heartbeat * 3 / 2;
}

void Backup::describe(Status& status) const {
  std::optional<std::string> why = doubt();
  status.role = enrolled() ? "backup" : "joining";
  status.is_protected = enrolled() && agreeing_ && !why;
  if (why) status.note = fmt::format("Waiting for the arbiter, because {}.", *why);
}

}  // namespace abreast::replica
