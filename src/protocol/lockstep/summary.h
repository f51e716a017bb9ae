// A connection on which all output has been agreed and released, as one comparator passes it to
// another when a backup joins.
#pragma once

#include "protocol/lockstep/report.h"

namespace abreast::lockstep {

struct Summary {
  // The table is copied while it changes, so a connection may be told of more than once.
  enum class News : uint8_t { kFirst, kChanged, kForgotten };

  Incarnation incarnation = 0;
  Position data_end = 0;
  Position written_end = 0;
  Position ack = 0;
  Position window_end = 0;
  Position bare_ack_start = 0;
  wire::Tuple tuple;
  wire::MacAddress next_hop{};
  uint16_t mss = 0;
  wire::SynOptions options;
  uint8_t flags = 0;  // which of SYN, FIN and RST have been sent
  uint8_t has_timestamps = 0;
  News news = News::kFirst;
  uint8_t window_shift = 0;
  uint32_t echo = 0;
  uint32_t unused = 0;

  // Whether a Connection can be made from it.
  bool is_sound() const {
    constexpr Position kLatest = Position{1} << 62;
    return incarnation != 0 && data_end >= wire::first_position({}) &&
           (data_end | written_end | ack | window_end) < kLatest;
  }
};

}  // namespace abreast::lockstep
