// The MAC address at which both replicas hear the clients, and whether this machine does.
//
// No frame ever comes from that address. So no switch or VXLAN learns where it is, and each floods
// the frames for it to every machine. A network may refuse to, so the primary keeps asking the
// gateway for an ARP reply to that address, which tests the very path that clients' frames take.
#pragma once

#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/environment/settings.h"
#include "protocol/health/datagram_copies.h"
#include "protocol/wire/ethernet.h"

namespace abreast::replica {

class SharedMac {
 public:
  SharedMac(FramePort& port, const Settings& settings, const Clocks& clocks)
      : port_(port), settings_(settings), clocks_(clocks) {}

  // Only the primary calls it, in each round. The probes come from no IP address, so they change
  // nobody's cache and need no lease.
  void probe(wire::Ipv4Address gateway, const wire::MacAddress& gateways_mac);

  // Any frame for the address has arrived.
  void on_frame() { heard_at_ = clocks_.awake; }
  void on_arp(const wire::Arp& arp);
  // Frames are being left unread, so their silence says nothing.
  void excuse();
  bool is_heard() const;
  // Many probes go unanswered, as when a switch limits the rate at which it floods.
  bool is_lossy() const;

  // TCP discards a segment that both replicas pass on, but nothing discards such a datagram. So one
  // is taken only by a replica that was the primary already when it arrived, and that was not
  // streamed it before. It is never relayed.
  void note_role(bool is_primary) {
    primary_since_ = is_primary ? std::min(primary_since_, clocks_.now) : Time::max();
  }
  bool takes_datagram(const wire::Segment& datagram, Duration waited) {
    const bool came_to_primary = clocks_.now - waited > primary_since_;
    const bool is_copy = copies && copies->on_heard(datagram, clocks_.now, !came_to_primary);
    return came_to_primary && !is_copy;
  }

  // A backup begins it anew with the first input that it is streamed.
  std::optional<DatagramCopies> copies;

 private:
  FramePort& port_;
  const Settings& settings_;
  const Clocks& clocks_;
  Time probed_at_ = Time::min();
  Time heard_at_ = Time::min();
  Time primary_since_ = Time::max();
  double unanswered_ = 0;  // lately, beyond the share that may be lost
  Buffer frame_;
};

}  // namespace abreast::replica
