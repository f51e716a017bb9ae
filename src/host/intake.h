// Reads the packet port for the node, and decides what to do when it can't keep up.
#pragma once

#include "host/link.h"
#include "lockstep/shedder.h"
#include "net/packet_port.h"

namespace abreast::host {

class Intake {
 public:
  Intake(net::PacketPort& port, Link& link, replica::Node& node)
      : port_(port), link_(link), node_(node) {}

  // Says whether there was any traffic. `wall_clock` is since 1970, as frames are stamped.
  bool read(Time now, Duration wall_clock);

  uint64_t tagged_frames() const { return tagged_; }
  uint64_t shed_frames() const { return shed_; }

 private:
  struct Counts {
    Time at{};
    uint64_t admitted = 0;
    uint64_t shed = 0;
    uint64_t faults = 0;
  };

  void look_for_crowding(Time now);

  net::PacketPort& port_;
  Link& link_;
  replica::Node& node_;
  lockstep::Shedder shedder_;
  uint64_t tagged_ = 0;
  uint64_t admitted_ = 0;
  uint64_t shed_ = 0;
  Counts last_look_;
  int crowded_looks_ = 0;
};

}  // namespace abreast::host
