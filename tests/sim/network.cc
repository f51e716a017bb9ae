#include "sim/network.h"

#include "sim/client.h"
#include "sim/host.h"
#include "sim/issuer.h"

namespace abreast::sim {

constexpr wire::MacAddress kWitnessMac = {2, 0, 0, 0, 2, 0};
constexpr Duration kWitnessDelay = 200us;
constexpr Duration kLongestDetour = 30ms;
constexpr uint32_t kWrapsWithinBytes = 600;

void Network::from_host(const Host& host, const Buffer& frame) {
  if (world_.cuts_to_clients[host.index()] > 0) return;
  wire::Frame parsed = wire::parse_frame(frame).value_or(wire::Frame{});
  auto arp = parsed.type == wire::kEtherTypeArp ? wire::parse_arp(parsed.payload) : std::nullopt;
  if (arp && arp->target == kWitnessAddress) return answer_probe(*world_.hosts[host.index()], *arp);
  carry(frame, 0, [this](const Buffer& arrived) {
    for (auto& client : world_.clients) client->deliver(arrived);
    world_.issuer->deliver(arrived);
  });
}

void Network::answer_probe(Host& host, const wire::Arp& probe) {
  if (world_.cuts_from_clients[host.index()] > 0) return;
  wire::Arp reply{true, kWitnessMac, kWitnessAddress, probe.sender_mac, probe.sender};
  world_.scheduler.after(
      kWitnessDelay, [&host, reply] { host.deliver(make_frame(host.mac(), kWitnessMac, reply)); });
}

void Network::from_client(const Buffer& frame) {
  carry(frame, 1, [this](const Buffer& arrived) {
    wire::MacAddress to = wire::parse_frame(arrived).value_or(wire::Frame{}).destination;
    for (auto& host : world_.hosts) {
      bool addressed = to == host->mac() || to == wire::kBroadcastMac;
      if (addressed && world_.cuts_from_clients[host->index()] == 0) host->deliver(arrived);
    }
  });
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
  from_client(frame);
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
