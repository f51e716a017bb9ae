// Times the path to one more neighbour, if many clients don't come by way of the gateway.
//
// A queue on the gateway's path alone is then no reason to hold back everyone's answers. Only what
// both paths show is this machine's own.
#pragma once

#include <optional>

#include "protocol/health/queue_probe.h"
#include "protocol/wire/ethernet.h"

namespace abreast::replica {

class SecondPath {
 public:
  struct Neighbour {
    wire::MacAddress mac;
    // Until its ARP says otherwise, it is taken to be the client itself.
    wire::Ipv4Address address;
  };

  void on_client_packet(const Neighbour& from) {
    ++packets_;
    if (from.mac == gateways_mac_) return;
    ++others_packets_;
    last_other_ = from;
    neighbour_is_used_ |= neighbour_ && from.mac == neighbour_->mac;
  }
  // `is_timed` if it answers a request from the service's address.
  void on_arp(const wire::Arp& arp, bool is_timed, Time arrived_at);

  // Gives the neighbour to send a request to, if one is due. The timing of a new one goes on from
  // the gateway's, or a queue that was there already would pass for its distance.
  std::optional<Neighbour> advance(Time now, const wire::MacAddress& gateways_mac,
                                   const QueueProbe& gateways_queue, bool congested);
  // Nothing unless there is such a neighbour, and it answers. It errs on the long side, since a
  // short one overrules the gateway's.
  std::optional<Duration> queueing(Time now) const;

 private:
  void choose_neighbour(const QueueProbe& gateways_queue);

  wire::MacAddress gateways_mac_{};
  std::optional<Neighbour> neighbour_;
  QueueProbe queue_;
  Time answered_at_ = Time::min();

  // Since the last choice.
  Time next_choice_{};
  uint64_t packets_ = 0;
  uint64_t others_packets_ = 0;
  Neighbour last_other_{};
  bool neighbour_is_used_ = false;
};

}  // namespace abreast::replica
