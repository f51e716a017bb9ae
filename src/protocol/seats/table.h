// The seats of one record, as one machine sees them at one moment. The rules of voting.h and
// seating.h are functions of this alone.
#pragma once

#include "protocol/seats/acquaintances.h"

namespace abreast::replica {

inline constexpr size_t kSeats = 3;

struct Table {
  bool is_own(const Seat& seat) const { return seat.id == own.stance.seat_id; }
  bool lists(uint64_t seat_id) const;
  // The word of another machine, if that is heard and has this very record.
  const Word* in_step(const Acquaintance* one) const;
  // The same, of the machine that has taken that seat.
  const Word* sitting_in(const Seat& seat) const;
  // Its machine is heard to have lost the disk, or without storage the process, that had the seat.
  // Two of three may have gone on before that, which then only the arbiter could tell.
  bool is_vacant(const Seat& seat) const;
  bool all_others_are_vacant() const;
  // Of this machine or another that is heard: the one whose living guest has that place.
  const Word* holder_of(Place place) const;
  // The pair's two stores have come so far, or it has none. False unless both are heard.
  bool pair_holds(const store::Position& commit) const;
  // Since this process began, and after it had looked at its disk.
  bool has_heard(const std::string& name) const;
  // A seat that had a later commit when this process first heard it, and has not said since that it
  // can't bring that back. Or null.
  const Seat* may_have_more_than(const store::Position& state) const;
  // No state below this may go on. A revival has given up what was cleared before it.
  store::Position floor() const {
    return own.stock.floor.restoration == record.restoration ? own.stock.floor : store::Position{};
  }

  const Record& record;
  const Word& own;
  const Acquaintances& acquaintances;
};

}  // namespace abreast::replica
