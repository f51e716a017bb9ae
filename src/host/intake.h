// Reads the packet port for the node, and notices when tracking is why it can't keep up.
#pragma once

#include "host/link.h"
#include "net/packet_port.h"

namespace abreast::host {

class Intake {
 public:
  Intake(net::PacketPort& port, Link& link, replica::Node& node)
      : port_(port), link_(link), node_(node) {}

  // Says whether there was any traffic. `wall_clock` is since 1970, as frames are stamped.
  bool read(Time now, Duration wall_clock);

  // Until then frames are left to gather. The first after a lull never waits.
  Time resting_until() const { return resting_until_; }

  uint64_t tagged_frames() const { return tagged_; }

 private:
  struct Counts {
    Time at{};
    uint64_t admitted = 0;
    Duration waited{};
    uint64_t faults = 0;
  };

  void look_for_crowding(Time now);

  net::PacketPort& port_;
  Link& link_;
  replica::Node& node_;
  uint64_t tagged_ = 0;
  uint64_t admitted_ = 0;
  Duration waited_{};  // by the latest frame
  Time resting_until_{};
  Counts last_look_;
  int crowded_looks_ = 0;
};

}  // namespace abreast::host
