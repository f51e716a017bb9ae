// What the replicas say to each other, apart from the image.
//
// Twins share a processor architecture, so the frequent messages are plain structures. Those that
// open a link are JSON.
//
// Each kind has its number for good, in messages.cc. A structure may grow at its end: a reader
// passes over the fields that it doesn't know, and gives those that it misses their defaults. A
// heartbeat and its ack have two such sections, of which the second is the probes'.
#pragma once

#include <variant>
#include <vector>

#include "protocol/environment/environment.h"
#include "protocol/environment/settings.h"
#include "protocol/health/delivery_probe.h"
#include "protocol/health/echo_probe.h"
#include "protocol/health/gateway_probe.h"
#include "protocol/health/hearing.h"
#include "protocol/health/path_probe.h"
#include "protocol/health/triage.h"
#include "protocol/link/clearance.h"
#include "protocol/link/terms.h"
#include "protocol/lockstep/divergence.h"
#include "protocol/lockstep/rewriter.h"
#include "protocol/lockstep/summary.h"
#include "protocol/membership/history.h"
#include "protocol/membership/obstacle.h"
#include "protocol/membership/record.h"
#include "protocol/wire/file_question.h"

namespace abreast::replica {

// What a guest has sent, in the clients' sequence numbers.
struct Output {
  lockstep::Report report;
  Bytes payload;
};

// From the primary.

struct Welcome {
  Record record;
  int64_t version = 0;
  Secret secret{};
  Fingerprint fingerprint;
  Mode mode = Mode::kLockstep;
  History history;
  Terms terms;
};

struct Heartbeat {
  int64_t sent_ns = 0;        // by the primary's own clock, which only the primary ever reads
  int64_t stamp_ns = 0;       // the service's clock
  int64_t day_offset_ns = 0;  // the guests' time of day, less that
  Health health = Health::kHealthy;
  uint8_t enrolled = 0;          // the record names the backup
  uint16_t unheard_ms = 0;       // since it last had a lease, less what it bears of that by itself
  uint8_t wants_switchover = 0;  // a switchover is wanted, or under way
  Obstacle obstacle = Obstacle::kNone;  // the primary's own
  // The backup's lease: it may release for this long from when it sent that ack. 0 takes it back.
  uint16_t lease_ms = 0;
  int64_t ack_sent_ns = 0;
  int64_t timeout_ns = 0;  // the backup must bear a silence this long, which follows the round trip
  int64_t queueing_ns = 0;  // for the backup's Pacer
  uint16_t throttles_feed = 0;
  uint16_t most_drift_mib = tuning::kMaxStaleBytes >> 20;  // see DriftBound
  uint32_t guest_is_at_work = 0;                           // see Controller::guest_off_work_for()
  uint64_t sound_batch = 0;                                // see RunawayGuard
  // The health section.
  GatewayNews gateway;
  DeliveryNews delivery;
  Vitals vitals;
  EchoNews echo;
};

struct Input {
  int64_t waited_ns = 0;  // the longest that any of its packets lay unread
  Bytes bytes;            // a batch, from InputEncoder
};

// The primary's guest's output.
struct Reports {
  uint64_t consumed = 0;  // the batch that these are the last of, or 0
  Bytes bytes;            // from ReportEncoder
};

// For the InputLog, ahead of the batch's last Reports: what its wire::Consumed said, and the draws
// that followed that. It is left out if it would say nothing new.
struct BatchFacts {
  struct Head {
    uint64_t batch = 0;
    wire::Repeats repeats = wire::Repeats::kNever;
    uint8_t unused[7] = {};
  } head;
  Bytes draws;
};

struct Offsets {
  std::vector<lockstep::Offset> offsets;
};

// What a checkpoint that is asked for does to the twin, which may be the only guest that is well.
enum class Overwrite { kIfTwinsDiffer, kAlways };

// The checkpoint's offsets have all been sent. It holds the guest as it was after `batch`.
struct Cut {
  uint64_t batch = 0;
  int64_t stamp_ns = 0;
  uint8_t last = 0;  // a switchover's: the guests stay parked
  // As in the batch's wire::Consumed.
  uint8_t runaway_threads = 0;
  uint8_t deadlocks = 0;
  uint8_t has_inner_waits = 0;
  uint8_t has_paused_call = 0;
  uint8_t setbacks = 0;
  uint8_t may_hang_unseen = 0;
  uint8_t twin_rests = 0;       // from here to the next cut: see TwinsRest
  uint64_t may_be_dying = 0;    // so no disk is to have it in place of an earlier one
  uint64_t may_stay_aside = 0;  // the primary knows of no reason to install it
  uint64_t release = 0;         // the id of the one whose image it is
  uint32_t is_out_of_step = 0;  // the twins' timers may be: see RunawayGuard
  uint32_t is_in_doubt = 0;     // likewise
  wire::Digests digests;
};

// Some of its table of connections, ahead of the first cut. It has released all that is in there.
struct Summaries {
  std::vector<lockstep::Summary> summaries;
};

// Follows the last checkpoint's confirmation. It will neither take input nor speak again in this
// epoch. It also serves as the next epoch's first ack, so nobody waits a round trip for a lease.
struct Demoted {
  int64_t sent_ns = 0;     // by the old primary's clock
  int64_t timeout_ns = 0;  // how long both leases last
};

// The new primary's first message on each channel: the record with the places exchanged has been
// written.
struct Promoted {
  int64_t version = 0;
};

// From a replica that has been demoted, and then as the backup: a client's packet, checked already.
struct Relay {
  wire::MacAddress next_hop{};
  Bytes packet;
};

// A deploy: the backup is to have a twin of this guest ready. With a release of 0, it is called
// off. The backup passes it on to the spare that it feeds, and answers once that has.
struct ReleaseOffer {
  Fingerprint fingerprint;
};

// From the backup.

struct ReleaseAnswer {
  uint64_t release = 0;
  std::string failure;  // a sentence, or empty if the twin is ready
};

struct Hello {
  Member member;
  Terms terms;
};

// Why a backup wants to be dropped. Until the record says that it has been, it keeps its state and
// may take over: the primary may die first.
enum class Leaving : uint8_t { kNo, kAsked, kGuestStopped, kUnlikeTwin };

// The primary's lease: the backup still agrees, and won't take over for a while unless it says so.
struct HeartbeatAck {
  int64_t heartbeat_sent_ns = 0;
  int64_t sent_ns = 0;  // by the backup's own clock
  int64_t timeout_ns =
      0;  // that heartbeat's, and so how long the lease lasts from when it was sent
  int64_t guest_busy_ns = 0;    // see Clocks
  int64_t release_wait_ns = 0;  // see Comparator
  uint64_t stale_bytes = 0;
  // Once it has found the arbiter rolled back, it can't take over until the record has been
  // restored this many times.
  uint8_t reaches_clients = 0;
  uint8_t asks_for_switchover = 0;   // its operator wants a switchover
  uint8_t ready_for_switchover = 0;  // one is wanted, and the arbiter has just answered it
  Leaving leaving = Leaving::kNo;
  Obstacle obstacle = Obstacle::kBackupUntested;  // the backup's own
  Hearing hearing = Hearing::kBackupDeaf;
  uint8_t detours = 0;  // it sends by way of the primary, or waits for the last of that to leave
  Warmth spare = Warmth::kNone;
  uint8_t installs = 0;  // a checkpoint is being put into its guest, which can't run meanwhile
  uint8_t counts_on_spare = 0;   // see Replica::has_warm_spare
  uint8_t suspects_primary = 0;  // see AnswerGuard
  uint8_t copier_is_loaded = 0;  // see CopierWatch
  uint8_t certificate_has_expired = 0;
  uint8_t unused[3] = {};
  // The health section.
  Vitals vitals;
  EchoNews echo;
};

// How far its guest has got, and whether comparing has found anything.
struct Progress {
  wire::Consumed consumed;
  uint64_t compared_batch = 0;  // less than that, while the primary's output is still on its way
  uint64_t held_bytes = 0;
  uint32_t new_miscompares = 0;
  uint8_t needs_checkpoint = 0;
  uint8_t unused[3] = {};
};

// Where some of those miscompares were.
struct Divergences {
  std::vector<lockstep::Divergence> divergences;
};

// A segment that it has released, but can't send itself because it doesn't reach the clients.
struct Detour {
  struct Way {
    wire::MacAddress next_hop{};
    uint8_t repeat = 0;
    uint8_t may_fragment = 0;
  } way;
  Bytes packet;
};

// It holds the whole checkpoint, and will never take over from an older state.
struct Confirm {};

// It has stopped agreeing, and is about to try to take over.
struct Withdraw {};

// For the machine of a silent primary to acknowledge, if that lives: see Triage.
struct Knock {};

// To a spare that has dialled the backup: a feed follows, if the spare starts to receive it.
struct FeedOffer {
  Record record;
  Fingerprint fingerprint;
  Mode mode = Mode::kLockstep;
};

// From either.

// Its last words, so that the other doesn't blame the link when that closes.
struct GuestLost {};

// From a primary whose guest may be dying of its input. It replaces any earlier one: see
// CrashTrial::hand_on().
struct CrashSuspects {
  struct Timing {
    int64_t crash_shows_within_ns = 0;  // of the input that causes it
    int64_t no_input_for_ns = 0;
  };

  Timing timing;
  Bytes turns;
};

// A client whose input has crashed the server.
struct Conviction {
  wire::Ipv4Address client;
  uint32_t sequence = 0;  // of the reset
  uint32_t port = 0;
  uint32_t age_ms = 0;
  // For CrashTrial::reminders().
  wire::Ipv4Address service;
  uint16_t service_port = 0;
  wire::MacAddress next_hop{};
  wire::Sequence acknowledged;  // by the client, as far as is known
  wire::Sequence written_end;   // by the server
};

// All that it knows of: see Offenders.
struct Convictions {
  std::vector<Conviction> convictions;
};

using Body = std::variant<Welcome, Heartbeat, Input, Offsets, Cut, Hello, HeartbeatAck, Progress,
                          Divergences, Confirm, Withdraw, Summaries, Demoted, Promoted, Relay,
                          Reports, Detour, GuestLost, CrashSuspects, Convictions, FeedOffer, Ping,
                          Knock, wire::FileQuestion, wire::FileAnswer, Clearance, Saved,
                          ReleaseOffer, ReleaseAnswer, BatchFacts>;

struct Message {
  uint64_t epoch = 0;
  uint64_t checkpoint = 0;  // the latest on this link that the sender has cut, or has confirmed
  Body body;
};

// Rises when a replica has to know whether its partner has a change: see
// docs/internals/compatibility.md.
inline constexpr uint32_t kLinkVersion = 29;

void send_message(LinkPort& link, const Message& message);
void send_to_spare(LinkPort& link, const Message& message);

// Gives nothing if it is malformed, of an unknown kind, or from a release that this one can't pair
// with. Views in it point into `bytes`.
std::optional<Message> decode_message(Bytes bytes);
// Whether a reader that can't decode the message may pass over it.
bool is_optional(Bytes bytes);
// Says so, if the sender has none of this release's versions. Those come first, and always will.
std::optional<std::string> version_mismatch(Bytes bytes);

}  // namespace abreast::replica
