// Tests this machine's card on the clients' network with a train of probes of the gateway.
//
// Ordinary probes are small and few. So they pass a card that has bit errors, or that has fallen
// back to a low speed, and what they show of a queue doesn't say whose fault that is. A train's
// frames leave back to back, so the gaps between their answers show the card's speed, whatever
// queue they waited in. Its first frames are small: a limit on packets spaces those as widely.
//
// A policer of ARP passes only a train's first frames. So after a train that was cut short, the
// next has ballast among those: large frames that are no ARP, which show as one gap between two
// answers.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace abreast::replica {

class CardCheck {
 public:
  static constexpr size_t kSmallFrames = 16;
  static constexpr size_t kLargeFrames = 40;
  static constexpr size_t kLargeFrameBytes = 1200;  // any overlay has room for it
  static constexpr size_t kFramesBeforeBallast = 4;
  static constexpr size_t kBallastFrames = 32;

  struct Finding {
    uint8_t trains = 0;  // that it rests on
    uint8_t lost_percent = 0;
    uint8_t met_a_queue = 0;        // which loses frames on any card
    uint8_t is_spaced_by_size = 0;  // or else something other than a speed may have spaced them
    uint16_t frame_time_us = 0;     // of a large frame. The most if too many were lost to tell
    uint8_t unused[6] = {};

    bool is_slow() const;
    // By far, so that a gateway's own limits, which both replicas meet, count for nothing.
    bool is_slower_than(const Finding& other) const;
    bool loses_more_than(const Finding& other) const;
    // Loss that both suffer hardly ever looks so, by chance.
    bool surely_loses_more_than(const Finding& other) const;
  };

  // Says whether to send a train now. Trains get rare if they stay `wanted`.
  bool advance(Time now, bool wanted);
  bool train_has_ballast() const { return train_ && train_->has_ballast; }
  // For each answer to a probe. An answer doesn't say which it is for, so it is the train's if it
  // is `surplus`, and the train lacks any. True if it was taken.
  bool on_answer(Time arrived_at, bool surplus);
  Finding finding() const;
  // By one train alone, and however fast both cards are. It is for when one of them has to go.
  bool may_be_slower_than(const Finding& other) const;

 private:
  struct Train {
    Time sent_at;
    bool has_ballast = false;
    std::vector<Time> answers;  // by when they arrived
  };
  struct Result {
    Time sent_at;
    size_t lost = 0;
    bool met_a_queue = false;
    bool is_spaced_by_size = false;
    Duration frame_time = Duration::max();
  };

  void finish();
  static void time_large_frames(std::span<const Time> answers, Result& result);
  static void time_ballast(std::span<const Time> answers, Result& result);

  std::optional<Train> train_;
  std::deque<Result> results_;
  std::optional<Result> by_size_;  // the last that was so spaced, but no slower than any since
  Time sent_at_ = Time::min();
  Time wanted_at_ = Time::min();
  int trains_in_spell_ = 0;
};

}  // namespace abreast::replica
