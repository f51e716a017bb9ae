#include "client.h"

#include "base/check.h"

namespace abreast::launch {

std::string letters(size_t count) {
  std::string text;
  while (text.size() < count) text += "abcdefghijklmnopqrstuvw";
  return text.substr(0, count);
}

Client::Client(Driver& driver, uint32_t number)
    : guest(&driver),
      record{.next_hop = {2, 0, 0, 0, 0, 1}, .incarnation = number},
      tuple{{0xc613'0000 + number / 50'000}, static_cast<uint16_t>(1024 + number % 50'000), 7000} {}

wire::Segment Client::segment(uint8_t flags, std::string_view text) const {
  wire::Segment made{.source = tuple.client,
                     .destination = kService,
                     .source_port = tuple.client_port,
                     .destination_port = tuple.service_port,
                     .sequence = next,
                     .ack = server_start + 1 + received.size() + (finished ? 1 : 0),
                     .flags = flags,
                     .window = window,
                     .options = {.mss = 1460, .window_shift = window_shift},
                     .payload = {reinterpret_cast<const uint8_t*>(text.data()), text.size()}};
  if (sends_timestamps)
    made.timestamps = {.value = static_cast<uint32_t>(guest->now_ns() / 1'000'000)};
  return made;
}

void Client::queue(const wire::Segment& made) const { guest->queue(record, made); }

void Client::send(std::string_view text, uint8_t flags) {
  queue(segment(flags, text));
  next = next + text.size() + ((flags & (wire::kSyn | wire::kFin)) != 0 ? 1 : 0);
}

void Client::acknowledge(size_t count) const {
  wire::Segment partial = segment();
  partial.ack = server_start + 1 + count;
  queue(partial);
}

void Client::take(const Sent& sent) {
  if (sent.record.incarnation != record.incarnation) return;
  written_end = sent.record.written_end;
  reset |= sent.segment.has(wire::kRst);
  if (sent.segment.has(wire::kSyn)) {
    opened = true;
    server_start = sent.segment.sequence;
  }
  if (sent.payload.empty() && !sent.segment.has(wire::kFin)) return;
  Sent& kept = early[sent.segment.sequence.distance_from(server_start + 1)];
  if (sent.payload.size() >= kept.payload.size()) kept = sent;
  for (; !early.empty() && early.begin()->first <= received.size(); early.erase(early.begin())) {
    const auto& [position, first] = *early.begin();
    size_t repeated = std::min(received.size() - position, first.payload.size());
    ABREAST_CHECK(received.compare(position, repeated, first.payload, 0, repeated) == 0);
    received += first.payload.substr(repeated);
    finished |= first.segment.has(wire::kFin);
  }
}

Output Client::take(Output output) {
  for (const Sent& sent : output.packets) take(sent);
  return output;
}

void Client::connect() {
  send_syn();
  run();
  ABREAST_CHECK(opened);
  acknowledge();
  run();
}

std::string Client::ask(const std::string& command) {
  size_t before = received.size();
  send(command + "\n");
  run();
  acknowledge();
  run();
  return received.substr(before);
}

std::vector<Client> connect_clients(Driver& guest, uint32_t count, bool send_timestamps) {
  std::vector<Client> clients;
  for (uint32_t number = 1; number <= count; ++number) {
    clients.emplace_back(guest, number).sends_timestamps = send_timestamps;
    clients.back().connect();
  }
  return clients;
}

std::vector<Client> moved_to(Driver& guest, std::vector<Client> clients) {
  for (Client& client : clients) client.guest = &guest;
  return clients;
}

Session::Session(const GuestProcess::Options& options) : guest(options) {
  guest.run();
  client.connect();
}

void Session::become(Session& other) {
  for (Session* twin : {this, &other}) twin->client.run(wire::Batch::kCut);
  guest.overwrite_with(other.guest);
  client = other.client;
  client.guest = &guest;
}

}  // namespace abreast::launch
