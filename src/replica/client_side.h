// The replica's presence on the clients' network: the only place from which frames leave.
#pragma once

#include "lockstep/report.h"
#include "replica/clocks.h"
#include "replica/machine.h"
#include "replica/neighbours.h"
#include "replica/settings.h"
#include "wire/ethernet.h"

namespace abreast::replica {

class ClientSide : public lockstep::Outlet {
 public:
  ClientSide(Machine& machine, const Settings& settings, const Clocks& clocks);

  // Nothing speaks for the service, not even ARP, except until a second vote runs out.
  void set_vote(Time until);
  // Also takes back the frames that are still on their way out of this machine.
  void silence();
  bool has_vote() const { return clocks_.now < vote_until_; }

  // A next hop of all zeros is found by ARP, if the guest may connect to that destination.
  void release(const wire::MacAddress& next_hop, const wire::Segment& segment) override;
  bool has_room() const override { return machine_.has_room_for_frames(); }

  uint64_t resets_sent() const { return resets_sent_; }

  void on_arp(const wire::Arp& arp);
  // Keeps telling the network where the address is: often at first, in case some are lost.
  void announce();

  // Asks after the witness now and then. Call it for as long as the answers matter.
  void probe_witness();
  // Frames are waiting unread or being dropped here, so the witness's silence means nothing.
  void excuse_witness() { doubted_since_ = clocks_.awake; }
  // Neither holds in between, so a witness that dies is lost to both replicas before it matters.
  bool witness_answers() const;
  bool witness_is_lost() const;
  // The witness's answers are falling behind, so clients' packets are probably queueing too.
  bool path_is_crowded() const;

 private:
  void route(const wire::Segment& segment);
  void send_to(const wire::MacAddress& next_hop, MutableBytes frame);
  Bytes arp_frame(const wire::MacAddress& destination, const wire::Arp& arp);

  Machine& machine_;
  const Settings& settings_;
  const Clocks& clocks_;
  Buffer frame_;
  Neighbours neighbours_;
  Time vote_until_ = Time::min();
  Time voted_since_{};
  Time announced_at_ = Time::min();
  Time probed_at_ = Time::min();
  Time answered_at_ = Time::min();
  Time doubted_since_{};
  wire::MacAddress witness_mac_{};
  double answers_owed_ = 0;  // by the witness
  uint64_t resets_sent_ = 0;
  uint16_t ip_id_ = 0;
};

}  // namespace abreast::replica
