#include "protocol/membership/latest_state.h"

#include "protocol/membership/history.h"

namespace abreast::replica {

// Other epochs may begin before a revival's first checkpoint, and each has a reason of its own.
bool is_revival(const StoredState& state, const Record& record) {
  return state.is_archive ||
         state.position.restoration <
             (record.reason == kRevivedReason ? record.restoration : record.revived_in);
}

// A record without seats goes by its list of disks, each of which had synced every answer.
std::optional<std::string> flaw_of(const StoredState& state, const std::string& machine,
                                   const Record& record, const store::Position& floor) {
  const Disk* listed = record.disk_of(machine);
  if (record.seats.empty()) {
    if (state.machine != machine && !is_revival(state, record)) return "is another machine's.";
    if (listed == nullptr) return "has an older state.";
    if (state.position < listed->since)
      return "has lost checkpoints, as if it had been put back to an older copy.";
  } else if (is_revival(state, record) && state.position < record.fork.least_commit) {
    return "has an older state than the one that was revived.";
  }
  // A revival gives up what was cleared before it, and nothing that has been since.
  if (floor.restoration < record.restoration || state.position >= floor) return std::nullopt;
  return state.position.epoch == floor.epoch && listed != nullptr
             ? "has lost checkpoints: it was slow or failing, or has been put back to an older "
               "copy."
             : "has an older state.";
}

}  // namespace abreast::replica
