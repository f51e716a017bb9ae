// write_seeds FOLDER: puts well-formed inputs into FOLDER/NAME for each fuzzer, so that it starts
// behind the parsers' first checks. They are made by the code itself, and so never go stale.
#include <fmt/core.h>

#include <fstream>

#include "authorizer/iso8583.h"
#include "config/text_file.h"
#include "fuzz/serving_pair.h"
#include "fuzz/steps.h"
#include "guest/state_records.h"
#include "io/link/framing.h"
#include "protocol/checkpoint/delta.h"
#include "protocol/fleet/overview.h"
#include "protocol/store/memory_disk.h"
#include "protocol/store/promise_file.h"
#include "protocol/wire/udp.h"
#include "support/messages.h"

namespace abreast {
namespace {

using namespace support;

std::filesystem::path folder;

void seed(const char* fuzzer, Bytes input) {
  static int count = 0;
  std::filesystem::create_directories(folder / fuzzer);
  std::ofstream(folder / fuzzer / fmt::format("seed-{}", ++count)) << as_text(input);
}

void seed_frames() {
  ServingPair pair;
  std::deque<Buffer>& frames = pair.machine('A').frames_in;
  pair.send(*pair.client, "same");
  pair.send(*pair.client, "?A");
  wire::Segment syn = segment_from({kClientAddress, 50000, kServicePort});
  syn.flags = wire::kSyn;
  syn.options = {1460, 7};
  frames.push_back(client_frame(wire::kEtherTypeIpv4, packet_of(syn)));
  Buffer arp;
  wire::append_arp(arp, {false, kClientMac, kClientAddress, {}, kServiceAddress});
  frames.push_back(client_frame(wire::kEtherTypeArp, arp));

  std::vector<Step> steps;
  for (const Buffer& frame : frames) {
    seed("packet", frame);
    steps.push_back({5, frame});
  }
  seed("client_frames", input_of(steps));
  const Buffer payload(300, 'x');
  seed("datagram",
       support::client_frame(wire::kEtherTypeIpv4,
                             wire::make_udp_packet({.source = support::kClientAddress,
                                                    .destination = support::kServiceAddress,
                                                    .source_port = 53,
                                                    .payload = payload})));
}

void seed_messages() {
  std::vector<replica::Body> bodies = sample_bodies();
  for (int64_t end : {INT64_MIN, INT64_MAX}) {
    bodies.insert(bodies.end(),
                  {replica::Heartbeat{end, end, end, replica::Health::kGuestStuck},
                   replica::Cut{static_cast<uint64_t>(end), end}, replica::HeartbeatAck{end}});
  }
  for (const replica::Body& body : bodies) {
    seed("message", encode({1, 1, body}));
    for (uint8_t scene = 0; scene < 10; ++scene) {
      for (uint64_t checkpoint = 0; checkpoint < 3; ++checkpoint) {
        Buffer message = encode({scene < 4 || scene == 9 ? 1U : 2U, checkpoint, body});
        seed("peer_messages", joined({Buffer{scene}, input_of({{1, message}})}));
      }
    }
  }
}

template <typename Kind>
Kind sample() {
  std::vector<replica::Body> bodies = sample_bodies();
  auto is_it = [](const replica::Body& body) { return std::holds_alternative<Kind>(body); };
  return std::get<Kind>(*std::ranges::find_if(bodies, is_it));
}

// What a backup takes only in order: a checkpoint's parts, and output on both sides of its cut.
void seed_streams() {
  using namespace replica;
  for (Bytes bytes : {sample<Input>().bytes, sample<Reports>().bytes}) {
    seed("codecs", input_of({{0, joined({bytes})}}));
  }
  constexpr uint8_t kLetImageThrough = 5;
  for (uint8_t scene : {1, 3, 5}) {
    const uint64_t epoch = scene < 4 ? 1 : 2;
    for (uint64_t checkpoint : {1, 2}) {
      for (uint8_t last : {0, 1}) {
        std::vector<Step> steps = {
            {0, encode({epoch, checkpoint - 1, sample<Reports>()})},
            {0, encode({epoch, checkpoint, sample<Offsets>()})},
            {0, encode({epoch, checkpoint, Cut{.batch = 7, .last = last}})},
            {kLetImageThrough, encode({epoch, checkpoint, sample<Reports>()})},
            {1, encode({epoch, checkpoint, Demoted{}})}};
        seed("peer_messages", joined({Buffer{scene}, input_of(steps)}));
        steps.erase(steps.begin(), steps.begin() + 3);
        seed("peer_messages", joined({Buffer{scene}, input_of(steps)}));
      }
    }
  }
}

void seed_guest_records() {
  for (uint8_t side : {0, 1}) {
    ServingPair pair;
    ScriptedEnvironment& host = pair.machine('A' + side);
    host.guest_hung = true;
    pair.send(*pair.client, "text");
    pair.run(2ms);
    host.guest().run();
    const auto& [tuple, connection] = *host.guest().image.begin();
    std::deque<Buffer> records = host.guest().outbox;
    records.push_back(joined({bytes_of(wire::Parked{})}));
    records.push_back(
        joined({bytes_of(wire::Closed{.incarnation = connection.incarnation, .tuple = tuple})}));
    for (const Buffer& record : records) {
      for (uint8_t choices : {1, 18, 49}) {
        seed("guest_ring", joined({Buffer{side}, input_of({{choices, record}, {2, record}})}));
      }
    }
  }
}

void seed_reports() {
  auto report = [](uint8_t flags, uint32_t at, std::string_view text) {
    lockstep::Report header{.incarnation = 1, .flags = flags, .sequence = {at}, .written_end = {9}};
    return joined({bytes_of(header), as_bytes(text)});
  };
  Buffer syn = report(wire::kSyn | wire::kAck, 0, "");
  Buffer data = report(wire::kAck | wire::kFin, 1, "APPROVE");
  seed("reports", input_of({{0, syn}, {5, syn}, {2, data}, {5, data}}));
  seed("streams", Buffer{3, 6, 4, 9, 1, 0x17, 4, 5, 1, 0xd7, 4, 5, 0, 0x12, 0, 0, 0});
}

void seed_delta() {
  Buffer live(2 * checkpoint::kPageBytes);
  Buffer shadow = live;
  live[1] = live[200] = live.back() = 1;
  std::fill_n(&live[1024], 1024, 7);
  for (size_t compress_from_bytes : {size_t{0}, checkpoint::DeltaWriter::kNeverCompress}) {
    std::ranges::fill(shadow, 0);
    checkpoint::DeltaWriter writer;
    checkpoint::append_delta({live, shadow}, {checkpoint::PageList{0, 1}}, writer);
    Buffer delta;
    writer.finish(delta, compress_from_bytes);
    seed("delta", delta);
    seed("image_messages", input_of({{0x07, {}}, {0xc2, delta}, {0x24, {}}, {0x89, {}}}));
  }
  Buffer hashes;
  checkpoint::append_hashes({live, shadow}, std::vector<checkpoint::PageNumber>{0, 1}, {}, hashes);
  seed("page_hashes", hashes);
  seed("keeper_messages", input_of({{0x80, {}}, {0x80, {50, 1}}, {0x40, Buffer(40)}, {0xa5, {}}}));
  seed("stores", Buffer{0x90, 0x48, 0x01, 0x76, 0x08});  // nop; add [rsi+8], rsi
}

void seed_link_and_arbiter() {
  ByteQueue stream;
  for (const char* text : {"one", "", "three"}) io::put_message(stream, {as_bytes(text)});
  Buffer piece = joined({stream.bytes()});
  seed("framing", input_of({{1, piece}, {9, piece}}));

  seed("record", as_bytes(ServingPair().arbiter.text.value()));
  std::string header = R"({"header":{"revision":"9"},)";
  std::string kvs = R"("kvs":[{"key":"aw==","version":"3","value":"dGV4dA=="}])";
  std::string range = R"({"response_range":{)" + kvs + "}}";
  const std::vector<std::string> rests = {
      kvs + "}", R"("kvs":[{"version":"-9223372036854775808"}]})",
      R"("responses":[)" + range + "]}", R"("succeeded":true,"responses":[{},)" + range + "]}",
      R"("token":"t","error":"etcdserver: no leader"})"};
  for (const std::string& rest : rests) {
    seed("etcd", as_bytes(header + rest));
  }
}

void seed_seats() {
  ServingPair pair;
  pair.kill('B');
  ABREAST_CHECK(!pair.ask(*pair.client, "kept").empty());
  for (char name : {'A', 'C'}) {
    replica::Word word = pair.machine(name).node().seats().own_word();
    word.record = pair.machine(name).kept_record();
    seed("word", replica::encode_word(word));
    const store::Promise promise = pair.machine(name).keeper_status().promise.value();
    store::MemoryDisk disk;
    store::write_promise_file(disk, promise);
    seed("promise", disk.files.begin()->second.bytes);
    seed("promise", as_bytes(promise.text));
  }
  // Each scene, with the lowest bit of each of a word's first numbers flipped in turn.
  for (uint8_t scene = 0; scene < 12; ++scene) {
    std::vector<Step> steps;
    for (uint16_t place = scene * 8; place < 400; place += 96)
      steps.push_back({static_cast<uint8_t>(place / 8), joined({bytes_of(place), Buffer{1}})});
    seed("seat_words", joined({Buffer{scene}, input_of(steps)}));
  }
}

void seed_board() {
  auto notice = [](const char* host) { return fleet::encode_notice({"m", host, 1, 2, 3}); };
  std::string presence = fleet::encode_presence({"h", "s", "primary", true, true, 2, "", 1, 9, 0});
  std::string record = replica::encode_record({.epoch = 2, .primary = {"m"}});
  std::string input = fmt::format("Rs {}\nMm {}\nBs/offer {}\n", record, presence, notice("there"));
  seed("vacancies", as_bytes(input + "0\n0\n0\n0\n"));
  seed("vacancies", as_bytes(input + "Bs/claim " + notice("here") + "\n1\n2\n3\n4\n5\n"));
}

void seed_configuration() {
  constexpr std::string_view kFence = "```toml\n";
  std::string page = config::read_text_file(ABREAST_CONFIGURATION_PAGE, "the page");
  std::string_view example = std::string_view(page).substr(page.find(kFence) + kFence.size());
  seed("config", as_bytes(example.substr(0, example.find("```"))));
}

void seed_state_records() {
  static std::array<uint8_t, guest::state::kMaxBlockBytes> room;
  guest::state::Writer writer(room, [](Bytes block) { seed("state_records", block); });
  writer.add(guest::state::Connection{.incarnation = 1});
  writer.add_named(guest::state::Holder{.who = guest::state::Holder::kStore}, "peer");
  writer.flush();
}

void seed_iso8583() {
  using namespace authorizer;
  for (const char* type : {"0100", "0300", "0800"}) {
    for (const char* code : {"000000", "200000", "310000"}) {
      Message request{.type = type};
      for (auto [field, text] : {std::pair{kCardNumber, "4000000000000002"},
                                 {kProcessingCode, code},
                                 {kAmount, "000000001250"},
                                 {kClock, "0102030405"},
                                 {kTrace, "000001"},
                                 {kTerminal, "TERMINAL"},
                                 {kMerchant, "MERCHANT0000001"},
                                 {kOptions, type[1] == '3' ? "0002" : "HW"},
                                 {kCurrency, "840"},
                                 {kNetworkCode, "301"}}) {
        request.fields[field] = text;
      }
      std::string stream;
      authorizer::encode(request, stream);
      seed("iso8583", as_bytes(stream));
    }
  }
}

}  // namespace
}  // namespace abreast

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): any failure ends it
  using namespace abreast;
  ABREAST_CHECK(argc == 2);
  folder = argv[1];
  for (auto write : {seed_frames, seed_messages, seed_streams, seed_guest_records, seed_reports,
                     seed_delta, seed_link_and_arbiter, seed_seats, seed_board, seed_configuration,
                     seed_state_records, seed_iso8583}) {
    write();
  }
}
