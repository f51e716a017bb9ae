#include "sim/collector.h"

#include "protocol/wire/udp.h"
#include "sim/host.h"
#include "sim/network.h"
#include "sim/oracle.h"

namespace abreast::sim {

static bool has_sent(const GuestMemory* memory, Bytes payload) {
  return memory != nullptr &&
         std::ranges::any_of(
             std::span(memory->books.advices).first(memory->datagrams_sent),
             [&](const Advice& each) { return std::ranges::equal(bytes_of(each), payload); });
}

void Collector::on_made(const Host& host, const Advice& advice) {
  if (world_.oracle->primary() == &host) made_at_[advice.request_id] = world_.now();
}

bool Collector::on_frame(const Host& sender, const wire::Frame& frame) {
  std::optional<wire::Segment> datagram = wire::parse_datagram(frame.payload, false);
  if (!datagram) return false;
  Oracle& oracle = *world_.oracle;
  const uint16_t request = Reader(datagram->payload).take<Advice>().value_or(Advice{}).request_id;
  world_.trace("{} releases: the datagram of request {}", sender.name(), request);
  world_.count("datagrams");
  world_.require(seen_.insert(request).second || oracle.has_revived(),
                 "P2: the datagram of request {} left twice", request);
  for (const Host* host : {oracle.primary(), oracle.backup()}) {
    if (host == nullptr) continue;
    world_.require(has_sent(host->state(), datagram->payload),
                   "P1: a datagram left that {} has not made", host->name());
  }
  oracle.holders().check(datagram->destination_port, [&](const GuestMemory& image) {
    return has_sent(&image, datagram->payload);
  });
  if (flowing_since_ == kNever || flowing_since_ < oracle.disturbed_at())
    flowing_since_ = world_.now();

  std::swap(datagram->source, datagram->destination);
  std::swap(datagram->source_port, datagram->destination_port);
  const Advice numbered{.request_id = answers_++};
  datagram->payload = bytes_of(numbered);
  Buffer answer;
  wire::append_frame(answer, {world_.network->announced_mac(), kIssuerMac, wire::kEtherTypeIpv4,
                              wire::make_udp_packet(*datagram)});
  world_.network->from_client(answer);
  return true;
}

// Only a change of the pair may lose one.
void Collector::check_none_is_missing() {
  if (world_.scenario.weather != Weather::kCalm || flowing_since_ < world_.oracle->disturbed_at())
    return;
  for (const auto& [request, made_at] : made_at_) {
    if (made_at <= flowing_since_) continue;
    world_.count("datagrams that had to leave");
    world_.require(seen_.contains(request), "P2: the datagram of request {} never left", request);
  }
}

}  // namespace abreast::sim
