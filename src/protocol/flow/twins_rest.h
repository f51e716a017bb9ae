// Decides when the backup's guest rests.
//
// Threads on several cores race. In a storm of races nearly every client soon waits for a
// checkpoint, and the twin only makes those slower: each must wait until it has got to the cut, and
// then undo all that it did. So it is given no input for a while, and the pair works as in periodic
// mode. Only a twin that runs shows whether the storm is over, so it is woken to see, ever more
// rarely, and as soon as the load has fallen. See journal/the-twin-rests-in-a-storm.md.
#pragma once

#include <optional>

#include "protocol/environment/settings.h"

namespace abreast::replica {

class TwinsRest {
 public:
  explicit TwinsRest(const StormSettings& settings) : settings_(settings) {}

  void on_miscompares(uint64_t count, Time now);
  // Whether the twin is to rest from a cut that is made now. `packets` counts the clients' so far.
  bool decide(Time now, uint64_t packets, bool is_allowed);
  // A guest that has no time to spare would take seconds to catch up after a try. And it is given
  // fewer packets than clients send. So neither the time nor the load ends a rest soon after this,
  // up to the longest rest.
  void put_off_waking(Time now);
  // The twin rests, and needs a cut by then.
  std::optional<Time> ends_at() const { return ends_at_; }

 private:
  struct Sample {
    Time at{};
    uint64_t packets = 0;
  };

  void forgive(Time now);
  bool load_has_fallen(Sample latest);

  const StormSettings settings_;
  double excess_miscompares_ = 0;
  Time forgiven_at_{};
  std::optional<Time> ends_at_;
  Time began_at_{};
  Time put_off_at_ = Time::min();
  Time woken_at_ = Time::min();
  Duration length_{};  // of the latest rest
  Sample sample_;
  double usual_packets_per_second_ = 0;  // in that rest
};

}  // namespace abreast::replica
