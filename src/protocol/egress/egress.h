// The replica's presence on the clients' network: the only place from which frames leave.
#pragma once

#include "protocol/egress/next_hops.h"
#include "protocol/environment/clocks.h"
#include "protocol/environment/environment.h"
#include "protocol/environment/settings.h"
#include "protocol/health/path_probe.h"
#include "protocol/lockstep/report.h"
#include "protocol/wire/ethernet.h"

namespace abreast::replica {

class Egress : public lockstep::Outlet {
 public:
  Egress(FramePort& port, const Settings& settings, const Clocks& clocks);

  // Nothing speaks for the service, not even ARP, except until a lease runs out.
  void set_lease(Time until);
  // Also takes back the frames that are still on their way out of this machine.
  void silence();
  bool has_lease() const { return clocks_.now < lease_until_; }

  // Our TCP timestamp is the service's clock as its primary last read it, so that clients can tell
  // an old duplicate. They also drop whatever seems older than the last, so it must never go back
  // from one machine to the next. It doesn't, since each lease of a backup's comes with a reading.
  void follow_clock(int64_t stamp_ns) { stamp_ns_ = std::max(stamp_ns_, stamp_ns); }
  void forget_clock() { stamp_ns_ = 0; }

  // For `hint`, see NextHops. Without one, the guest must be allowed to connect to the destination.
  void release(const wire::MacAddress& hint, const wire::Segment& segment) override {
    send(hint, segment, false);
  }
  void repeat(const wire::MacAddress& hint, const wire::Segment& segment) override {
    send(hint, segment, true);
  }
  bool has_room() const override { return port_.has_room_for_frames(); }

  uint64_t resets_sent() const { return resets_sent_; }

  void on_arp(const wire::Arp& arp);
  // Only the replica that holds the address does, and only so often. `reply` may be empty.
  void answer_ping(const wire::MacAddress& from, Bytes reply);
  // By the way that a segment would take.
  void ping(const Ping& ping);
  uint32_t pings_sent() const { return pings_sent_; }
  // Keeps telling the network where the address is: often at first, in case some are lost.
  // Only a replica that does so, and until silence(), speaks ARP in the service's name.
  // `mac` is where clients are to send: this machine's own address, or the shared one.
  void announce(const wire::MacAddress& mac);
  bool holds_address() const { return holds_address_; }

 private:
  void send(const wire::MacAddress& hint, const wire::Segment& segment, bool repeat);
  void send_datagram(const wire::Segment& datagram);
  void ask_neighbours();
  void send_to(const wire::MacAddress& next_hop, MutableBytes frame);
  Bytes arp_frame(const wire::MacAddress& destination, const wire::Arp& arp);

  FramePort& port_;
  const Settings& settings_;
  const Clocks& clocks_;
  Buffer frame_;
  NextHops next_hops_{settings_};
  bool holds_address_ = false;
  wire::MacAddress announced_mac_ = settings_.mac;
  Time moved_at_ = Time::min();  // when that last changed
  Time lease_until_ = Time::min();
  Time leased_since_{};
  Time announced_at_ = Time::min();
  Time pings_paid_until_{};
  int64_t stamp_ns_ = 0;
  uint64_t resets_sent_ = 0;
  uint32_t pings_sent_ = 0;
  uint16_t ip_id_ = 0;
};

}  // namespace abreast::replica
