// The form in which one runtime's state passes to the next build's: see
// docs/internals/handover-format.md. Tags and bits are numbered for good. A body only ever grows at
// its end.
#pragma once

#include <algorithm>
#include <array>
#include <string_view>

#include "base/bytes.h"

namespace abreast::guest::state {

inline constexpr size_t kMaxBlockBytes = 64 << 10;
inline constexpr size_t kMaxTailBytes = 32 << 10;

// A reader skips a tag that it doesn't know if it has this bit, and otherwise refuses the state.
inline constexpr uint16_t kSkippable = 0x8000;

enum class Tag : uint16_t {
  kClock = 1,
  kEntropy = 2,
  kLimit = 3,
  kSignal = 4,
  kNames = 5,
  kListener = 6,
  kConnection = 7,
  kOptions = 8,
  kUnread = 9,
  kUnsent = 10,
  kSegment = 11,
  kFile = 12,
  kFileData = 13,
  kKeptMemory = 14,
  kHolder = 15,
  kKeptFiles = 16,
  kKeptContents = 17,
  kKeptPages = 18,
  kSharedSegment = 19,
  kSharedData = 20,
};

struct Header {
  Tag tag{};
  uint16_t body_bytes = 0;
  uint32_t tail_bytes = 0;
};

struct Clock {
  static constexpr Tag kTag = Tag::kClock;
  int64_t now_ns = 0;
  int64_t started_ns = 0;
  int64_t time_of_day_ns = 0;
  int64_t tai_offset_ns = 0;
};

struct Entropy {
  static constexpr Tag kTag = Tag::kEntropy;
  std::array<uint8_t, 32> key{};
  uint64_t common_blocks_drawn = 0;
  std::array<std::array<uint8_t, 16>, 4> hash_keys{};  // table, first numbers, ports, files
};

// The tail is the limit's name.
struct GivenLimit {
  static constexpr Tag kTag = Tag::kLimit;
  uint64_t value = 0;  // in the unit of its setting
};

// An operator's signal that has been given already.
struct Signal {
  static constexpr Tag kTag = Tag::kSignal;
  uint64_t id = 0;
};

// What sockets have been named so far. The tail has a 64-bit count of dials for each destination.
struct Names {
  static constexpr Tag kTag = Tag::kNames;
  uint32_t chosen_ports = 0;
  uint32_t last_inode_number = 0;
};

// This, a Connection and a File each begin an object. Its other records follow, up to its Holder.
struct Listener {
  static constexpr Tag kTag = Tag::kListener;
  enum Flag : uint16_t { kListening = 1, kReachable = 2, kChosePort = 4 };
  uint32_t address = 0;
  uint16_t port = 0;
  uint16_t flags = 0;
};

struct Connection {
  static constexpr Tag kTag = Tag::kConnection;
  // RFC 9293's.
  enum State : uint8_t {
    kClosed,
    kSynSent,
    kSynReceived,
    kEstablished,
    kFinWait1,
    kFinWait2,
    kCloseWait,
    kClosing,
    kLastAck,
    kTimeWait,
  };
  enum Flag : uint32_t {
    kDeferred = 1 << 0,
    kAnswered = 1 << 1,
    kOwesSuccess = 1 << 2,
    kPortWasNamed = 1 << 3,
    kClientFinished = 1 << 4,
    kServerFinished = 1 << 5,
    kServerFinishedFirst = 1 << 6,
    kReadingShut = 1 << 7,
    kPeerAwaitsAck = 1 << 8,
    kHasTimestamps = 1 << 9,
    kPermitsSack = 1 << 10,
    kMssCountsTimestamps = 1 << 11,
    kHasReopened = 1 << 12,
    kHasMetFalseSyn = 1 << 13,
    kHasRoundTrip = 1 << 14,
    kScalesWindow = 1 << 15,
    kHasQueuedFin = 1 << 16,
    kDelaysAck = 1 << 17,
    kHasUnreadUrgent = 1 << 18,
    kHasReadUrgent = 1 << 19,
  };
  bool has(Flag flag) const { return (flags & flag) != 0; }
  void set(Flag flag, bool is_on) { flags |= is_on ? uint32_t{flag} : 0; }

  uint64_t incarnation = 0;
  uint64_t entropy_blocks_drawn = 0;
  int64_t retransmit_at_ns = 0;
  int64_t acknowledge_at_ns = 0;
  int64_t quiet_since_ns = 0;
  uint32_t flags = 0;
  uint32_t peer_address = 0;
  uint16_t peer_port = 0;
  uint16_t own_port = 0;
  uint32_t acknowledged_end = 0;  // SND.UNA
  uint32_t sent_end = 0;          // SND.NXT
  uint32_t segments_end = 0;      // where the unsent bytes begin
  uint32_t written_end = 0;
  uint32_t peer_window = 0;
  uint32_t widest_peer_window = 0;
  uint32_t window_sequence = 0;         // SND.WL1
  uint32_t window_acknowledgement = 0;  // SND.WL2
  uint32_t congestion_window = 0;
  uint32_t slow_start_threshold = 0;
  uint32_t received_end = 0;  // RCV.NXT
  uint32_t receive_window = 0;
  uint32_t offered_window = 0;
  uint32_t offered_end = 0;
  uint32_t urgent_mark = 0;
  uint32_t echo = 0;
  uint32_t newest_timestamp = 0;
  uint32_t timestamp_expires_s = 0;
  uint32_t round_trip_us = 0;
  uint32_t round_trip_deviation_us = 0;
  uint16_t mss = 0;
  std::array<uint8_t, 6> next_hop{};
  uint8_t state = kClosed;
  uint8_t peer_window_shift = 0;
  uint8_t error = 0;
  uint8_t retransmissions = 0;
  uint8_t backoff = 0;
  uint8_t unearned_repeats = 0;
  uint8_t unanswered_checks = 0;
  uint8_t offered_window_shift = 0;  // in our SYN. Release 0.1.0 offered 3, and left this 0
  std::array<uint8_t, 4> unused{};
};

// If the server has set any of the rarer options, the tail has them all, in 32 bits each.
struct Options {
  static constexpr Tag kTag = Tag::kOptions;
  uint32_t receive_timeout_ms = 0;
  uint32_t send_timeout_ms = 0;
  uint16_t linger_s = 0;
  uint16_t keepalive_idle_s = 0;
  uint16_t keepalive_interval_s = 0;
  uint16_t keepalive_count = 0;
  uint32_t switches = 0;  // see tcp::Switch
  uint8_t family = 0;
  uint8_t keepalive = 0;
  uint8_t reset_on_close = 0;
  uint8_t ipv6_only = 0;
};

// The tails of these two are bytes of the connection's, and as many records come as that takes.
struct Unread {
  static constexpr Tag kTag = Tag::kUnread;
  uint8_t unused = 0;
};
struct Unsent {
  static constexpr Tag kTag = Tag::kUnsent;
  uint8_t unused = 0;
};

// The tail is its payload. Those of one queue come in order.
struct Segment {
  static constexpr Tag kTag = Tag::kSegment;
  enum Queue : uint16_t { kInFlight, kToRepeat, kOutOfOrder };
  uint32_t sequence = 0;
  uint16_t queue = kInFlight;
  uint16_t tcp_flags = 0;
};

// One without a name, such as a memfd.
struct File {
  static constexpr Tag kTag = Tag::kFile;
  int64_t size = 0;
  int64_t position = 0;
  uint32_t mode = 0;
  uint32_t unused = 0;
  uint64_t inode = 0;  // or 0, if neither this nor the times are known
  int64_t accessed_ns = 0;
  int64_t modified_ns = 0;
  int64_t changed_ns = 0;
};

// The tail is the bytes.
struct FileData {
  static constexpr Tag kTag = Tag::kFileData;
  int64_t offset = 0;
};

// Pages of the file that the host has left in the new image.
struct KeptMemory {
  static constexpr Tag kTag = Tag::kKeptMemory;
  int64_t offset = 0;
  uint64_t address = 0;
  uint64_t bytes = 0;
};

// Addresses that the host has left in the new image, and in which files have their pieces.
struct KeptFiles {
  static constexpr Tag kTag = Tag::kKeptFiles;
  uint64_t address = 0;
  uint64_t bytes = 0;
};

// One of System V's that has not been removed. Its data follows, but for pages of zeros.
struct SharedSegment {
  static constexpr Tag kTag = Tag::kSharedSegment;
  int32_t id = 0;
  int32_t key = 0;
  uint64_t bytes = 0;
  uint64_t mode = 0;
  int64_t attached_s = 0;
  int64_t detached_s = 0;
  int64_t changed_s = 0;
};

struct SharedData {
  static constexpr Tag kTag = Tag::kSharedData;
  uint64_t offset = 0;
};

// These two follow a file's name. The tail is its pieces' addresses: see filesystem/contents.h.
struct KeptContents {
  static constexpr Tag kTag = Tag::kKeptContents;
  uint64_t size = 0;
};

struct KeptPages {
  static constexpr Tag kTag = Tag::kKeptPages;
  uint64_t from = 0;
  uint64_t to = 0;
  uint64_t are_written = 0;  // or else only allocated
};

// Ends an object. For kStore, the tail is its name.
struct Holder {
  static constexpr Tag kTag = Tag::kHolder;
  enum Who : uint32_t { kNobody, kEndedServer, kLastListener, kStore };
  uint32_t who = kNobody;
  uint32_t status_flags = 0;  // as of F_GETFL
  uint32_t is_polled = 0;
};

struct Record {
  // Fields that an earlier writer lacked have their defaults, and a later one's are left out.
  template <Plain Body>
  Body as() const {
    Body value;
    copy_bytes(body.first(std::min(body.size(), sizeof value)), static_cast<void*>(&value));
    return value;
  }
  std::string_view text() const {
    return {reinterpret_cast<const char*>(tail.data()), tail.size()};
  }
  bool is_skippable() const { return (static_cast<uint16_t>(tag) & kSkippable) != 0; }

  Tag tag;
  Bytes body;
  Bytes tail;
};

// Nothing if the block ends within the record.
inline std::optional<Record> take_record(Reader& block) {
  const auto header = block.take<Header>();
  if (!header) return std::nullopt;
  const auto body = block.take_bytes(header->body_bytes);
  const auto tail = block.take_bytes(header->tail_bytes);
  if (!body || !tail) return std::nullopt;
  return Record{header->tag, *body, *tail};
}

// Packs whole records into blocks.
class Writer {
 public:
  Writer(std::span<uint8_t, kMaxBlockBytes> room, void (*send)(Bytes block))
      : room_(room), send_(send) {}

  // The tail may have kMaxTailBytes.
  template <Plain Body>
  void add(const Body& body, Bytes tail = {}) {
    const Header header{Body::kTag, sizeof body, static_cast<uint32_t>(tail.size())};
    if (sizeof header + sizeof body + tail.size() > room_.size() - used_) flush();
    for (Bytes part : {bytes_of(header), bytes_of(body), tail}) {
      copy_bytes(part, room_.data() + used_);
      used_ += part.size();
    }
  }
  template <Plain Body>
  void add_named(const Body& body, std::string_view name) {
    add(body, {reinterpret_cast<const uint8_t*>(name.data()), name.size()});
  }

  void flush() {
    if (used_ > 0) send_(room_.first(used_));
    used_ = 0;
  }

 private:
  MutableBytes room_;
  void (*send_)(Bytes);
  size_t used_ = 0;
};

}  // namespace abreast::guest::state
