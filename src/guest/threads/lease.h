// What core 0 and another core share, so that the other can serve a thread's hot calls by itself.
//
// A lease is a copy of all that a socket had unread, and room for what it is sure to accept. The
// core uses those up, and core 0 later does the same to the socket. So no other core touches the
// runtime's own state, and neither side ever waits for the other. leases.h is core 0's side, and
// calls/local.h the other's. None of this is in the image, and no lease lasts through a cut.
#pragma once

#include <array>
#include <atomic>

#include "guest/core/entropy.h"
#include "guest/core/machine.h"

namespace abreast::guest {

struct alignas(64) Lease {
  static constexpr size_t kMostBytes = 4 << 10;  // each way
  // A lease knows nothing of later packets, so they may seem to come this much later.
  static constexpr int64_t kLastsNs = 10'000'000;

  // A call takes effect when it swaps this. It can't once core 0 has taken the lease back.
  struct alignas(8) Use {
    uint16_t read_bytes = 0;
    uint16_t written_bytes = 0;
    uint16_t drawn_blocks = 0;
    bool has_found_nothing = false;  // only one read may, or a thread could ask in vain for ever
    bool is_over = false;
  };

  uint8_t* written() { return bytes.data() + unread_bytes; }

  std::atomic<Use> use;
  EntropyStream entropy;  // as it was
  int64_t ends_at_ns;     // by Parcels::monotonic_ns
  uint16_t unread_bytes;
  uint16_t room_bytes;
  bool blocks;
  std::array<uint8_t, 2 * kMostBytes> bytes;
};

// One core's leases. Core 0 adds to them, or starts afresh, only while that core runs no thread.
struct Parcel {
  static constexpr size_t kMostLeases = 256;
  static constexpr int kNone = -1;

  // From the core: a bit for each lease that core 0 should settle.
  alignas(128) std::array<std::atomic<uint64_t>, kMostLeases / 64> rung;

  // The rest is the core's while it runs a thread, and core 0's at other times.
  alignas(128) std::array<uint64_t, kMostLeases / 64> unrung;  // used, but not in a hurry
  int glances_left;
  // The lease whose entropy the thread draws. Core 0 reads it when it takes one back.
  std::atomic<int> chosen;
  // Core 0 may set this at any time. The thread then comes there for its next request.
  std::atomic<bool> is_asked_to_give_way;
  uint32_t last_found;
  uint32_t count;
  std::array<int, kMostLeases> fds;
  std::array<Lease, kMostLeases> leases;
};

struct Parcels {
  // The readings of the clocks, as of the latest batch.
  alignas(128) std::atomic<int64_t> monotonic_ns;
  std::atomic<int64_t> time_of_day_ns;
  std::array<Parcel, kMaxCores + 1> of_cores;
};

inline Parcels& parcels() { return *reinterpret_cast<Parcels*>(kParcelsAddress); }

}  // namespace abreast::guest
