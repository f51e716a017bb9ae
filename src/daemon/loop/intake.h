// Reads the packet port for the node.
#pragma once

#include "daemon/loop/gathering.h"
#include "daemon/loop/link.h"
#include "io/packet/packet_port.h"

namespace abreast::daemon {

class Intake {
 public:
  Intake(io::PacketPort& port, Link& link, replica::Node& node, bool spins)
      : port_(port), link_(link), node_(node), gathering_(spins) {}

  // Says whether there was any traffic. `now` is the node's time, however long ago it was read.
  bool read(Time now);

  // Until then frames are left to gather. The first after a lull never waits.
  Time resting_until() const { return resting_until_; }

  uint64_t tagged_frames() const { return tagged_; }

 private:
  io::PacketPort& port_;
  Link& link_;
  replica::Node& node_;
  Gathering gathering_;
  uint64_t frames_ = 0;
  uint64_t tagged_ = 0;
  Time resting_until_{};
};

}  // namespace abreast::daemon
