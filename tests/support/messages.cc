#include "support/messages.h"

#include "protocol/flow/input_codec.h"
#include "protocol/flow/report_codec.h"
#include "support/scripted_environment.h"

namespace abreast::support {

using namespace replica;

Buffer encode(const Message& message) {
  struct Recorder : ScriptedEnvironment {
    using ScriptedEnvironment::ScriptedEnvironment;
    void send(Channel /*channel*/, std::initializer_list<Bytes> parts) override {
      sent = joined(parts);
    }
    Buffer sent;
  };
  ScriptedArbiter arbiter;
  Recorder recorder({.name = "A"}, 1, arbiter, {});
  send_message(recorder, message);
  return recorder.sent;
}

std::vector<Body> sample_bodies() {
  static const wire::Tuple tuple{kClientAddress, 40000, kServicePort};
  static const Buffer batch = [] {
    wire::Segment syn = segment_from(tuple);
    syn.flags = wire::kSyn;
    return joined({bytes_of(wire::Batch{.packet_count = 1, .number = 1000}),
                   bytes_of(wire::InPacket{.incarnation = 5}), packet_of(syn)});
  }();
  static const Buffer input = joined({InputEncoder(1).encode(batch)});
  static const Buffer reports = [] {
    ReportEncoder encoder(1);
    encoder.add({.incarnation = 5, .tuple = tuple, .flags = wire::kSyn | wire::kAck},
                as_bytes("text"));
    return joined({encoder.encoded()});
  }();
  Record record{.lineage = 77, .epoch = 1, .primary = {"A", "A", UINT64_MAX}, .reason = "why"};
  return {
      Welcome{record, 3, {1, 2, 3}, {.hashes = {{"programs", {1}}}}},
      Heartbeat{.sent_ns = 1, .stamp_ns = 2, .enrolled = 1},
      Input{0, input},
      Offsets{{{tuple, 5, 6}}},
      Cut{7, 8},
      Hello{{"B", "B", 9}},
      HeartbeatAck{10, 11, 1},
      Progress{{.batch = 12, .next_timer_ns = 13}},
      Divergences{{{5, tuple}}},
      Confirm{},
      Withdraw{},
      Summaries{{{.incarnation = 5, .data_end = wire::first_position({}), .tuple = tuple}}},
      Demoted{},
      Promoted{14},
      Relay{{2, 0, 0, 0, 0, 1}, Bytes(batch).subspan(sizeof(wire::Batch) + sizeof(wire::InPacket))},
      Reports{12, reports},
      Detour{{kClientMac}, Bytes(batch).subspan(sizeof(wire::Batch) + sizeof(wire::InPacket))},
      GuestLost{},
      CrashSuspects{},
      Convictions{{{.client = {1}, .sequence = 2, .port = 3, .age_ms = 4}}},
      FeedOffer{record, {.hashes = {{"programs", {1}}}}},
      Ping{.next_hop = kClientMac, .by_backup = 1, .target = {1}, .token = 2},
      Knock{},
      wire::FileQuestion{},
      wire::FileAnswer{},
      Clearance{15, 16, 1},
      Saved{{0, 1, 17}, DiskHealth::kPrompt},
      ReleaseOffer{{.release = {7, {"server"}}}},
      ReleaseAnswer{7, "No."},
      BatchFacts{{18, wire::Repeats::kExactly}}};
}

}  // namespace abreast::support
