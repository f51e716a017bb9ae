#include "guest/filesystem/range_locks.h"

#include <fcntl.h>

#include <algorithm>

#include "guest/threads/inner_waits.h"
#include "guest/threads/interest.h"

namespace abreast::guest {

std::optional<RangeLocks::Range> RangeLocks::find_conflict(const Range& wanted) {
  if (wanted.type == F_UNLCK) return std::nullopt;
  std::optional<Range> lowest;
  locks_.visit_while([&](const Lock& lock) {
    const Range& held = lock.range;
    bool conflicts = held.owner != wanted.owner && held.first <= wanted.last &&
                     wanted.first <= held.last && (held.type == F_WRLCK || wanted.type == F_WRLCK);
    if (conflicts && (!lowest || held.first < lowest->first)) lowest = held;
    return true;
  });
  return lowest;
}

long RangeLocks::set(const Range& wanted, bool wait) {
  while (find_conflict(wanted)) {
    if (!wait) {
      spend(Effort::kGlance);
      return -EAGAIN;
    }
    Interest interest;
    interest.start(this, UINT32_MAX);
    const inner_waits::OutsideWait outside;
    if (suspend_until(kNever) == Woken::kBySignal) return -ERESTART;
  }
  grant(wanted);
  return 0;
}

void RangeLocks::grant(const Range& wanted) {
  replace(wanted);
  wake_interested(this, UINT32_MAX);
}

void RangeLocks::unlock_all(const void* owner) {
  if (!locks_.empty()) grant({.owner = owner, .type = F_UNLCK});
}

size_t RangeLocks::size() {
  size_t count = 0;
  locks_.visit_while([&](const Lock&) { return ++count, true; });
  return count;
}

void RangeLocks::replace(Range wanted) {
  locks_.visit_while([&](Lock& lock) {
    Range& held = lock.range;
    if (held.owner != wanted.owner) return true;
    if (held.type == wanted.type) {
      if (held.first - 1 > wanted.last || wanted.first - 1 > held.last) return true;
      wanted.first = std::min(wanted.first, held.first);
      wanted.last = std::max(wanted.last, held.last);
      delete &lock;
    } else if (held.first <= wanted.last && wanted.first <= held.last) {
      if (held.first < wanted.first) {
        Range below = held;
        below.last = wanted.first - 1;
        locks_.push_front(*new Lock(below));
      }
      if (held.last > wanted.last) {
        held.first = wanted.last + 1;
      } else {
        delete &lock;
      }
    }
    return true;
  });
  if (wanted.type != F_UNLCK) locks_.push_back(*new Lock(wanted));
}

}  // namespace abreast::guest
