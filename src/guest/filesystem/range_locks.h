// The advisory locks of one kind on one file.
#pragma once

#include <cstdint>
#include <optional>

#include "guest/core/heap.h"
#include "guest/core/list.h"

namespace abreast::guest {

// The server's descriptors contend here, and so do the programs that use a mounted volume.
class RangeLocks {
 public:
  struct Range {
    // An open file description, another program, or a Process.
    const void* owner = nullptr;
    int64_t first = 0;
    int64_t last = INT64_MAX;
    short type = 0;  // F_RDLCK, F_WRLCK or F_UNLCK
  };

  // The lowest lock of another owner that is in the way of `wanted`.
  std::optional<Range> find_conflict(const Range& wanted);
  // Replaces whatever the owner has in the range, if nothing is in the way. Otherwise gives
  // -EAGAIN, or with `wait` lets other threads run until it can; a signal gives -ERESTART,
  // and a circle of processes that wait for each other -EDEADLK.
  [[nodiscard]] long set(const Range& wanted, bool wait);
  // For one that has no conflict.
  void grant(const Range& wanted);
  void unlock_all(const void* owner);
  size_t size();

 private:
  struct Lock : heap::Allocated {
    explicit Lock(const Range& locked) : range(locked) {}

    Range range;
    ListLink link;
  };

  void replace(Range wanted);

  // An owner's locks never overlap, and those of one type never touch.
  List<Lock, &Lock::link> locks_;
};

}  // namespace abreast::guest
