// All that watches this machine and its paths, in whichever role. Node's frames and rounds come in
// here. What a role does about the findings is in primary_health.cc and backup_health.cc.
#pragma once

#include "protocol/health/echo_probe.h"
#include "protocol/health/path_probe.h"
#include "protocol/health/shared_mac.h"
#include "protocol/health/triage.h"

namespace abreast::replica {

class HealthMonitor {
 public:
  // All of these must outlive it.
  HealthMonitor(FramePort& frames, LinkPort& link, const Settings& settings, const Clocks& clocks)
      : gateway_probe(frames, settings, clocks),
        echo_probe(frames, settings, clocks, gateway_probe),
        cross_check(frames, settings, clocks, gateway_probe),
        triage(link, settings, clocks, gateway_probe, cross_check),
        shared_mac(frames, settings, clocks),
        clocks_(clocks) {}

  // See Triage::on_round().
  void on_round(Duration late, Duration worked, bool guest_is_busy, bool is_in_pair);
  // `is_shared` if the frame was sent to the shared MAC address.
  void on_arp(const wire::Arp& arp, bool is_shared, bool holds_address, Duration waited);
  // Says whether the IP packet was a probe's, and so is of no use to anybody else.
  bool takes_packet(Bytes packet, bool is_shared, bool has_lease);
  void on_partner_gone();

  GatewayProbe gateway_probe;
  EchoProbe echo_probe;
  CrossCheck cross_check;
  Triage triage;
  SharedMac shared_mac;
  PathProbe path_probe;

 private:
  const Clocks& clocks_;
};

}  // namespace abreast::replica
