// The runtime of b5dafe61.
#include "io/launch/old_runtimes/old_runtimes.h"
#include "protocol/wire/guest_records.h"

namespace abreast::launch {
namespace {

// It goes by its machine in a replay, which may then never match: journal/a-replay-is-exact.md.
Bytes keep_from_log(Bytes record, Buffer& room) {
  if (record.size() < sizeof(wire::Consumed) ||
      record[0] != static_cast<uint8_t>(wire::RecordKind::kConsumed)) {
    return record;
  }
  room.assign(record.begin(), record.end());
  room[offsetof(wire::Consumed, repeats)] = static_cast<uint8_t>(wire::Repeats::kNever);
  return room;
}

}  // namespace

Runtime runtime_of_0_2_0() {
  return {.interface = "42e170930c9c85f538d5d3a6858f8b44fb8cc5321271583ad757923a244b2aa6",
          .adapt_record = keep_from_log,
          .heeds_conditions_of_writes = false,
          .keeps_store_in_restart = false,
          .outlasts_server = false};
}

}  // namespace abreast::launch
