#include "sim/network.h"

#include "sim/arbiter.h"
#include "sim/client.h"
#include "sim/faults.h"
#include "sim/host.h"
#include "sim/issuer.h"
#include "sim/overload.h"
#include "sim/replays.h"

namespace abreast::sim {

constexpr wire::MacAddress kGatewayMac = {2, 0, 0, 0, 2, 0};
constexpr Duration kProbeDelay = 200us;
constexpr Duration kLongestDetour = 30ms;
constexpr uint32_t kWrapsWithinBytes = 600;
constexpr int kEchoesInBurst = 5;
constexpr size_t kSmallFrameBytes = 100;
constexpr Duration kSlowCardTakesPerByte = 400ns;

static bool is_probe(Bytes frame) {
  const wire::Frame parsed = wire::parse_frame(frame).value_or(wire::Frame{});
  const auto arp =
      parsed.type == wire::kEtherTypeArp ? wire::parse_arp(parsed.payload) : std::nullopt;
  return arp && !arp->is_reply && arp->sender == wire::Ipv4Address{};
}

static bool is_ip_for(Bytes frame, wire::Ipv4Address address) {
  const wire::Frame parsed = wire::parse_frame(frame).value_or(wire::Frame{});
  return parsed.type == wire::kEtherTypeIpv4 &&
         wire::parse_ip_header(parsed.payload).value_or(wire::IpHeader{}).destination == address;
}

void Network::from_host(const Host& host, const Buffer& frame) {
  world_.require(wire::parse_frame(frame).value_or(wire::Frame{}).source != kSharedMac,
                 "contract: {} taught the switch where the shared MAC address is", host.name());
  // CardCheck's ballast, which nobody reads. Nothing here polices the probes that come with it.
  if (wire::parse_frame(frame).value_or(wire::Frame{}).type == wire::kEtherTypeLocal) return;
  if (is_probe(frame) && strains_card(host, frame)) return;
  const bool meets_break =
      world_.broken_paths[host.index()] > 0 && is_ip_for(frame, world_.clients.front()->address());
  if (world_.cuts_to_clients[host.index()] > 0 || meets_break ||
      port_loses(host, frame, world_.muted[host.index()])) {
    world_.some_backup_was_unheard |= host.follows();
    if (is_ping(frame)) return;
    auto packet = wire::parse_packet(Bytes(frame).subspan(wire::kEthernetHeaderBytes));
    if ((world_.muted[host.index()] > 0 || meets_break) && packet &&
        packet->segment.has(wire::kRst))
      world_.faults->on_reset_muted();
    cut_at_ = world_.now();
    return;
  }
  queue(host, frame, [this, frame, index = host.index()] {
    if (wire::parse_frame(frame).value_or(wire::Frame{}).source == kAckMac) ack_mac_is_at_ = index;
    switch_frame(frame);
  });
}

// Clients' segments are too few and too small here to show a bad card. True if the probe is lost,
// or will pass later.
bool Network::strains_card(const Host& host, const Buffer& probe) {
  const size_t index = host.index();
  if (world_.bit_errors[index] > 0)
    return probe.size() > kSmallFrameBytes && world_.random.percent(15);
  if (world_.slow_cards[index] == 0) return false;
  Time& free_at = card_free_at_.at(index);
  free_at = std::max(free_at, world_.now()) + kSlowCardTakesPerByte * probe.size();
  world_.scheduler.after(free_at - world_.now(), [this, probe] { switch_frame(probe); });
  return true;
}

// Its `filters` pass ARP, and as a rule no IP.
bool Network::port_loses(const Host& host, Bytes frame, int filters) {
  const bool is_arp = wire::parse_frame(frame).value_or(wire::Frame{}).type == wire::kEtherTypeArp;
  const uint32_t percent = world_.loss_percent[host.index()];
  const bool is_filtered =
      filters > 0 && !is_arp &&
      (world_.filtered_percent == 100 || world_.random.percent(world_.filtered_percent));
  return is_filtered || (percent > 0 && world_.random.percent(percent));
}

void Network::queue(const Host& host, const Buffer& frame, const Scheduler::Action& then) {
  std::optional<Duration> wait = world_.overload->network_of(host.index()).pass_frame(frame);
  if (wait == Duration{}) return then();
  // What left the other machine later may overtake it.
  cut_at_ = std::max(cut_at_, world_.now() + wait.value_or(Duration{}));
  if (wait) world_.scheduler.after(*wait, then);
}

void Network::switch_frame(const Buffer& frame) {
  wire::Frame parsed = wire::parse_frame(frame).value_or(wire::Frame{});
  auto arp = parsed.type == wire::kEtherTypeArp ? wire::parse_arp(parsed.payload) : std::nullopt;
  if (is_ping(frame)) return pass_ping(frame);
  if (arp && arp->sender == kServiceAddress) announced_mac_ = arp->sender_mac;
  if (arp && !arp->is_reply &&
      (arp->sender == wire::Ipv4Address{} || arp->target == kProbedGateway))
    return pass_probe(frame, *arp);
  if (arp && arp->is_reply && arp->target == wire::Ipv4Address{}) return to_hosts_soon(frame);
  carry(frame, 0, [this](const Buffer& arrived) {
    for (auto& client : world_.clients) client->deliver(arrived);
    world_.issuer->deliver(arrived);
  });
}

Time Network::failed_at() const {
  const Scenario& scenario = world_.scenario;
  return scenario.clients_lose_packets() || scenario.macs_change ? world_.now() : cut_at_;
}

// Probes stay on the switch, where nothing is lost, and would otherwise be most of a run's events.
void Network::pass_probe(const Buffer& frame, const wire::Arp& probe) {
  if (probe.target == kServiceAddress) {
    if (world_.scenario.settings.replicas_are_neighbours) to_hosts_soon(frame);
    return;
  }
  std::optional<wire::MacAddress> mac;
  if (probe.target == kProbedGateway) mac = kGatewayMac;
  if (probe.target == world_.scenario.settings.gateway.value_or(kIssuerAddress)) mac = kIssuerMac;
  for (const auto& client : world_.clients) {
    if (client->address() == probe.target) mac = client->mac();
  }
  if (!mac) return;
  wire::Arp reply{true, *mac, probe.target, probe.sender_mac, probe.sender};
  // A neighbour is no nearer for a probe than for any other ARP request.
  const Duration round_trip =
      *mac == kGatewayMac ? kProbeDelay : std::max(kProbeDelay, 2 * world_.scenario.client_delay);
  world_.scheduler.after(
      round_trip, [this, answer = make_frame(probe.sender_mac, *mac, reply)] { to_hosts(answer); });
}

bool is_ping(Bytes frame) {
  const wire::Frame parsed = wire::parse_frame(frame).value_or(wire::Frame{});
  return parsed.type == wire::kEtherTypeIpv4 &&
         wire::parse_ip_header(parsed.payload).value_or(wire::IpHeader{}).protocol ==
             wire::kProtocolIcmp;
}

// A bucket of tokens, as in a router's policer.
bool Network::gateway_may_echo() {
  const std::optional<uint32_t> rate = world_.scenario.gateways_echoes_per_second;
  if (!rate) return true;
  if (*rate == 0) return false;
  const Duration each = Duration(1s) / *rate;
  if (echoes_earned_at_ > world_.now() + (kEchoesInBurst - 1) * each) return false;
  echoes_earned_at_ = std::max(echoes_earned_at_, world_.now()) + each;
  return true;
}

// Only the configured gateway and the first client answer. A replica looks at no checksum of the
// answer's.
void Network::pass_ping(const Buffer& frame) {
  const wire::Frame request = wire::parse_frame(frame).value();
  const bool is_for_client = is_ip_for(frame, world_.clients.front()->address()) &&
                             std::ranges::none_of(world_.hosts, [&](const auto& host) {
                               return host->mac() == request.destination;
                             });
  if (request.destination != kGatewayMac && !is_for_client) return to_hosts_soon(frame);
  Buffer reply(request.payload.begin(), request.payload.end());
  if (is_ip_for(frame, kServiceAddress))  // a hairpin
    return to_hosts_soon(make_frame(announced_mac_, kGatewayMac, reply));
  if (!is_for_client && !gateway_may_echo()) return;
  wire::IpHeader header = wire::parse_ip_header(reply).value();
  std::swap(header.source, header.destination);
  wire::store_ip_header(reply.data(), header, false);
  reply.at(wire::kIpHeaderBytes) = 0;
  to_hosts_soon(make_frame(announced_mac_, kGatewayMac, reply));
}

void Network::to_hosts_soon(const Buffer& frame) {
  world_.scheduler.after(kProbeDelay, [this, frame] { to_hosts(frame); });
}

void Network::from_client(const Buffer& frame) {
  carry(frame, 1, [this](const Buffer& arrived) { to_hosts(arrived); });
}

void Network::to_hosts(const Buffer& bytes) {
  wire::Frame frame = wire::parse_frame(bytes).value_or(wire::Frame{});
  auto packet = frame.destination == kSharedMac ? wire::parse_packet(frame.payload) : std::nullopt;
  if (ack_mac_is_at_ && packet && packet->segment.flags == wire::kAck &&
      packet->segment.payload.empty()) {
    Buffer changed = bytes;
    changed[0] = wire::kAckMacPrefix;
    world_.count("bare ACKs that an overlay sent to the primary alone");
    return to_hosts(changed);
  }
  for (auto& host : world_.hosts) {
    if (frame.destination == kSharedMac && frame.source != host->mac()) flood_to(*host, bytes);
    bool addressed = frame.destination == host->mac() ||
                     (frame.destination == kAckMac && ack_mac_is_at_ == host->index()) ||
                     (frame.destination == wire::kBroadcastMac && frame.source != host->mac());
    if (!addressed || world_.cuts_from_clients[host->index()] > 0) continue;
    if (port_loses(*host, bytes, world_.deafened[host->index()])) {
      cut_at_ = world_.now();
      continue;
    }
    queue(*host, bytes, [&host, bytes] { host->deliver(bytes); });
  }
}

// Each machine's copy has a fate of its own.
void Network::flood_to(Host& host, const Buffer& bytes) {
  const Scenario& scenario = world_.scenario;
  if (scenario.unflooded_machine == host.index()) return;
  if (world_.cuts_from_clients[host.index()] > 0 ||
      port_loses(host, bytes, world_.deafened[host.index()]))
    return world_.replays->on_gap();
  auto befalls = [&] {
    return !world_.winding_down && world_.random.percent(scenario.uneven_flood_percent);
  };
  auto arrive = [this, &host, bytes] {
    queue(host, bytes, [&host, bytes] { host.deliver(bytes); });
  };
  if (befalls()) return world_.count("flooded frames that one machine missed");
  if (!befalls()) return arrive();
  world_.count("flooded frames that one machine heard out of order");
  world_.scheduler.after(world_.random.up_to(kLongestDetour), arrive);
}

void Network::carry(const Buffer& frame, size_t way, const std::function<void(Buffer)>& deliver) {
  const Scenario& scenario = world_.scenario;
  Random& random = world_.random;
  auto befalls = [&](uint32_t percent) { return !world_.winding_down && random.percent(percent); };
  world_.digest(
      std::hash<std::string_view>()({reinterpret_cast<const char*>(frame.data()), frame.size()}));
  if (befalls(scenario.loss_percent)) return;

  Time& due = last_arrivals_.at(way);
  due = std::max(
      due, world_.now() + random.between(scenario.client_delay * 9 / 10, scenario.client_delay));
  auto arrive = [deliver, copy = frame]() mutable { deliver(std::move(copy)); };
  if (befalls(scenario.duplicate_percent)) {
    world_.scheduler.at(due + random.up_to(kLongestDetour), arrive);
  }
  Duration detour = befalls(scenario.reorder_percent) ? random.up_to(kLongestDetour) : Duration{};
  world_.scheduler.at(due + detour, std::move(arrive));
}

void Network::attack(const wire::Frame& addresses, wire::Segment genuine) {
  Random& random = world_.random;
  // It may know the sequence number roughly, but then not the ACK number.
  auto wild = [&] { return (1U << 20) + random.below((1ULL << 32) - (2U << 20)); };
  constexpr std::array<uint8_t, 5> kJunk = {1, 2, 3, 4, 5};
  wire::Segment forged = genuine;
  forged.flags = random.one_of<uint8_t>(
      {wire::kSyn, wire::kRst, wire::kAck, wire::kAck | wire::kFin, wire::kSyn | wire::kAck});
  forged.options = {.mss = 536};
  forged.payload = Bytes(kJunk).first(forged.flags == wire::kAck ? random.below(kJunk.size()) : 0);
  forged.ack = forged.ack + wild();
  if (forged.has(wire::kSyn | wire::kRst) || random.percent(50)) {
    forged.sequence = forged.sequence + wild();
  }
  if (random.percent(25)) forged.source = kAbsentAddress;
  Buffer frame = make_frame(addresses.destination, addresses.source, forged);
  if (random.percent(10)) frame.resize(random.below(frame.size()));
  world_.count("forged packets");
  world_.replays->on_forged(frame);
  from_client(frame);
}

Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from, const Buffer& packet) {
  Buffer frame;
  wire::append_frame(frame, {to, from, wire::kEtherTypeIpv4, packet});
  return frame;
}

bool is_eager_announcement(Bytes frame) {
  const wire::Frame parsed = wire::parse_frame(frame).value_or(wire::Frame{});
  if (parsed.type != wire::kEtherTypeArp || parsed.payload.size() != wire::kArpBytes) return false;
  const auto arp = wire::parse_arp(parsed.payload);
  return arp && arp->sender == kServiceAddress && arp->target == kServiceAddress;
}

Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from, const wire::Arp& arp) {
  Buffer frame;
  wire::append_frame(frame, {to, from, wire::kEtherTypeArp});
  wire::append_arp(frame, arp);
  return frame;
}

Buffer make_frame(const wire::MacAddress& to, const wire::MacAddress& from,
                  const wire::Segment& segment) {
  constexpr size_t kLeastFrameBytes = 60;
  Buffer frame;
  frame.reserve(2 * kLeastFrameBytes + segment.payload.size());
  wire::append_frame(frame, {to, from, wire::kEtherTypeIpv4});
  wire::append_packet(frame, segment);
  frame.resize(std::max(frame.size(), kLeastFrameBytes), 0xee);
  return frame;
}

wire::Sequence initial_sequence(Random& random, uint32_t wrap_percent) {
  if (!random.percent(wrap_percent)) return {static_cast<uint32_t>(random.next())};
  return wire::Sequence{} - random.below(random.one_of({3U, kWrapsWithinBytes}));
}

std::string describe(const wire::Segment& segment, wire::Sequence initial,
                     wire::Sequence peer_initial) {
  return fmt::format("{}{}{}{}+{} ack {} window {}", segment.has(wire::kSyn) ? "SYN " : "",
                     segment.has(wire::kFin) ? "FIN " : "", segment.has(wire::kRst) ? "RST " : "",
                     segment.sequence.distance_from(initial), segment.payload.size(),
                     segment.ack.distance_from(peer_initial), segment.window);
}

}  // namespace abreast::sim
