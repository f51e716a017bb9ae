#include "protocol/membership/history.h"

#include <fmt/core.h>

namespace abreast::replica {

static void add(History& history, Event event) {
  history.push_back(std::move(event));
  while (history.size() > kMaxEvents) history.pop_front();
}

void note_event(History& history, const char* kind, const std::string& reason, int64_t unix_ms) {
  if (history.empty()) return;
  const Event& last = history.back();
  add(history, {unix_ms, kind, last.epoch, last.primary, last.backup, reason});
}

void note_record(History& history, const Record& record, int64_t unix_ms) {
  if (record.epoch == 0) return;
  Event event{.unix_ms = unix_ms,
              .epoch = record.epoch,
              .primary = record.primary.name,
              .backup = record.backup ? record.backup->name : "",
              .reason = record.reason};
  if (history.empty()) {
    event.kind = "started";
  } else if (history.back().epoch == event.epoch) {
    if (event.backup.empty() || event.backup == history.back().backup) return;
    event.kind = "protected";
    event.reason = fmt::format("{} caught up", event.backup);
  } else if (event.reason == kRevivedReason) {
    event.kind = "revived";
  } else if (event.reason == kRestartedReason) {
    event.kind = "restarted";
  } else if (event.reason == kRecoveredReason) {
    event.kind = "recovered";
  } else if (event.epoch != history.back().epoch + 1) {
    event.kind = "missed";
    event.reason =
        fmt::format("this machine missed some changes, and at the last {}", event.reason);
  } else if (history.back().primary == event.primary) {
    event.kind = "alone";
  } else {
    event.kind = event.reason == kSwitchoverReason ? "switchover" : "failover";
  }
  add(history, std::move(event));
}

uint64_t epoch_of_restart(const History& history, uint64_t limit) {
  uint64_t epoch = 0;
  for (const Event& event : history) {
    if (event.reason == kRestartedReason && event.epoch <= limit) epoch = event.epoch;
  }
  return epoch;
}

}  // namespace abreast::replica
