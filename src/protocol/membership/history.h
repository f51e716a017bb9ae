// What has happened to a pair, for its operators. Nothing in the protocol depends on it.
#pragma once

#include <deque>

#include "protocol/membership/record.h"

namespace abreast::replica {

inline constexpr const char* kSwitchoverReason = "the primary handed over, as it was asked to";
inline constexpr const char* kRecoveredReason = "the service came back from a disk";
inline constexpr const char* kRestartedReason = "the server was started anew on its files";
inline constexpr const char* kRevivedReason = "an operator revived a state that may be stale";

// One change of the record, or of the server.
struct Event {
  int64_t unix_ms = 0;  // by the wall clock of the machine that noted it
  std::string kind;     // docs/configuration.md lists them
  uint64_t epoch = 0;
  std::string primary;
  std::string backup;  // empty if there is none
  std::string reason;

  bool operator==(const Event&) const = default;
};

// Oldest first. A primary gives its own to each joiner, so it lasts as long as the service's state.
using History = std::deque<Event>;
inline constexpr size_t kMaxEvents = 128;

// Adds the event that has led to `record`, unless the last one already stands for it.
void note_record(History& history, const Record& record, int64_t unix_ms);
// Adds one that has left the record as it was.
void note_event(History& history, const char* kind, const std::string& reason, int64_t unix_ms);
// The latest such epoch up to `limit`, or else 0.
uint64_t epoch_of_restart(const History& history, uint64_t limit);

}  // namespace abreast::replica
