// What each machine's main loop spends on a request, apart from its system calls. Two production
// Nodes run in one thread, with made-up clients and guests whose time isn't counted.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "base/check.h"
#include "base/ring.h"
#include "support/scripted_environment.h"

namespace abreast::support {
namespace {

constexpr uint32_t kRequestBytes = 118;
constexpr uint32_t kAnswerBytes = 119;
constexpr size_t kRingBytes = 1 << 20;
constexpr double kConnectionSkew = 0.6;
constexpr double kBareAcksPerRequest = 0.7;
constexpr std::array<uint8_t, kAnswerBytes> kText{1, 2, 3};

Duration processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

struct Pipe {
  void write(std::initializer_list<Bytes> record) { ABREAST_CHECK(writer.write(record)); }
  template <typename Take>
  void drain(Take take) {
    writer.publish();
    while (auto record = reader.read(scratch)) take(*record);
  }

  std::unique_ptr<Ring<kRingBytes>> ring = std::make_unique<Ring<kRingBytes>>();
  RingWriter<kRingBytes> writer{ring.get()};
  RingReader<kRingBytes> reader{ring.get()};
  Buffer scratch = Buffer(kRingBytes);
};

// It pairs as any scripted machine does, and then has pipes in place of that one's slow queues.
class Machine : public ScriptedEnvironment {
 public:
  using ScriptedEnvironment::ScriptedEnvironment;

  void write_to_guest(std::initializer_list<Bytes> record) override {
    other != nullptr ? to_guest_.write(record) : ScriptedEnvironment::write_to_guest(record);
  }
  void send(replica::Channel channel, std::initializer_list<Bytes> message) override {
    other != nullptr ? other->link_.write(message) : ScriptedEnvironment::send(channel, message);
  }
  void send_frame(Bytes frame, uint32_t /*flow*/) override { to_clients_.write({frame}); }

  void round(Time now) {
    const Duration before = processor_time();
    node().set_time(now);
    from_guest_.drain([&](Bytes record) { node().on_guest_record(record); });
    link_.drain([&](Bytes message) { node().on_message(message); });
    from_clients.drain([&](Bytes frame) { node().on_frame(frame, true); });
    node().advance();
    spent += processor_time() - before;

    to_guest_.drain([&](Bytes record) { play_guest(record); });
    to_clients_.drain([&](Bytes frame) {
      const auto packet = wire::parse_packet(frame.subspan(wire::kEthernetHeaderBytes));
      released_bytes += packet ? packet->segment.payload.size() : 0;
    });
  }

  Machine* other = nullptr;
  Pipe from_clients;
  Duration spent{};
  uint64_t released_bytes = 0;

 private:
  void play_guest(Bytes record) {
    Reader reader(record);
    if (batch_.packet_count == 0) {
      batch_ = reader.take<wire::Batch>().value();
    } else {
      --batch_.packet_count;
      const auto in = reader.take<wire::InPacket>().value();
      answer(in, wire::parse_packet(reader.rest()).value().segment);
    }
    if (batch_.packet_count == 0)
      from_guest_.write(
          {bytes_of(wire::Consumed{.batch = batch_.number, .next_timer_ns = INT64_MAX})});
  }

  // Its place in its stream follows from the client's, so it needs no state.
  void answer(const wire::InPacket& in, const wire::Segment& request) {
    const bool opens = request.dials();
    if (!opens && request.payload.empty()) return;
    wire::Segment out = lockstep::segment_to({request.source, request.source_port, kServicePort});
    out.sequence = {opens ? 0 : 1 + request.sequence.value / kRequestBytes * kAnswerBytes};
    out.ack = request.sequence + (opens ? 1 : kRequestBytes);
    out.flags = wire::kAck | (opens ? wire::kSyn : wire::kPush);
    out.window = UINT16_MAX;
    if (!opens) out.payload = kText;
    packet_.clear();
    wire::append_packet(packet_, out);
    const wire::OutPacket header{.next_hop = in.next_hop,
                                 .incarnation = in.incarnation,
                                 .written_end = out.sequence.value + (opens ? 1 : kAnswerBytes),
                                 .client_mss = 1448,
                                 .has_timestamps = 1,
                                 .echo = request.timestamps.value().value};
    from_guest_.write({bytes_of(header), packet_});
  }

  Pipe to_guest_, from_guest_, link_, to_clients_;
  wire::Batch batch_;
  Buffer packet_;
};

replica::Settings settings_of(char name) {
  return {.name = {name},
          .link_address = {name},
          .service_address = kServiceAddress,
          .mac = {2, 0, 0, 0, 0, static_cast<uint8_t>(name)},
          .max_connections = 1 << 20};
}

class Pair {
 public:
  explicit Pair(size_t connections) : requests_(connections) {
    arbiter_.write({.lineage = 1, .primary = {.name = "A"}});
    for (; now_ < Time(1h + 3s); now_ += 1ms) {
      primary.step(now_, &backup);
      backup.step(now_, &primary);
    }
    for (int still = 0; still < 4; ++still) {
      primary.step(now_, &backup);
      backup.step(now_, &primary);
    }
    primary.other = &backup;
    backup.other = &primary;
    for (uint32_t client = 0; client < connections; ++client) {
      send(client, wire::kSyn, 0);
      if (client % 64 == 0) round();
    }
    settle();
  }

  void round() {
    now_ += 50us;
    primary.round(now_);
    backup.round(now_);
    for (Machine* machine : {&primary, &backup}) {
      for (const auto& request : std::exchange(machine->requests, {}))
        machine->node().on_arbiter_reply(arbiter_.answer(request));
    }
  }
  void settle() {
    for (int count = 0; count < 100; ++count) round();
    ABREAST_CHECK(primary.status().is_protected && primary.status().miscompares == 0);
  }

  void send(uint32_t client, uint8_t flags, size_t bytes) {
    const auto port = static_cast<uint16_t>(1024 + client / 64);
    wire::Segment segment =
        segment_from({{kClientAddress.value + 256 + client % 64}, port, kServicePort});
    segment.flags = flags;
    segment.sequence = {flags == wire::kSyn ? 0 : 1 + requests_[client] * kRequestBytes};
    segment.ack = {requests_[client] * kAnswerBytes};
    segment.timestamps = {static_cast<uint32_t>(now_.time_since_epoch() / 1ms), 1};
    segment.payload = Bytes(kText).first(bytes);
    requests_[client] += bytes / kRequestBytes;
    primary.from_clients.write({client_frame(wire::kEtherTypeIpv4, packet_of(segment))});
  }

 private:
  ScriptedArbiter arbiter_;
  Time now_{1h};
  std::vector<uint32_t> requests_;  // so far, of each client

 public:
  Machine primary{settings_of('A'), 1, arbiter_, now_};
  Machine backup{settings_of('B'), 2, arbiter_, now_};
};

void measure(size_t connections, size_t requests, size_t in_round) {
  Pair pair(connections);
  std::mt19937 random(std::random_device{}());
  std::uniform_real_distribution<double> uniform;
  auto any_client = [&] {
    return static_cast<uint32_t>(std::pow(uniform(random), 1 / (1 - kConnectionSkew)) *
                                 static_cast<double>(connections));
  };
  pair.primary.spent = pair.backup.spent = {};
  for (size_t sent = 1; sent <= requests; ++sent) {
    pair.send(any_client(), wire::kAck | wire::kPush, kRequestBytes);
    if (uniform(random) < kBareAcksPerRequest) pair.send(any_client(), wire::kAck, 0);
    if (sent % in_round == 0) pair.round();
  }
  pair.settle();
  ABREAST_CHECK(pair.backup.released_bytes == requests * kAnswerBytes);
  fmt::print("in_round={} primary_ns={} backup_ns={}\n", in_round,
             pair.primary.spent / 1ns / requests, pair.backup.spent / 1ns / requests);
}

}  // namespace
}  // namespace abreast::support

// NOLINTNEXTLINE(bugprone-exception-escape): any failure is to end it.
int main(int count, char** words) {
  size_t connections = 100'000;
  size_t requests = 500'000;
  size_t in_round = 32;
  CLI::App app("Prints the processor time that each main loop takes for a request.");
  app.add_option("--connections", connections)->check(CLI::Range(1, 1'000'000));
  app.add_option("--requests", requests)->check(CLI::Range(1, 30'000'000));
  app.add_option("--in-round", in_round, "Requests in each round")->check(CLI::Range(1, 60));
  CLI11_PARSE(app, count, words);
  abreast::support::measure(connections, requests, in_round);
}
