#include "replica/crowding.h"

#include <utility>

namespace abreast::replica {
namespace {

struct Patience {
  Duration longest_wait;
  int most_looks;
};

// Clients that wait 200 ms send again and lengthen their timers, and a failover then stalls them
// for seconds. So the backup must go before that.
constexpr Patience kUsually{100ms, 2};
// A burst of dials passes by itself.
constexpr Patience kInBurstOfDials{250ms, 8};
constexpr Duration kBetweenDialsInBurst = 200us;
constexpr Duration kBurstLasts = 1s;

// The guest is catching up if, at its present pace, the backlog will be gone within this time.
constexpr std::chrono::duration<double> kCatchUpWithin = 2s;

}  // namespace

bool Crowding::look(Time now, uint64_t faults, uint64_t dials) {
  const Counts last = std::exchange(last_look_, {now, admitted_, waited_, faults, dials});
  const Duration elapsed = now - last.at;
  if (std::cmp_greater(dials - last.dials, elapsed / kBetweenDialsInBurst)) {
    patient_until_ = now + kBurstLasts;
  }
  const Patience& patience = now < patient_until_ ? kInBurstOfDials : kUsually;
  bool catching_up = last.waited - waited_ > waited_ * (elapsed / kCatchUpWithin);
  bool mostly_faults = faults > last.faults + (admitted_ - last.admitted);
  bool crowded = waited_ > patience.longest_wait && !catching_up && mostly_faults;
  crowded_looks_ = crowded ? crowded_looks_ + 1 : 0;
  if (crowded_looks_ < patience.most_looks) return false;
  crowded_looks_ = 0;  // the next backup starts afresh
  return true;
}

}  // namespace abreast::replica
