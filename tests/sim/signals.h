// An operator who signals the server again and again, by the steps of `abreast signal`.
#pragma once

#include "protocol/roles/node.h"
#include "sim/world.h"

namespace abreast::sim {

class Signals {
 public:
  explicit Signals(World& world) : world_(world) {}

  // Call it every few milliseconds. No signal that the operator was told of may be undone.
  void advance(Host* primary);  // if there is one

 private:
  struct Command {
    Host* host = nullptr;
    uint64_t incarnation = 0;
    std::optional<uint64_t> checkpoints_when_given;
  };

  void step(Command& command, replica::Node& node);

  World& world_;
  std::optional<Command> command_;
  Time next_at_{};
  uint64_t confirmed_ = 0;  // an id. A command that fails is repeated with the same one
};

}  // namespace abreast::sim
