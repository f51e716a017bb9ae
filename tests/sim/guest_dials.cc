// How a guest tells the issuer of requests, over connections that it dials.
#include "sim/collector.h"
#include "sim/guest.h"
#include "sim/oracle.h"

namespace abreast::sim {

constexpr Duration kLinkKeptFor = 700ms;
constexpr size_t kMaxLinks = 3;
constexpr uint16_t kFirstDiallingPort = 40000;

// In order, so one that finds no link holds up the rest.
void Guest::send_advices() {
  GuestMemory& memory = *memory_;
  for (; memory.advices_sent < memory.books.advice_count; ++dirty(memory.advices_sent)) {
    const Advice& advice = memory.books.advices[memory.advices_sent];
    uint16_t port = kFirstIssuerPort + advice.port_index;
    Connection* link = std::ranges::find_if(memory.connections, [&](const Connection& each) {
      return wire::is_dialled(each.incarnation) && each.tuple.client_port == port &&
             !each.tcp.fin_written;
    });
    if (link == memory.connections.end()) link = dial(port);
    if (link == nullptr || link->tcp.writable() < sizeof advice) return;
    turn_to(*link);
    for (uint8_t byte : bytes_of(advice)) link->tcp.write(byte);
    link->tcp.fin_written = advice.closes;
    link->close_at = habits_.now + kLinkKeptFor;
    finish_batch_for(*link);
  }
}

void Guest::take_datagram(Bytes payload) {
  world_.count("datagrams that a guest was given");
  const uint16_t number = Reader(payload).take<Advice>().value_or(Advice{}).request_id;
  if (number >= kMaxAnswers || world_.scenario.duplicate_percent != 0) return;
  world_.require(!memory_->answers_taken[number], "P2: datagram {} arrived twice at {}'s guest",
                 number, name_);
  dirty(memory_->answers_taken).set(number);
}

void Guest::send_datagrams() {
  GuestMemory& memory = *memory_;
  for (; memory.datagrams_sent < memory.books.advice_count; ++dirty(memory.datagrams_sent)) {
    const Advice& advice = memory.books.advices[memory.datagrams_sent];
    world_.collector->on_made(host_, advice);
    emit(wire::OutPacket{}, {kIssuerAddress, kCollectorPort, kFirstDiallingPort},
         {.flags = wire::kDatagramFlags, .payload = bytes_of(advice)});
  }
}

// One count names them all, so twins that disagree give one name to different tuples.
Guest::Connection* Guest::dial(uint16_t issuer_port) {
  GuestMemory& memory = *memory_;
  uint16_t port = kFirstDiallingPort + memory.dials % world_.scenario.dialling_ports;
  wire::Tuple tuple{kIssuerAddress, issuer_port, port};
  size_t links = 0;
  for (Connection& other : memory.connections) {
    if (!wire::is_dialled(other.incarnation)) continue;
    bool over = other.tcp.state == Tcp::State::kTimeWait;
    if (!over && (++links == kMaxLinks || other.tuple == tuple)) return nullptr;
    if (other.tuple == tuple) forget(other);
  }
  Connection* link = vacate_slot();
  if (link == nullptr) return nullptr;
  *link = {wire::kDialled | dirty(memory.dials)++, tuple};
  link->tcp.connect(opening());
  world_.oracle->on_dial(link->incarnation, tuple);
  return link;
}

}  // namespace abreast::sim
