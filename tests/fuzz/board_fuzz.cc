// What a fleet keeps in etcd, into a steward and the overview. Neither may throw, and no steward
// may be talked into a service that it has no file for, or out of one whose state it holds.
//
// A line is a key and its text, after R for a record, M for a machine or B for the board. Any other
// line is a step, whose first letter says how the replica is.
#include <sstream>

#include "fleet/overview.h"
#include "fleet/steward.h"
#include "fuzz/entry.h"
#include "support/packets.h"

namespace abreast {
namespace {

using Role = fleet::Report::Role;

void take_step(fleet::Steward& steward, Time now, uint8_t choices, fleet::Board& board) {
  fleet::Sight sight{.replica_failed = (choices & 16) != 0, .board = board, .services = {"s"}};
  if ((choices & 4) != 0) sight.replica = {"s", Role(choices & 3), 2, (choices & 8) != 0};
  fleet::Plan plan = steward.step(now, sight);
  bool is_member = sight.replica && sight.replica->role == Role::kMember;
  ABREAST_CHECK(plan.order.service == "s" || (plan.order.service.empty() && !is_member));
  for (const fleet::Change& change : plan.changes) {
    board.erase(change.key);
    if (change.to) board[change.key] = *change.to;
  }
}

}  // namespace

void fuzz(Bytes input) {
  fleet::Steward steward({"m", "here"}, 1);
  fleet::Overview overview("fleet", {"s"});
  fleet::Overview::Reading reading;
  Time now{};
  std::istringstream lines{std::string(support::as_text(input))};
  for (std::string line; std::getline(lines, line);) {
    fleet::Listing* listing = line[0] == 'R'   ? &reading.records
                              : line[0] == 'M' ? &reading.machines
                              : line[0] == 'B' ? &reading.board
                                               : nullptr;
    if (size_t space = line.find(' '); listing != nullptr && space != std::string::npos) {
      (*listing)[line.substr(1, space - 1)] = line.substr(space + 1);
    } else {
      take_step(steward, now += 300ms, line[0], reading.board);
    }
  }
  overview.read(reading, now, 0);
  ABREAST_CHECK(!overview.json().empty() && !overview.table().empty());
}

}  // namespace abreast
