// The next hops of the connections that the guest dials, and the packets that wait for one.
#pragma once

#include <map>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "wire/address.h"

namespace abreast::replica {

class Neighbours {
 public:
  static constexpr size_t kMaxNeighbours = 1024;
  static constexpr size_t kMaxWaitingFrames = 4096;  // for all of them together

  struct Lookup {
    std::optional<wire::MacAddress> mac;
    bool ask = false;  // an ARP request is due. TCP's retransmissions bring about the next ones
  };
  // An old answer is still given while it is being asked for again.
  Lookup look_up(wire::Ipv4Address address, Time now);
  // Keeps a frame for a neighbour that has just been looked up in vain, if there is room.
  void keep(wire::Ipv4Address address, Bytes frame);
  // Ignores those that were never looked up. Gives the frames that were waiting.
  std::vector<Buffer> learn(wire::Ipv4Address address, const wire::MacAddress& mac, Time now);

 private:
  struct Neighbour {
    std::optional<wire::MacAddress> mac;
    Time heard_at = Time::min();
    Time asked_at = Time::min();
    std::vector<Buffer> waiting;
  };

  std::vector<Buffer> take_waiting(Neighbour& neighbour);

  std::map<wire::Ipv4Address, Neighbour> neighbours_;
  size_t waiting_frames_ = 0;
};

}  // namespace abreast::replica
