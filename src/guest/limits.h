// Every limit that a server can reach. The status, the metrics, the alerts, the configuration's
// keys and `abreast limits` all follow from this table, and a test holds docs/guests.md to it.
//
// To add a limit, add its name and its row here, and keep its gauge: see core/gauges.h.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <iterator>
#include <string_view>

namespace abreast::guest {

// In the order of kLimits. A batch names a limit by its number.
enum class Limit : uint8_t {
  kMemory,
  kAddresses,
  kFiles,
  kFileNames,
  kProtectedRanges,
  kDescriptors,
  kThreads,
  kTimers,
  kQueuedSignals,
  kConnections,
  kHalfOpen,
  kAcceptQueue,
  kUnixAcceptQueue,
  kDiallingPorts,
  kSendBuffers,
  kReceiveBuffers,
  kPipeBuffers,
  kEpollWatches,
};

inline constexpr uint64_t kMib = 1 << 20;

struct LimitRow {
  std::string_view name;     // in the status and the metrics
  std::string_view setting;  // its key in the configuration; empty if it can't be changed
  uint64_t unit;             // of the setting and of the three figures. Gauges count in ones
  uint64_t least;
  uint64_t usual;
  uint64_t most;
  const char* refusal;  // the reason that a refused call is given
};

inline constexpr LimitRow kLimits[] = {
    {"memory", "guest.memory_mib", kMib, 16, 8192, 1 << 20, "the server would exceed memory_mib"},
    // All of the image but for the runtime's part.
    {"addresses", "", kMib, 16'000'000, 16'000'000, 16'000'000,
     "the server would map more than 15 TiB, or finds no free stretch so long"},
    {"files", "guest.files_mib", kMib, 1, 4096, 1 << 18,
     "the files that the server has written would exceed files_mib"},
    {"file_names", "guest.max_file_names", 1, 16, 1 << 20, 1 << 26,
     "the server's files and folders would exceed max_file_names"},
    // Each splits the real mapping, and by default Linux allows 65,530 parts.
    {"protected_ranges", "", 1, 24576, 24576, 24576, "too many stretches of memory are protected"},
    {"descriptors", "guest.max_descriptors", 1, 16, 1 << 20, 1 << 24,
     "the server would exceed max_descriptors, or its own RLIMIT_NOFILE"},
    {"threads", "guest.max_threads", 1, 1, 16384, 1 << 20, "the server would exceed max_threads"},
    {"timers", "guest.max_timers", 1, 1, 65536, 1 << 20, "the server would exceed max_timers"},
    {"queued_signals", "guest.max_queued_signals", 1, 1, 65536, 1 << 22,
     "the server would exceed max_queued_signals"},
    {"connections", "service.max_connections", 1, 1, 1 << 18, 1 << 24,
     "the service would exceed max_connections"},
    {"half_open", "service.max_half_open", 1, 1, 65536, 1 << 24,
     "the service would exceed max_half_open"},
    {"accept_queue", "service.max_accept_queue", 1, 1, 65536, 1 << 24,
     "the server would exceed max_accept_queue"},
    {"unix_accept_queue", "guest.max_unix_accept_queue", 1, 1, 65536, 1 << 24,
     "the server would exceed max_unix_accept_queue"},
    {"dialling_ports", "", 1, 32768, 32768, 32768, "every port is in use to that destination"},
    {"send_buffers", "service.send_buffers_mib", kMib, 1, 256, 1 << 14,
     "connections would exceed send_buffers_mib"},
    {"receive_buffers", "service.receive_buffers_mib", kMib, 1, 256, 1 << 14,
     "connections would exceed receive_buffers_mib"},
    {"pipe_buffers", "guest.pipe_buffers_mib", kMib, 1, 256, 1 << 14,
     "pipes would exceed pipe_buffers_mib"},
    {"epoll_watches", "guest.max_epoll_watches", 1, 1, 1 << 22, 1 << 26,
     "the server would exceed max_epoll_watches"},
};
inline constexpr size_t kLimitCount = std::size(kLimits);

constexpr const LimitRow& row_of(Limit limit) { return kLimits[static_cast<size_t>(limit)]; }

// One value for each limit.
template <typename Value>
struct PerLimit : std::array<Value, kLimitCount> {
  constexpr Value& operator[](Limit limit) { return this->data()[static_cast<size_t>(limit)]; }
  constexpr const Value& operator[](Limit limit) const {
    return this->data()[static_cast<size_t>(limit)];
  }
};

inline constexpr auto kEveryLimit = [] {
  std::array<Limit, kLimitCount> all{};
  for (size_t index = 0; index < kLimitCount; ++index) all[index] = static_cast<Limit>(index);
  return all;
}();

// In the settings' units.
using LimitSettings = PerLimit<uint64_t>;

inline constexpr auto kUsualLimits = [] {
  LimitSettings usual{};
  for (Limit limit : kEveryLimit) usual[limit] = row_of(limit).usual;
  return usual;
}();

struct Gauge {
  uint64_t room() const { return used < limit ? limit - used : 0; }
  bool has_room(uint64_t more = 1) const { return more <= room(); }

  uint64_t used = 0;  // may be above a limit that was lowered
  uint64_t limit = 0;
  uint64_t refusals = 0;  // calls that failed, or connections that were turned away, at the limit
  uint64_t given = 0;     // by the operator. `limit` is lower if the server has lowered its own
};

using Gauges = PerLimit<Gauge>;

// A touch is no call, so the guest's own gauge of memory holds only what the server has mapped.
// What it uses is the image's pages, less those of its files and of the runtime's heap.
inline uint64_t memory_in_use(const Gauges& gauges, uint64_t resident_bytes, uint64_t other_bytes) {
  uint64_t others = std::min(resident_bytes, other_bytes);
  return std::min(resident_bytes - others, gauges[Limit::kMemory].used);
}

}  // namespace abreast::guest
