#include "protocol/egress/egress.h"

#include "protocol/wire/ipv4.h"
#include "protocol/wire/mount_address.h"
#include "protocol/wire/udp.h"

namespace abreast::replica {
namespace {

constexpr Duration kEagerFor = 1s;
constexpr Duration kEagerAnnouncing = 20ms;
constexpr Duration kSteadyAnnouncing = 200ms;
// The slowest that RFC 7323 allows. Nothing is timed by it.
constexpr int64_t kTimestampTickNs = 1'000'000'000;
// As Linux limits its other ICMP.
constexpr Duration kPingEvery = 1ms;
constexpr int kPingsAtOnce = 50;
constexpr size_t kUsualMtuBytes = 1500;  // the port cuts frames again, if its own is smaller

// Connections that the guest dials to one place differ only in their own port.
uint32_t flow_of(const wire::Segment& segment) {
  return segment.destination.value ^ segment.destination_port ^ segment.source_port;
}

}  // namespace

Egress::Egress(FramePort& port, const Settings& settings, const Clocks& clocks)
    : port_(port), settings_(settings), clocks_(clocks) {}

void Egress::set_lease(Time until) {
  if (until == lease_until_) return;
  if (until > clocks_.now) {
    if (!has_lease()) leased_since_ = clocks_.now;
    port_.speak_until(until);
  }
  lease_until_ = until;
}

void Egress::silence() {
  lease_until_ = Time::min();
  port_.speak_until(lease_until_);
  holds_address_ = false;
  next_hops_.neighbours().drop_waiting();
}

void Egress::send(const wire::MacAddress& hint, const wire::Segment& segment, bool repeat) {
  if (!has_lease()) return;
  if (hint == wire::MacAddress{} &&
      !wire::is_among(settings_.destinations, segment.destination, segment.destination_port)) {
    return;
  }
  if (segment.has(wire::kRst) && !wire::is_mount(segment.destination)) ++resets_sent_;
  wire::Segment ours = segment;
  ours.source = settings_.service_address;
  ours.ip_id = ++ip_id_;
  if (ours.is_datagram()) [[unlikely]]
    return send_datagram(ours);
  if (ours.timestamps) ours.timestamps->value = static_cast<uint32_t>(stamp_ns_ / kTimestampTickNs);
  if (wire::is_mount(ours.destination)) return port_.send_to_mount(ours);
  auto [mac, hop] = next_hops_.choose(segment.destination, hint, repeat, clocks_.now);
  frame_.clear();
  // From this machine's own MAC address, so no switch learns another's on this port.
  wire::append_frame(frame_, {mac.value_or(hint), settings_.mac, wire::kEtherTypeIpv4});
  wire::append_packet(frame_, ours);
  if (mac) port_.send_frame(frame_, flow_of(segment));
  if (!mac || repeat) next_hops_.neighbours().keep(hop, frame_, clocks_.now);
  if (mac && repeat) {
    for (const auto& other :
         next_hops_.other_guesses(segment.destination, hint, *mac, clocks_.now)) {
      send_to(other, frame_);
    }
  }
  if (next_hops_.neighbours().has_questions()) ask_neighbours();
}

// Its flow is its destination, which is all that a later fragment shows.
void Egress::send_datagram(const wire::Segment& datagram) {
  const auto [mac, hop] = next_hops_.choose(datagram.destination, {}, false, clocks_.now);
  for (const Buffer& packet : wire::fragment(wire::make_udp_packet(datagram), kUsualMtuBytes)) {
    frame_.clear();
    wire::append_frame(
        frame_, {mac.value_or(wire::MacAddress{}), settings_.mac, wire::kEtherTypeIpv4, packet});
    mac ? port_.send_frame(frame_, datagram.destination.value)
        : next_hops_.neighbours().keep(hop, frame_, clocks_.now);
  }
  ask_neighbours();
}

// From no address. A backup's request from the service's would draw clients to it, and the answer
// to a primary's would pass for that to QueueProbe's, and so hide a queue.
void Egress::ask_neighbours() {
  for (const auto& [target, to] : next_hops_.neighbours().take_questions()) {
    port_.send_frame(arp_frame(to, {false, settings_.mac, {}, {}, target}), 0);
  }
}

void Egress::send_to(const wire::MacAddress& next_hop, MutableBytes frame) {
  std::ranges::copy(next_hop, frame.begin());
  const Bytes bytes = frame.subspan(wire::kEthernetHeaderBytes);
  const auto header = wire::parse_ip_header(bytes);
  const auto packet = wire::parse_packet(bytes);
  if (header && has_lease())
    port_.send_frame(frame, packet ? flow_of(packet->segment) : header->destination.value);
}

void Egress::on_arp(const wire::Arp& arp) {
  for (Buffer& frame : next_hops_.on_arp(arp, clocks_.now)) {
    send_to(arp.sender_mac, frame);
  }
  if (arp.is_reply) return;
  bool announcement = arp.sender == arp.target;
  if (arp.target != settings_.service_address || announcement) return;
  if (!has_lease() || !holds_address_) return;
  wire::Arp reply{true, announced_mac_, settings_.service_address, arp.sender_mac, arp.sender};
  port_.send_frame(arp_frame(arp.sender_mac, reply), 0);
}

void Egress::answer_ping(const wire::MacAddress& from, Bytes reply) {
  if (reply.empty() || !has_lease() || !holds_address_ || !wire::is_unicast(from) ||
      pings_paid_until_ >= clocks_.now + kPingsAtOnce * kPingEvery) {
    return;
  }
  pings_paid_until_ = std::max(pings_paid_until_, clocks_.now) + kPingEvery;
  frame_.clear();
  wire::append_frame(frame_, {from, settings_.mac, wire::kEtherTypeIpv4});
  append(frame_, reply);
  port_.send_frame(frame_, 0);
}

void Egress::ping(const Ping& ping) {
  const auto mac = next_hops_.choose(ping.target, ping.next_hop, false, clocks_.now).mac;
  if (!mac || !has_lease()) return;
  ++pings_sent_;
  const auto packet = wire::make_ping(settings_.service_address, ping.target, ping.token);
  frame_.clear();
  wire::append_frame(frame_, {*mac, settings_.mac, wire::kEtherTypeIpv4, packet});
  port_.send_frame_ahead(frame_);
}

void Egress::announce(const wire::MacAddress& mac) {
  holds_address_ = true;
  if (std::exchange(announced_mac_, mac) != mac) moved_at_ = clocks_.now;
  const Time news_at = std::max(leased_since_, moved_at_);
  bool is_news = clocks_.now < news_at + kEagerFor;
  Duration interval = is_news ? kEagerAnnouncing : kSteadyAnnouncing;
  bool due = announced_at_ < news_at || clocks_.now >= announced_at_ + interval;
  if (!has_lease() || !due) return;
  announced_at_ = clocks_.now;
  wire::Arp request{false, mac, settings_.service_address, {}, settings_.service_address};
  arp_frame(wire::kBroadcastMac, request);
  // An overlay's router learns from this where to send bare ACKs.
  if (mac == settings_.shared_mac && !settings_.replicas_are_neighbours)
    copy_bytes(wire::with_prefix(wire::kAckMacPrefix, mac), &frame_[sizeof mac]);
  if (!is_news) append(frame_, wire::kRoutineAnnouncement);
  port_.send_frame(frame_, 0);
}

Bytes Egress::arp_frame(const wire::MacAddress& destination, const wire::Arp& arp) {
  frame_.clear();
  wire::append_frame(frame_, {destination, settings_.mac, wire::kEtherTypeArp});
  wire::append_arp(frame_, arp);
  return frame_;
}

}  // namespace abreast::replica
