// Clients' frames, into a serving pair. They may harm neither it nor a bystander's connection.
#include "fuzz/entry.h"
#include "fuzz/serving_pair.h"
#include "fuzz/steps.h"

void abreast::fuzz(Bytes input) {
  constexpr uint8_t kMendChecksums = 4;
  ServingPair pair;
  support::Client& bystander = pair.connect();
  for (auto [choices, bytes] : steps_of(input)) {
    auto frame = wire::parse_frame(bytes);
    if (auto packet = frame ? wire::parse_packet(frame->payload) : std::nullopt) {
      if (packet->segment.source_port == bystander.tuple.client_port) continue;
      if ((choices & kMendChecksums) != 0) {
        bytes = support::client_frame(frame->type, support::packet_of(packet->segment));
      }
    }
    pair.send_frame(bytes);
    pair.run_a_little(choices);
  }
  ABREAST_CHECK(pair.ask(bystander, "?") == "A");
  ABREAST_CHECK(pair.machine('A').status().is_protected && pair.arbiter.record().epoch == 1);
}
