// Measures the most requests that a guest serves when no host holds it back, and nothing is
// tracked. All packets are made beforehand. Connections take turns in a shuffled order, and each
// answer is acknowledged much later, so every packet finds its connection cold.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <random>

#include "base/check.h"
#include "client.h"
#include "echo_request.h"

using namespace abreast;
using namespace abreast::launch;

namespace {

constexpr size_t kAckLagsByRequests = 6000;  // 40 ms, at 150,000 a second
// Far fewer than that, so that no ACK can overtake its answer.
constexpr size_t kMostRequestsInFlight = 2048;

// The records of a request, and then of an earlier one's ACK.
struct Turn {
  std::array<uint8_t, 128> request;
  std::array<uint8_t, 80> ack;
  uint8_t request_bytes;
  uint8_t ack_bytes;
};

uint8_t write_record(const Client& client, std::string_view text, MutableBytes room) {
  Buffer record(sizeof client.record);
  copy_bytes(bytes_of(client.record), record.data());
  wire::append_packet(record, client.segment(wire::kAck, text));
  ABREAST_CHECK(record.size() <= room.size());
  copy_bytes(record, room.data());
  return record.size();
}

std::vector<Turn> make_turns(std::vector<Client>& clients, size_t count, uint32_t answer_bytes) {
  std::ranges::shuffle(clients, std::mt19937(std::random_device()()));
  std::vector<Turn> turns(count);
  for (size_t index = 0; index < count; ++index) {
    Client& client = clients[index % clients.size()];
    turns[index].request_bytes = write_record(client, kEcho, turns[index].request);
    client.next = client.next + kEcho.size();
    client.server_start = client.server_start + answer_bytes;  // which moves its ACK on
    if (index + kAckLagsByRequests >= count) continue;
    Turn& later = turns[index + kAckLagsByRequests];
    later.ack_bytes = write_record(client, {}, later.ack);
  }
  return turns;
}

void feed(GuestProcess& process, wire::Batch batch, std::span<const Turn> turns) {
  for (const Turn& turn : turns) batch.packet_count += turn.ack_bytes != 0 ? 2 : 1;
  auto write = [&](Bytes record) { ABREAST_CHECK(process.input().write({record})); };
  write(bytes_of(batch));
  for (const Turn& turn : turns) {
    write({turn.request.data(), turn.request_bytes});
    if (turn.ack_bytes != 0) write({turn.ack.data(), turn.ack_bytes});
  }
  process.publish();
}

size_t take_payload_bytes(GuestProcess& process, MutableBytes scratch) {
  constexpr size_t kHeaderBytes = sizeof(wire::OutPacket) + 40;
  size_t bytes = 0;
  while (auto record = process.output().read(scratch)) {
    if (static_cast<wire::RecordKind>(record->front()) == wire::RecordKind::kOutPacket)
      bytes += record->size() - kHeaderBytes;
  }
  return bytes;
}

Duration serve(Driver& guest, std::span<const Turn> turns, size_t per_batch, size_t answer_bytes) {
  constexpr int64_t kNsPerRequest = 6667;  // by the guest's clock
  Buffer scratch(wire::kMaxRecordBytes);
  wire::Batch batch{.number = guest.last_batch(), .stamp_ns = guest.now_ns()};
  const Time began = Clock::now();
  for (size_t fed = 0, answered_bytes = 0; answered_bytes < turns.size() * answer_bytes;) {
    while (fed < std::min(turns.size(), answered_bytes / answer_bytes + kMostRequestsInFlight)) {
      const size_t count = std::min(per_batch, turns.size() - fed);
      ++batch.number;
      batch.stamp_ns += static_cast<int64_t>(count) * kNsPerRequest;
      feed(guest.process(), batch, turns.subspan(fed, count));
      fed += count;
    }
    answered_bytes += take_payload_bytes(guest.process(), scratch);
    ABREAST_CHECK(Clock::now() < began + 30s);
  }
  return Clock::now() - began;
}

}  // namespace

int main(int count, char** arguments) try {
  uint32_t connections = 100'000;
  size_t requests = 1'000'000;
  size_t per_batch = 32;
  size_t cores = 1;
  std::string threads = "1";
  std::string runtime;
  CLI::App app("Measures the most requests that a guest can serve.");
  app.add_option("--connections", connections)->check(CLI::Range(10'000, 250'000));
  app.add_option("--requests", requests)->check(CLI::PositiveNumber);
  app.add_option("--batch", per_batch, "Requests in each")->check(CLI::Range(1, 1024));
  app.add_option("--cores", cores);
  app.add_option("--threads", threads);
  app.add_option("--runtime", runtime, "Another build of libabreast-guest.so");
  CLI11_PARSE(app, count, arguments);

  auto options =
      options_for({"../authorizer", "--port", "7000", "--cards", "1000", "--threads", threads});
  options.cores = cores;
  options.spin = 1ms;
  if (!runtime.empty()) options.runtime = runtime;
  Driver guest(options);
  guest.run();
  std::vector<Client> clients = connect_clients(guest, connections, true);
  clients.front().send(kEcho);
  clients.front().run();
  const size_t answer_bytes = clients.front().received.size();
  ABREAST_CHECK(answer_bytes > 0);
  guest.wait(10s);
  const std::vector<Turn> turns = make_turns(clients, requests, answer_bytes);
  const Duration taken = serve(guest, turns, per_batch, answer_bytes);
  std::cout << "ns_per_request=" << taken.count() / requests << "\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << "\n";
  return 1;
}
