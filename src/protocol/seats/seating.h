// How a machine comes to have a seat. journal/three-seats.md
//
// The primary changes one seat of the record at a time. The newcomer takes it only once the other
// seats have synced that record, so the seat that it replaces can find no second any more. It
// holds no commit yet, but it takes the floor with the seat, and so elects no state that lacks
// anything which its predecessor may have held.
#pragma once

#include "protocol/seats/table.h"

namespace abreast::replica {

// For the primary: what the record's seats should be, if that differs.
std::optional<std::vector<Seat>> wanted_seats(const Table& table);
// For a machine that the record lists: the floor with which it may take its seat, if it may.
std::optional<store::Position> floor_for_newcomer(const Table& table);

}  // namespace abreast::replica
