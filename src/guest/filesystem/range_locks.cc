#include "guest/filesystem/range_locks.h"

#include <fcntl.h>

#include <algorithm>

#include "guest/core/immortal.h"
#include "guest/threads/inner_waits.h"
#include "guest/threads/interest.h"

namespace abreast::guest {
namespace {

// A process that waits for a lock.
struct Waiter {
  const void* owner;
  const void* blocker;
  const RangeLocks* locks;
  ListLink link;
};
Immortal<List<Waiter, &Waiter::link>> waiters;

// Linux follows the chain no further either.
bool closes_a_circle(const Waiter& waiter) {
  constexpr int kLongestChain = 10;
  const Waiter* last = &waiter;
  for (int left = kLongestChain; last != nullptr && left > 0; --left) {
    if (last->blocker == waiter.owner) return true;
    last = waiters->find([&](const Waiter& each) { return each.owner == last->blocker; });
  }
  return false;
}

}  // namespace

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
  while (const std::optional<Range> held = find_conflict(wanted)) {
    if (!wait) {
      spend(Effort::kGlance);
      return -EAGAIN;
    }
    Waiter waiter{wanted.owner, held->owner, this};
    if (wanted.owner == running_process) {
      if (closes_a_circle(waiter)) return -EDEADLK;
      waiters->push_back(waiter);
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
  // Each looks again, and until then is in no circle.
  waiters->visit_while([&](Waiter& each) {
    if (each.blocker == wanted.owner && each.locks == this) each.link.unlink();
    return true;
  });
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
