// Says at which changes of the backup's way the guests send again all that is unacknowledged.
//
// Where no client hears the backup, that is at each. But a host on the machines' own Ethernet can
// make its own path seem broken and mended at will (see PathProbe), and so draw that resend several
// times a second. So changes for one client's sake have a budget, and beyond it the few clients
// that really lacked something are left to their timers.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace abreast::replica {

class WayChanges {
 public:
  // Call it often. It says whether something other than a PathProbe asks for the detour.
  void note_cause(bool is_for_all) { is_for_all_ |= is_for_all; }

  // The backup has begun its detour, or ended it.
  bool calls_for_resend(bool detours, Time now) {
    if (std::exchange(is_for_all_, is_for_all_ && detours)) return true;
    if (paid_until_ > now + (kAtOnce - 1) * kEvery) return false;
    paid_until_ = std::max(paid_until_, now) + kEvery;
    return true;
  }

 private:
  static constexpr int kAtOnce = 4;  // two breaks, and their ends
  static constexpr Duration kEvery = 60s;

  bool is_for_all_ = false;  // at some time since the last detour ended
  Time paid_until_ = Time::min();
};

}  // namespace abreast::replica
