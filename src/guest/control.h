// The memory that `abreast` and its guest share beside the image. It belongs to one machine, and no
// checkpoint copies it. The guest can write all of it, so the host believes none of it unchecked.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/ring.h"
#include "guest/features.h"
#include "memory/page.h"
#include "wire/destination.h"

namespace abreast::guest {

using memory::kPageBytes;

inline constexpr size_t kRingBytes = size_t{8} << 20;
inline constexpr size_t kMaxRegions = 256;
inline constexpr size_t kMaxBinaries = 128;
// The start of the last region, in which the guest reports its own writes: see core/noted.h.
inline constexpr size_t kNotedBytes = size_t{256} << 20;
inline constexpr size_t kNotedPages = kNotedBytes / kPageBytes;
// That memory alone has huge pages, so the last region starts at a multiple of this in the image.
inline constexpr size_t kHugePageBytes = size_t{2} << 20;
inline constexpr int kAdviseCollapse = 25;  // MADV_COLLAPSE, which Debian 12's libc lacks
inline constexpr size_t kStackBytes = size_t{8} << 20;

// The real descriptors that a guest is launched with, beside standard input, output and error.
inline constexpr int kControlFd = 3;
inline constexpr int kImageFd = 4;
inline constexpr int kWakeFd = 5;
inline constexpr int kRuntimeFd = 6;

enum class Inject : uint32_t { kNone, kStack, kAll };

using Secret = std::array<uint8_t, 32>;

// A stretch of the guest's memory, and where the image holds it. All three are whole pages.
struct Region {
  uint64_t guest_address = 0;
  uint64_t image_offset = 0;
  uint64_t bytes = 0;

  bool operator==(const Region&) const = default;
};

// The program or one of its libraries.
struct Binary {
  std::array<char, 56> name;  // padded with zeros, if there is room
  uint64_t hash;
};

// Pages that the host wants write-protected again. The guest does that to itself, between batches:
// from another process each page would cost it an interrupt, which takes ten times as long.
struct ProtectionQueue {
  static constexpr size_t kCapacity = 1 << 14;

  struct Entry {
    uint64_t address;
    uint64_t bytes;
  };

  alignas(128) std::atomic<uint64_t> asked;  // by the host
  // Up to here they come before input, and not when idle.
  alignas(128) std::atomic<uint64_t> urgent;
  alignas(128) std::atomic<uint64_t> done;  // by the guest
  alignas(128) std::array<Entry, kCapacity> entries;
};

inline constexpr size_t kMaxRemarks = 128;
inline constexpr size_t kMaxLogNameBytes = 8192;

inline constexpr const char* kOneProcessOnly = "a guest is one process, and can't start another";

using Sentence = std::array<char, 384>;  // ends with a zero

// A refused call and the reason, or advice if there is no call.
struct Remark {
  std::array<char, 32> call{};
  Sentence text{};

  bool operator==(const Remark&) const = default;
};

struct Verdict {
  std::atomic<uint32_t> given;
  Sentence reason;
};

// The guest must not finish this cut with more troubles (see wire::Consumed) than these. So a
// server that has hung is never copied over a twin that hasn't, and the host sees it stuck.
struct CutGuard {
  uint64_t batch : 56;
  uint64_t troubles : 8;
};

// All zeros is the state at launch.
struct Control {
  // From the host, before launch.
  uint64_t image_bytes;
  uint64_t memory_bytes;  // the most that the server may map
  uint64_t file_bytes;    // the most that its files may hold
  // The paths of logs and of their folders, each ending with a zero, and then another zero.
  std::array<char, kMaxLogNameBytes> logs;
  uint64_t injection_seed;
  int64_t spin_ns;
  uint32_t service_address;
  uint32_t max_connections;
  Inject inject;
  uint32_t destination_count;
  std::array<wire::Destination, wire::kMaxDestinations> destinations;
  uint32_t mtu_bytes;
  Features features_offered;  // see launch/processor.h
  Features features_shown;

  // From the host, before the first resume. The guest takes it and leaves zeros.
  Secret secret;

  // From the guest, before it first parks.
  int32_t userfault_fd;  // the guest's own number for it, or -1
  int32_t pagemap_fd;    // likewise. Without it, entries of the ProtectionQueue are single pages
  uint32_t region_count;
  std::array<Region, kMaxRegions> regions;
  std::array<Binary, kMaxBinaries> binaries;  // up to the first without a name
  uint64_t addresses_hash;

  // From the guest, also whenever it is resumed.
  std::atomic<Features> features_used;

  // From the guest, at any time: see core/refusals.h.
  Verdict unprotectable;  // the server can't be a guest, and the guest has ended
  Verdict unlike_twin;    // this machine can't be the backup
  std::atomic<uint32_t> remark_count;
  std::array<Remark, kMaxRemarks> remarks;
  std::atomic<uint16_t> listening_port;  // the last that clients could reach
  std::atomic<uint16_t> has_accepted;

  alignas(128) std::atomic<uint64_t> used_bytes;
  alignas(128) std::atomic<uint64_t> finished_batch;  // from the guest
  alignas(128) std::atomic<uint32_t> resumes;
  std::atomic<CutGuard> cut_guard;  // from the host
  // A futex. The guest sets it before it sleeps, and whoever wakes the guest clears it.
  alignas(128) std::atomic<uint32_t> guest_asleep;
  // The host sets it before it sleeps, and the guest clears it when it rings.
  alignas(128) std::atomic<uint32_t> host_asleep;

  // The guest sets a page's entry after writing to it, and the host clears it before reading.
  alignas(128) std::array<std::atomic<uint8_t>, kNotedPages> noted;
  ProtectionQueue protection;
  Ring<kRingBytes> input;
  Ring<kRingBytes> output;
};

}  // namespace abreast::guest
