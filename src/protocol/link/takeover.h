// What clients could have noticed when this replica took over. Nothing in the protocol uses it.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace abreast::replica {

// docs/monitoring.md says what each means.
struct Takeover {
  uint64_t epoch = 0;
  Duration gap{};
  uint64_t connections = 0;
  uint64_t connections_heard = 0;
  uint64_t resets = 0;
};

class TakeoverWatch {
 public:
  TakeoverWatch(uint64_t epoch, Time primary_heard_at, uint64_t resets_sent)
      : epoch_(epoch), primary_heard_at_(primary_heard_at), resets_before_(resets_sent) {}

  // Call it for as long as this replica serves.
  void serving(Time now, uint64_t resets_sent) {
    serving_since_ = std::min(serving_since_, now);
    if (now < serving_since_ + kResetsCountFor) resets_ = resets_sent - resets_before_;
  }

  // Nothing until it has served.
  std::optional<Takeover> result(uint64_t connections, uint64_t connections_heard) const {
    if (serving_since_ == Time::max()) return std::nullopt;
    return Takeover{epoch_, serving_since_ - primary_heard_at_, connections, connections_heard,
                    resets_};
  }

 private:
  // By then a client has sent again, four times, whatever the old primary took with it.
  static constexpr Duration kResetsCountFor = 5s;

  uint64_t epoch_;
  Time primary_heard_at_;
  uint64_t resets_before_;
  uint64_t resets_ = 0;
  Time serving_since_ = Time::max();
};

}  // namespace abreast::replica
