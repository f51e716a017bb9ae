// How a machine comes to have a seat. journal/three-seats.md
//
// The primary changes one seat of the record at a time. The newcomer takes it only once two of the
// three earlier seats have synced that record, so no two are left to go on by the last. One may be
// its predecessor, and so no single death leaves the change half made. It holds no commit yet, but
// it takes the floor with the seat, and so elects no state that lacks anything which its
// predecessor may have held.
#pragma once

#include "protocol/seats/table.h"

namespace abreast::replica {

// For the primary: what the record's seats should be, if that differs.
std::optional<std::vector<Seat>> wanted_seats(const Table& table);

// By `own`, the machine of that name has answered alone and seated nobody since. So no other can
// have followed it, and `other` is of seats that an old arbiter has let go on without those
// answers.
bool has_forked(const Record& other, const Record& own, const std::string& name);

struct Inheritance {
  store::Position floor;
  Ballot promised;  // to nobody
};
// For a machine that the record lists: with what it may take its seat, if it may.
std::optional<Inheritance> inheritance(const Table& table);

}  // namespace abreast::replica
