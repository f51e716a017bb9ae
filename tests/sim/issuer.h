// An unreplicated server that the guest dials. It keeps every advice that it is sent, and answers
// each. With a gateway it is its own router.
#pragma once

#include "protocol/wire/ethernet.h"
#include "sim/history.h"

namespace abreast::sim {

class Issuer {
 public:
  explicit Issuer(World& world);

  void forget_links() { links_.clear(); }
  std::set<uint16_t> ports_seen_;
  void deliver(Bytes frame);

 private:
  void take_arp(const wire::Arp& arp);
  void take_segment(const wire::Segment& segment);
  void go_round();
  void serve(Tcp& tcp);
  void send(wire::Segment segment);

  World& world_;
  Scheduler::Alarm& alarm_;
  TcpHabits habits_;
  wire::MacAddress service_mac_{};
  std::map<wire::Tuple, Tcp> links_;  // as the guest names them
  wire::Tuple current_;
};

}  // namespace abreast::sim
