// The addresses of a process's page faults, as the kernel's performance events record them.
//
// A scan finds written pages at a cost that grows with the guest. This costs 0.2 us a fault, and
// nothing for the pages that weren't touched.
#pragma once

#include <linux/perf_event.h>
#include <sys/types.h>

#include <vector>

#include "base/descriptor.h"
#include "io/dirty/mapping.h"

namespace abreast::dirty {

// As the kernel records it.
struct Fault {
  uint64_t instruction;
  uint64_t address;
};

class FaultLog {
 public:
  // The ring is locked memory, and a power of two. A small one is sooner overrun.
  static constexpr size_t kUsualRingBytes = 4 << 20;
  static constexpr size_t kLeastRingBytes = 64 << 10;

  // Throws Error if the kernel can't do it, CAP_PERFMON is missing, or the ring can't be locked.
  explicit FaultLog(pid_t pid, size_t ring_bytes = kUsualRingBytes);

  // Appends the faults since the last call. Each was recorded after the kernel had dealt with it,
  // and before the access that caused it. Returns false if some may have been lost.
  [[nodiscard]] bool take(std::vector<Fault>& faults);
  // About how many have been logged so far, taken or not. For any thread.
  uint64_t count() const;

 private:
  perf_event_mmap_page& control() const;

  const size_t ring_bytes_;
  Descriptor minor_;
  Descriptor major_;
  Mapping ring_;
};

}  // namespace abreast::dirty
