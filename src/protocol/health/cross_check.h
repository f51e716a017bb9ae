// Finds the machine whose card passes ARP but loses IP, when the link has fallen silent.
//
// Each replica bounces a burst of pings off the other, across the clients' network. If some are
// lost, one of the two cards is at fault, and the gateway must say which. Its answers to pings all
// go to the primary. So if those clear the primary, it vouches for itself to the backup, by ARP.
//
// It needs the replicas to be neighbours. On an overlay ARP travels in IP, and shows the same.
#pragma once

#include "protocol/health/gateway_probe.h"
#include "protocol/wire/ping.h"

namespace abreast::replica {

class CrossCheck {
 public:
  // All of these must outlive it.
  CrossCheck(FramePort& port, const Settings& settings, const Clocks& clocks,
             const GatewayProbe& gateway)
      : port_(port), settings_(settings), clocks_(clocks), gateway_(gateway) {}

  void on_partner(const wire::MacAddress& mac) { partner_ = mac; }
  void on_partner_gone() { partner_.reset(); }

  // The primary calls it in each round in which its backup may be taking over, and it is well.
  void vouch();
  // Either calls it in each round in which its partner is overdue, and it has a lease. Times
  // are by the awake clock.
  void ping_partner(Time silent_since);

  // The primary calls it in each round, before any vouch().
  void follow_bounces(bool has_lease);

  void on_arp(const wire::Arp& arp);
  // True if it was one of this class's own.
  bool on_echo(const wire::Echo& echo, bool has_lease);

  // How many pings the backup has lost in that silence, if its primary has been shown to be well.
  int pings_lost(Time silent_since) const;
  // The partner lives, since it has bounced some of that silence's pings, but not all came back.
  bool has_lost_some(Time silent_since) const;
  // None has come back, which a card that only loses some IP hardly ever causes.
  bool has_lost_all(Time silent_since) const;

 private:
  bool is_possible() const;
  void ping(uint16_t id, uint16_t burst);

  FramePort& port_;
  const Settings& settings_;
  const Clocks& clocks_;
  const GatewayProbe& gateway_;
  std::optional<wire::MacAddress> partner_;
  Time vouched_at_ = Time::min();
  Time partner_vouched_at_ = Time::min();
  Time pinged_at_ = Time::min();
  Time kept_a_ping_at_ = Time::min();  // for want of a lease
  bool is_bouncing_ = false;           // some may have yet to leave
  uint16_t burst_ = 0;
  int unanswered_ = 0;
  Buffer frame_;
};

}  // namespace abreast::replica
