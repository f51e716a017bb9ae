// A simulated guest's end, and its heir's start.
#include "sim/guest.h"
#include "sim/host.h"

namespace abreast::sim {

using wire::ServerPhase;

void Guest::become_heir() {
  dirty(memory_->release) = host_.guest_release().id;
  dirty(memory_->phase) = ServerPhase::kStarting;
  dirty(memory_->scratch) = {};
}

void Guest::end_heir() {
  input_.clear();
  output_.clear();
  published_ = 0;
  step_at_ = kNever;
  parking_ = false;
  parked_ = true;
}

bool Guest::change_phase() {
  const bool is_ending = memory_->phase == ServerPhase::kEnding;
  if (memory_->phase == ServerPhase::kEnded || !random_.percent(40) ||
      fate == (is_ending ? Fate::kOldNeverEnds : Fate::kNewHangs))
    return true;
  // Half of those builds are ready first, and exit only once they are to serve.
  if (!is_ending && fate == Fate::kNewExits && (memory_->release & 2) == 0) return false;
  dirty(memory_->phase) = is_ending ? ServerPhase::kEnded : ServerPhase::kServing;
  return true;
}

void Guest::do_harm(const wire::Batch& batch) {
  dirty(memory_->books) = {};
  for (Connection& connection : memory_->connections) {
    if (connection.incarnation == 0) continue;
    wire::Segment reset = connection.tcp.plain_ack();
    reset.flags |= wire::kRst;
    emit({.next_hop = connection.next_hop,
          .incarnation = connection.incarnation,
          .written_end = reset.sequence.value},
         connection.tuple, reset);
    tell(wire::Closed{.incarnation = connection.incarnation, .tuple = connection.tuple});
    dirty(connection) = {};
  }
  tell(wire::Consumed{.batch = batch.number, .next_timer_ns = INT64_MAX, .phase = memory_->phase});
}

}  // namespace abreast::sim
