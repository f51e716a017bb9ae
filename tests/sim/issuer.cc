#include "sim/issuer.h"

#include "sim/network.h"

namespace abreast::sim {

Issuer::Issuer(World& world)
    : world_(world),
      alarm_(world.scheduler.add_alarm([this] { go_round(); })),
      habits_{.random = world.random,
              .emit = [this](const wire::Segment& segment) { send(segment); },
              .timeout = 200ms + 2 * world.scenario.client_delay,
              .ack_delay = world.random.up_to(40ms)} {}

void Issuer::deliver(Bytes bytes) {
  wire::Frame frame = wire::parse_frame(bytes).value_or(wire::Frame{});
  if (frame.type == wire::kEtherTypeArp) {
    return take_arp(wire::parse_arp(frame.payload).value_or(wire::Arp{}));
  }
  wire::Segment segment = wire::parse_packet(frame.payload).value_or(wire::Packet{}).segment;
  if (frame.destination == kIssuerMac && segment.destination == kIssuerAddress) {
    take_segment(segment);
  }
}

void Issuer::take_arp(const wire::Arp& arp) {
  if (arp.sender != kServiceAddress) return;
  service_mac_ = arp.sender_mac;
  if (arp.target != world_.scenario.settings.gateway.value_or(kIssuerAddress)) return;
  wire::Arp reply{true, kIssuerMac, arp.target, arp.sender_mac, arp.sender};
  world_.network->from_client(make_frame(arp.sender_mac, kIssuerMac, reply));
}

void Issuer::take_segment(const wire::Segment& segment) {
  habits_.now = world_.now();
  current_ = {kIssuerAddress, segment.destination_port, segment.source_port};
  Tcp& tcp = links_[current_];
  if (tcp.state != Tcp::State::kClosed) {
    bool in_use = tcp.state == Tcp::State::kEstablished && !tcp.fin_received;
    tcp.receive(segment, habits_);
    world_.require(!in_use || !tcp.was_reset, "P3: the link from port {} was reset",
                   segment.source_port);
    serve(tcp);
  } else if (segment.dials()) {
    // A tuple that comes round again, if only by a late SYN, must not get nearly the same numbers.
    const bool is_first = ports_seen_.insert(segment.source_port).second;
    const uint32_t wrap_percent = is_first ? world_.scenario.wrap_percent : 0;
    tcp.accept({initial_sequence(world_.random, wrap_percent),
                Tcp::kBufferBytes,
                {.mss = 536, .window_shift = world_.random.one_of<uint8_t>({0, 3, 0xff})}},
               segment);
    world_.count("links to the issuer");
  } else if (auto reset = reset_for(segment)) {
    send(*reset);
  }
  alarm_.ring_by(world_.now());
}

void Issuer::serve(Tcp& tcp) {
  while (tcp.readable() >= sizeof(Advice)) {
    Advice advice{};
    std::ranges::generate_n(reinterpret_cast<uint8_t*>(&advice), sizeof advice,
                            [&] { return tcp.read(); });
    world_.history->on_advice(advice);
    tcp.write(static_cast<uint8_t>(advice.request_id));
  }
  tcp.fin_written = tcp.at_end();
}

void Issuer::go_round() {
  habits_.now = world_.now();
  for (auto& [tuple, tcp] : links_) {
    current_ = tuple;
    tcp.advance(habits_);
    alarm_.ring_by(tcp.next_timer(habits_));
  }
  std::erase_if(links_, [](const auto& link) { return link.second.state == Tcp::State::kClosed; });
}

void Issuer::send(wire::Segment segment) {
  segment.source = kIssuerAddress;
  segment.source_port = current_.client_port;
  segment.destination = kServiceAddress;
  segment.destination_port = current_.service_port;
  if (world_.tracing) {
    const Tcp& tcp = links_[current_];
    world_.trace("issuer: port {} to {} {}", current_.client_port, current_.service_port,
                 describe(segment, tcp.initial, tcp.peer_initial));
  }
  world_.network->from_client(make_frame(service_mac_, kIssuerMac, segment));
}

}  // namespace abreast::sim
