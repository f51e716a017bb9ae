// The records that pass between `abreast` and its guest. Each starts with its kind.
//
// The guest is a function of its batches. It takes one batch, runs the server until every thread is
// blocked or has run too long, says so, and only then takes the next. Its clock moves only from
// batch to batch.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "protocol/wire/address.h"
#include "protocol/wire/file_question.h"
#include "protocol/wire/tcp_options.h"

namespace abreast::wire {

// Names one life of a connection, for ever: unlike a tuple, it is never used twice. 0 is none.
using Incarnation = uint64_t;
// The proxy names the connections that clients open. A guest names those that it dials, with this
// bit set, from counts in its image. Twins that have drifted apart may give one name to different
// connections, but at most one of those is ever released.
inline constexpr Incarnation kDialled = Incarnation{1} << 63;
inline bool is_dialled(Incarnation incarnation) { return (incarnation & kDialled) != 0; }

// A peer in TIME_WAIT takes a SYN only if its number is beyond the tuple's last connection. So a
// dial's first number on the wire is a keyed hash of its tuple plus a lead that rises (RFC 6528),
// and the name gives the lead. Its low bits count dials, and each is worth 4 KiB. Its high bits
// count leaps, by which a guest gets past whatever the peer turns out to remember.
inline constexpr int kDialLeapShift = 53;
inline constexpr uint32_t kMaxDialLeaps = 1023;
inline constexpr uint32_t kDialLeapBytes = 1 << 27;
inline uint32_t leaps_of(Incarnation dialled) { return dialled >> kDialLeapShift & kMaxDialLeaps; }
inline uint32_t lead_of(Incarnation dialled) {
  return static_cast<uint32_t>(dialled << 12) + leaps_of(dialled) * kDialLeapBytes;
}

enum class RecordKind : uint8_t {
  kBatch = 1,     // to the guest
  kInPacket = 2,  // to the guest
  kOutPacket = 3,
  kClosed = 4,
  kConsumed = 5,
  kParked = 6,
};

inline constexpr size_t kMaxPacketBytes = 65535;
inline constexpr size_t kMaxRecordBytes = kMaxPacketBytes + 64;

// What the primary's machine takes the time to be at a batch's stamp. The guest's time of day then
// runs with the stamps, until it is next set. Before it is first set, it equals the stamp.
struct TimeOfDay {
  // A smaller change is two machines' clocks disagreeing, and not a step. NTP draws the same line.
  static constexpr int64_t kLeastStepNs = 128'000'000;

  int64_t unix_ns = 0;
  int32_t tai_offset_s = 0;  // how far CLOCK_TAI is ahead of that
  uint32_t unused = 0;
};

// What an operator wants of the guest. It is done before the batch's packets are taken.
struct Order {
  enum Kind : uint8_t {
    kMoveLimit,  // one of those in guest/limits.h, for good
    // Unless one with that id has been given lately, the server neither handles nor blocks it, or
    // the phase is not kServing. An id of 0 makes it a rehearsal, which enters kEnding.
    kSignal,
    // By SIGTERM, for a deploy: see ServerPhase. Or, in the batch after a cut, by a `signal` of
    // SIGKILL, which also resets every connection. An earlier runtime ignores that field.
    kEndServer,
    kDraw,    // in a replay: the next of the values that followed this batch's Consumed
    kReplay,  // the batch is a replay's. A kDraw says so too, and may leave no room for this
  };

  uint8_t limit = 0;
  uint8_t only_raises = 0;  // a limit that is higher already stays as it is
  Kind kind = kMoveLimit;
  uint8_t signal = 0;
  uint8_t unused[4] = {};
  uint64_t value = 0;  // a limit in the unit of its setting, or a signal's id
};

enum class ServerPhase : uint8_t {
  kServing,
  // It has been told to end. From now on a port that it closes goes on queueing clients.
  kEnding,
  // Its threads have stopped for good. The runtime carries on, and can hand its state over.
  kEnded,
  // It has another build's state, and has neither sent READY=1 nor begun to listen.
  kStarting,
};

// Followed in the ring by `packet_count` InPacket records, all published together.
struct Batch {
  // After this batch's Consumed, park: see Parked.
  static constexpr uint8_t kCut = 1;
  // The clients may have missed output, and the proxy may know no connection. Before taking this
  // batch's packets the guest reports each connection with a quiet ACK. After that, where there is
  // one, come the SYN-ACK or all that is unacknowledged, at once and whatever the congestion window
  // or backoff; a probe if the client's window is shut; a plain ACK if its own window has lately
  // reopened since the client last sent data, or if it has dialled and been sent no data yet. A
  // connection that is still dialling is reported only by its SYN.
  // Together with kCut it ends a replay: no thread of the server's runs, and no timer of its fires.
  static constexpr uint8_t kResend = 2;
  // Input or output is queueing, so ACKs that seem overdue are probably just late.
  static constexpr uint8_t kBacklog = 4;
  // A TimeOfDay follows, in the same record.
  static constexpr uint8_t kSetsTime = 8;
  // Clients may have seen a later state than this one, so nothing in it may be said again. Before
  // all else the guest takes the fresh seed that the host has left, and resets every connection.
  static constexpr uint8_t kRevived = 16;
  // With kResend: the proxy knows every connection, so the guest need report only those on which
  // it then sends something.
  static constexpr uint8_t kTableIsKnown = 32;
  // Both twins run it.
  static constexpr uint8_t kMirrored = 64;
  // It is the first from the primary that a switchover has made. After a failover, kResend says so.
  static constexpr uint8_t kSwitchedOver = 128;

  RecordKind kind = RecordKind::kBatch;
  uint8_t flags = 0;
  uint8_t order_count = 0;  // so many Order end the record
  FileAnswer file_answer;
  uint32_t packet_count = 0;
  uint64_t number = 0;   // rises, but may jump after a restore
  int64_t stamp_ns = 0;  // the service's monotonic clock

  size_t record_bytes() const {
    return sizeof(Batch) + ((flags & kSetsTime) != 0 ? sizeof(TimeOfDay) : 0) +
           order_count * sizeof(Order);
  }
};

// A segment with just these flags (ACK, ECE and CWR) comes from no client. It stands for ICMP's
// "fragmentation needed": its ACK number is the sequence number that was quoted, and its window the
// path's MTU. In that form it is numbered, mirrored and rewritten like any other input.
// If its own sequence number is not 0, it stands for another of ICMP's errors, and that is its
// errno.
inline constexpr uint8_t kTooBigFlags = 0xd0;
// As in Linux, no ICMP takes the MTU below this, and packets of that size may be fragmented.
inline constexpr uint16_t kLeastPathMtu = 552;
inline constexpr uint16_t kLeastPathMss = kLeastPathMtu - 40;
inline uint16_t mss_for_path(uint16_t mtu, bool has_timestamps) {
  return std::max(mtu, kLeastPathMtu) - (has_timestamps ? 52 : 40);
}

// Followed by an IPv4 packet that holds a whole TCP segment for the service's address. The lengths
// in its headers are sound. Its checksums have been checked, and are now meaningless.
// In place of an ACK number, a SYN with no ACK has the first sequence number for a successor.
struct InPacket {
  RecordKind kind = RecordKind::kInPacket;
  uint8_t stale = 0;      // it has waited so long that its timestamp must not be echoed
  MacAddress next_hop{};  // where it came from, and so where replies go
  // On a SYN with no ACK: the name of the connection if it creates one. Otherwise: the one whose
  // offset was applied to the ACK number, or 0. The guest drops the packet unless that is the
  // connection which it has for the tuple, or both are none (which it answers with a RST).
  Incarnation incarnation = 0;
};

// Followed by an IPv4 packet as the guest made it. Its checksums are not looked at.
// Its window is in bytes: a SYN that lets the peer scale its window gives 0 for our own scale.
// A RST that names an incarnation ends that connection, and Closed follows it.
struct OutPacket {
  // An empty ACK that only tells the proxy where the connection stands: its sequence number follows
  // all that was ever sent. The guest sends one before Consumed if `written_end` or kAwaitsRoom has
  // changed since the connection's last packet.
  static constexpr uint8_t kQuiet = 1;
  // A RST for some earlier connection that the peer still has on this tuple. It only borrows the
  // offset of the one that it names, which is dialling and carries on.
  static constexpr uint8_t kStray = 2;
  // A repeat that the client's own segments have caused, and no timer or kResend. It waits its
  // turn.
  static constexpr uint8_t kDrawn = 4;
  // The server has found the send buffer full, and won't be told of room until the client has
  // acknowledged more.
  static constexpr uint8_t kAwaitsRoom = 8;
  // The SYN-ACK of a successor: a handshake on a tuple that an older connection still has. It sets
  // no offset, since it has begun at the number that gives it the older one's: see InPacket. Once
  // it has the tuple to itself, the guest sends the SYN-ACK again without this.
  static constexpr uint8_t kBesideAnother = 16;

  RecordKind kind = RecordKind::kOutPacket;
  uint8_t flags = 0;
  MacAddress next_hop{};        // all zeros to have the host find one
  Incarnation incarnation = 0;  // 0 only for a RST in answer to a packet for no connection
  // The sequence number after all that the server has written, whether or not TCP has sent it yet.
  // The SYN counts, and so does the FIN once the server has closed or shut down.
  uint32_t written_end = 0;
  uint16_t client_mss = 0;  // the most payload that the client and the path take in a segment
  // The client's SYN offered timestamps. The host adds them, and `client_mss` leaves it room.
  uint8_t has_timestamps = 0;
  uint8_t permits_sack = 0;  // it offered SACK, which the host adds too
  uint32_t echo = 0;         // the client's latest timestamp, or 0 if that may be stale
  // A guest on several cores takes batches while its threads are still at work on earlier ones. So
  // this may have been caused by a batch that is so many beyond the next to be consumed.
  uint32_t batches_ahead = 0;
  SackBlocks sack;  // what it holds beyond this packet's ACK, if that is permitted
  uint16_t unused = 0;
  // With a shift, this stands for the packet's window, and the host scales it. The guest keeps it a
  // multiple of the scale, so that no rounding takes the edge back.
  uint32_t window_bytes : 24 = 0;
  uint32_t window_shift : 8 = 0;
};

// The guest has forgotten the connection, for whatever reason. Sent exactly once for each.
struct Closed {
  RecordKind kind = RecordKind::kClosed;
  uint8_t unused[3] = {};
  uint32_t batches_ahead = 0;  // see OutPacket
  Incarnation incarnation = 0;
  Tuple tuple;
};

// Whether a guest in the same state would do the same with a batch: see guest/core/chance.h.
enum class Repeats : uint8_t {
  kNever,        // it depended on this machine, or on a race
  kAsFarAsSeen,  // but the server has code that could draw from the processor unseen
  kExactly,      // if it is given the same draws
};
inline constexpr size_t kMaxDraws = UINT8_MAX;

// All that the batch caused is in the ring before this. Each batch gets one, in order.
// Followed by what the server drew from the processor in it, as words of 64 bits.
struct Consumed {
  // As `setbacks`, the worst: the server has closed its last listener.
  static constexpr uint8_t kGivenUp = UINT8_MAX;

  RecordKind kind = RecordKind::kConsumed;
  uint8_t not_listening = 0;  // the server has no port that clients could reach
  // Threads that were preempted in mid-computation, and one more if a fault is being handled. Each
  // deadlock counts too, and so do waits for mutexes (see MutexWait) in a batch that is kMirrored.
  // A guest with more of these than its twin may have hung or be crashing.
  uint8_t runaway_threads = 0;
  // Circles of threads that wait for each other's mutexes, or 1 if nothing can wake any thread.
  uint8_t deadlocks = 0;
  // A thread that serves clients is waiting for something else, or has lately answered when another
  // thread had woken it. Only then may an answer that is missing be a hang.
  uint8_t has_inner_waits = 0;
  // A thread has paused in readying a file of the disk's, as when it opens one that the backup
  // lacks. Its twin's may be over, so neither a missing answer nor a wait for a mutex shows a hang.
  uint8_t has_paused_call = 0;
  // How often since the last cut this machine has failed the server: see guest/core/setbacks.h.
  uint8_t setbacks = 0;
  uint8_t lacks_file : 1 = 0;  // the last that this machine had lost has not been found since
  // No other machine is known to be able to read one of the server's open files: see
  // guest/filesystem/disk/sole_files.h.
  uint8_t has_sole_file : 1 = 0;
  uint8_t has_not_synced : 1 = 0;  // any file, since the last of these: see guest/core/syncs.h
  uint8_t unused : 5 = 0;
  uint64_t batch = 0;
  int64_t next_timer_ns = 0;  // the stamp at which it next wants a batch; INT64_MAX for never
  uint8_t handles_fault = 0;  // a handler for a fault has begun within the last second, and runs
  ServerPhase phase = ServerPhase::kServing;
  // The server has several threads, or its one waits for something other than clients. So one may
  // have missed a wake-up and look idle, and a twin that has not differed is worth keeping.
  uint8_t may_hang_unseen = 0;
  // Each thread waits for another, and no timer is set. Or several have closed a circle of mutexes
  // in this very batch.
  uint8_t cannot_wake = 0;
  uint8_t has_several_cores = 0;
  Repeats repeats = Repeats::kNever;
  // The server has ended since the last of these, and the guest has outlasted it: see
  // Control::outlasts_server.
  enum class Ending : uint8_t { kNone, kExit, kSignal };
  Ending ending = Ending::kNone;
  uint8_t ending_number = 0;  // the status, or the signal
};

// Of a guest that is parked at a cut, to compare with its twin's. An earlier runtime leaves zeros.
struct Digests {
  uint64_t waits = 0;  // what its threads wait for, and how often they have woken each other
  // The machine's paths that the server has asked for since the last cut, and what it got.
  uint64_t paths = 0;
  uint64_t files = 0;
};

// The guest's whole state is in its image, which it won't touch until it is resumed. The image may
// meanwhile be overwritten with a parked twin's. A new guest starts by parking, before main().
struct Parked {
  RecordKind kind = RecordKind::kParked;
};

}  // namespace abreast::wire
