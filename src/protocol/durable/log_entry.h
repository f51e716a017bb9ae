// One batch in the input log: what the guest was given, what it drew, and what it said.
//
// This is on disks, and so is the layout of a batch: see docs/internals/store-format.md.
#pragma once

#include "protocol/lockstep/report.h"

namespace abreast::replica {

// What one report of the primary's guest may have told a client. Its payload follows it.
struct Claim {
  wire::Incarnation incarnation = 0;
  wire::Tuple tuple;
  wire::Sequence sequence;
  wire::Sequence ack;
  uint32_t flags = 0;
  uint32_t payload_bytes = 0;
};

struct LogEntry {
  struct Head {
    int64_t previous_stamp_ns = 0;  // so that no other history's checkpoint passes for its own
    uint64_t input_bytes = 0;
    uint64_t draws_bytes = 0;
    uint64_t claims_bytes = 0;
  };

  int64_t previous_stamp_ns = 0;
  Bytes input;
  Bytes draws;  // see wire::Consumed
  Bytes claims;

  void append_to(Buffer& buffer) const {
    append(buffer, bytes_of(Head{previous_stamp_ns, input.size(), draws.size(), claims.size()}));
    for (const Bytes part : {input, draws, claims}) append(buffer, part);
  }

  static std::optional<LogEntry> take(Reader& reader) {
    const std::optional<Head> head = reader.take<Head>();
    if (!head) return std::nullopt;
    const auto input = reader.take_bytes(head->input_bytes);
    const auto draws = reader.take_bytes(head->draws_bytes);
    const auto claims = reader.take_bytes(head->claims_bytes);
    if (!input || !draws || !claims) return std::nullopt;
    return LogEntry{head->previous_stamp_ns, *input, *draws, *claims};
  }
};

}  // namespace abreast::replica
