// What a seat keeps on its disk, or without storage in its process. A machine that has none has no
// seat, and its keeper takes no commit.
#pragma once

#include "protocol/seats/word.h"

namespace abreast::replica {

struct Oath {
  // Commits of any earlier epoch are refused.
  store::Term term() const;
  bool operator==(const Oath&) const = default;

  uint64_t seat_id = 0;  // 0 if it has only a former one
  Ballot promised;
  Record record;
  store::Position floor;        // see Stock
  int64_t arbiter_version = 0;  // as of which this machine, as a replica, saw the arbiter hold that
  bool doubts_arbiter = false;  // these two: see Stance
  uint64_t former_id = 0;
  store::Position sure_through;  // see Seats
};

std::string encode_oath(const Oath& oath);
std::optional<Oath> decode_oath(std::string_view text);

}  // namespace abreast::replica
