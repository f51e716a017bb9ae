#include "replica/client_side.h"

#include "base/planted.h"

namespace abreast::replica {
namespace {

constexpr Duration kEagerFor = 1s;
constexpr Duration kEagerAnnouncing = 20ms;
constexpr Duration kSteadyAnnouncing = 200ms;

constexpr Duration kProbeEvery = 15ms;
constexpr Duration kBroadcastAfter = 50ms;
constexpr Duration kAnswerCountsFor = 100ms;
constexpr Duration kLostAfter = 250ms;

// Answers don't say which probe they are for, so they are counted. A share of each probe is written
// off, which forgets those that are lost and a round trip that is always long.
constexpr double kOwedForProbe = 0.9;
constexpr double kOwedWhenCrowded = 2.5;
constexpr double kMostOwed = 12;
constexpr Duration kCrowdedForAtMost = 1s;  // after that, the witness is simply gone

// Connections that the guest dials to one place differ only in their own port.
uint32_t flow_of(const wire::Segment& segment) {
  return segment.destination.value ^ segment.destination_port ^ segment.source_port;
}

}  // namespace

ClientSide::ClientSide(Machine& machine, const Settings& settings, const Clocks& clocks)
    : machine_(machine), settings_(settings), clocks_(clocks) {}

void ClientSide::set_vote(Time until) {
  if (planted(Bug::kMissingFence) && until <= clocks_.now && vote_until_ != Time::min()) {
    until = Time::max();
  }
  if (until == vote_until_) return;
  if (until > clocks_.now) {
    if (!has_vote()) voted_since_ = clocks_.now;
    machine_.speak_until(until);
  }
  vote_until_ = until;
}

void ClientSide::silence() {
  vote_until_ = Time::min();
  machine_.speak_until(vote_until_);
  neighbours_ = {};
}

void ClientSide::release(const wire::MacAddress& next_hop, const wire::Segment& segment) {
  if (!has_vote()) return;
  if ((segment.flags & wire::kRst) != 0) ++resets_sent_;
  wire::Segment ours = segment;
  ours.source = settings_.service_address;
  ours.ip_id = ++ip_id_;
  frame_.clear();
  wire::append_frame(frame_, {next_hop, settings_.mac, wire::kEtherTypeIpv4});
  wire::append_packet(frame_, ours);
  if (next_hop == wire::MacAddress{}) [[unlikely]] {
    return route(segment);
  }
  machine_.send_frame(frame_, flow_of(segment));
}

// `frame_` holds the segment.
void ClientSide::route(const wire::Segment& segment) {
  if (!wire::is_among(settings_.destinations, segment.destination, segment.destination_port)) {
    return;
  }
  bool direct = settings_.subnet && settings_.subnet->contains(segment.destination);
  wire::Ipv4Address hop =
      direct ? segment.destination : settings_.gateway.value_or(segment.destination);
  auto [mac, ask] = neighbours_.look_up(hop, clocks_.now);
  if (mac) {
    send_to(*mac, frame_);
  } else {
    neighbours_.keep(hop, frame_);
  }
  if (!ask) return;
  wire::Arp request{false, settings_.mac, settings_.service_address, {}, hop};
  machine_.send_frame(arp_frame(wire::kBroadcastMac, request), 0);
}

void ClientSide::send_to(const wire::MacAddress& next_hop, MutableBytes frame) {
  std::ranges::copy(next_hop, frame.begin());
  auto packet = wire::parse_packet(frame.subspan(wire::kEthernetHeaderBytes));
  if (packet && has_vote()) machine_.send_frame(frame, flow_of(packet->segment));
}

void ClientSide::on_arp(const wire::Arp& arp) {
  for (Buffer& frame : neighbours_.learn(arp.sender, arp.sender_mac, clocks_.now)) {
    send_to(arp.sender_mac, frame);
  }
  if (arp.is_reply) {
    if (arp.sender != settings_.witness) return;
    answered_at_ = doubted_since_ = clocks_.awake;
    answers_owed_ = std::max(answers_owed_ - 1, 0.0);
    witness_mac_ = arp.sender_mac;
    return;
  }
  bool announcement = arp.sender == arp.target;
  if (arp.target != settings_.service_address || announcement || !has_vote()) return;
  wire::Arp reply{true, settings_.mac, settings_.service_address, arp.sender_mac, arp.sender};
  machine_.send_frame(arp_frame(arp.sender_mac, reply), 0);
}

void ClientSide::announce() {
  Duration interval = clocks_.now < voted_since_ + kEagerFor ? kEagerAnnouncing : kSteadyAnnouncing;
  bool due = announced_at_ < voted_since_ || clocks_.now >= announced_at_ + interval;
  if (!has_vote() || !due) return;
  announced_at_ = clocks_.now;
  wire::Arp request{false, settings_.mac, settings_.service_address, {}, settings_.service_address};
  machine_.send_frame(arp_frame(wire::kBroadcastMac, request), 0);
}

void ClientSide::probe_witness() {
  if (!settings_.witness || clocks_.awake < probed_at_ + kProbeEvery) return;
  if (clocks_.awake > probed_at_ + kAnswerCountsFor) excuse_witness();  // we weren't asking
  probed_at_ = clocks_.awake;
  answers_owed_ = std::min(answers_owed_ + kOwedForProbe, kMostOwed);
  // From no address, so that nobody's cache learns anything from it. And to all only if the witness
  // may have moved, since broadcasts cost a fleet the square of its size.
  bool known = clocks_.awake < answered_at_ + kBroadcastAfter;
  machine_.send_probe(arp_frame(known ? witness_mac_ : wire::kBroadcastMac,
                                {false, settings_.mac, {}, {}, *settings_.witness}));
}

bool ClientSide::witness_answers() const { return clocks_.awake < answered_at_ + kAnswerCountsFor; }

bool ClientSide::witness_is_lost() const { return probed_at_ > doubted_since_ + kLostAfter; }

bool ClientSide::path_is_crowded() const {
  return answers_owed_ > kOwedWhenCrowded && clocks_.awake < answered_at_ + kCrowdedForAtMost;
}

Bytes ClientSide::arp_frame(const wire::MacAddress& destination, const wire::Arp& arp) {
  frame_.clear();
  wire::append_frame(frame_, {destination, settings_.mac, wire::kEtherTypeArp});
  wire::append_arp(frame_, arp);
  return frame_;
}

}  // namespace abreast::replica
