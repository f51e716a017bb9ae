#include "sim/signals.h"

#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

void Signals::advance(Host* primary) {
  if (primary != nullptr && primary->status().serving) {
    world_.require(primary->state()->last_signal >= confirmed_ || world_.oracle->has_revived(),
                   "signal: {} serves without one that was confirmed", primary->name());
  }
  if (command_ &&
      (!command_->host->running() || command_->host->incarnation() != command_->incarnation))
    command_.reset();
  if (world_.winding_down || world_.now() < next_at_) return;
  // A command goes on asking its machine, and so sees that lose its place.
  if (!command_ && primary == nullptr) return;
  if (!command_) command_ = Command{primary, primary->incarnation()};
  command_->host->operate([this, host = command_->host](replica::Node& node) {
    if (command_ && command_->host == host) step(*command_, node);
  });
}

void Signals::step(Command& command, replica::Node& node) {
  const uint64_t id = confirmed_ + 1;
  const replica::Status status = node.status();
  if (status.role != std::string_view("primary")) return command_.reset();
  if (!command.checkpoints_when_given) {
    if (!node.give({.kind = wire::Order::kSignal, .value = id})) return command_.reset();
    const GuestMemory* state = command.host->state();
    if (state != nullptr && state->last_signal == id)
      command.checkpoints_when_given = status.checkpoints;
    return;
  }
  if (status.has_unsaved_order) return;
  if (status.record && status.record->backup &&
      status.checkpoints < *command.checkpoints_when_given + 2) {
    node.request_checkpoint(replica::Overwrite::kIfTwinsDiffer);
    return;
  }
  world_.count("signals that were confirmed");
  confirmed_ = id;
  next_at_ = world_.now() + world_.random.up_to(600ms);
  command_.reset();
}

}  // namespace abreast::sim
