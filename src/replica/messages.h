// What the replicas say to each other, apart from the image.
//
// Twins share a processor architecture, so the frequent messages are plain structures. The two that
// open a link are JSON.
#pragma once

#include <variant>
#include <vector>

#include "lockstep/rewriter.h"
#include "lockstep/summary.h"
#include "replica/history.h"
#include "replica/machine.h"
#include "replica/settings.h"

namespace abreast::replica {

// From the primary.

struct Welcome {
  Record record;
  int64_t version = 0;
  Secret secret{};
  Fingerprint fingerprint;
  Mode mode = Mode::kLockstep;
  History history;
};

enum class Sickness : uint8_t { kNone, kGuestStuck, kClientsUnreachable };
const char* describe(Sickness sickness);

struct Heartbeat {
  int64_t sent_ns = 0;   // by the primary's own clock, which only the primary ever reads
  int64_t stamp_ns = 0;  // the service's clock
  Sickness sickness = Sickness::kNone;
  uint8_t enrolled = 0;     // the record names the backup
  uint16_t unheard_ms = 0;  // since the primary last had a vote from the backup
  uint8_t hands_over = 0;   // a switchover is wanted, or under way
  uint8_t unused[3] = {};
};

// A wire::Batch, and then for each packet a wire::InPacket and the packet.
struct Input {
  Bytes bytes;
};

struct Offsets {
  std::vector<lockstep::Offset> offsets;
};

// The checkpoint's offsets have all been sent. It holds the guest as it was after `batch`.
struct Cut {
  uint64_t batch = 0;
  int64_t stamp_ns = 0;
  uint8_t last = 0;  // a switchover's: the guests stay parked
  uint8_t unused[7] = {};
};

// Some of its table, for a switchover. None at all means that the switchover is off.
struct Summaries {
  std::vector<lockstep::Summary> summaries;
};

// Follows the last checkpoint's confirmation. It has sent the whole table, and will neither take
// input nor speak again in this epoch.
struct Yield {
  uint64_t connections = 0;  // in the table
};

// The new primary's first message: the record with the places exchanged has been written.
struct Turned {
  int64_t version = 0;
};

// From a replica that has yielded, and then as the backup: a client's packet, checked already.
struct Relay {
  wire::MacAddress next_hop{};
  Bytes packet;
};

// From the backup.

struct Hello {
  Member member;
};

// The backup's vote: it still agrees, and won't take over for a while unless it says so.
struct Echo {
  int64_t heartbeat_sent_ns = 0;
  uint64_t stale_bytes = 0;
  // Once it has found the arbiter rolled back, it can't take over until the record has been
  // restored this many times.
  uint64_t restoration_needed = 0;
  uint8_t reaches_clients = 0;
  uint8_t asks_for_turn = 0;   // its operator wants a switchover
  uint8_t ready_for_turn = 0;  // one is wanted, and the arbiter has just answered it
  uint8_t leaving = 0;         // it wants to be dropped
  uint8_t unused[4] = {};
};

struct Output {
  lockstep::Report report;
  Bytes payload;
};

// It holds the whole checkpoint, and will never take over from an older state.
struct Confirm {};

// It has stopped agreeing, and is about to try to take over.
struct Withdraw {};

using Body = std::variant<Welcome, Heartbeat, Input, Offsets, Cut, Hello, Echo, Output,
                          wire::Consumed, Confirm, Withdraw, Summaries, Yield, Turned, Relay>;

struct Message {
  uint64_t epoch = 0;
  uint64_t checkpoint = 0;  // the latest on this link that the sender has cut, or has confirmed
  Body body;
};

// Rises whenever any message changes, those of the image included.
inline constexpr uint32_t kLinkVersion = 10;
inline constexpr size_t kMaxOffsetsInMessage = 32768;
inline constexpr size_t kMaxSummariesInMessage = 1024;

void send_message(Machine& machine, const Message& message);

// Gives nothing if it is malformed or of another version. Views in it point into `bytes`.
std::optional<Message> decode_message(Bytes bytes);
// Says so, if the message is of another version. That always comes first, and always will.
std::optional<std::string> version_mismatch(Bytes bytes);

}  // namespace abreast::replica
