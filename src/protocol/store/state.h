// What a store is told of a checkpoint besides its image, and what it says of itself.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "protocol/store/descent.h"

namespace abreast::store {

using Key = std::array<uint8_t, 32>;

// When a checkpoint was taken.
struct Mark {
  Position position;
  int64_t stamp_ns = 0;  // by the service's clock
  int64_t unix_ns = 0;   // by this machine's

  bool operator==(const Mark&) const = default;
};

// One connection.
struct Row {
  uint64_t tuple = 0;
  uint64_t incarnation = 0;  // 0: the tuple has none
  uint64_t offset = 0;

  bool operator==(const Row&) const = default;
};
using Table = std::map<uint64_t, Row>;  // by tuple

// The RST that ended a connection. It may never have left, and the guest has forgotten it.
struct Reset {
  int64_t stamp_ns = 0;  // of the first checkpoint that had it
  uint64_t tuple = 0;
  uint64_t incarnation = 0;
  uint32_t sequence = 0;
  uint32_t ack = 0;
  std::array<uint8_t, 6> next_hop{};
  uint16_t flags = 0;

  bool operator==(const Reset&) const = default;
};

struct Connections {
  // Forgets those that are far older than the last.
  void add(const Reset& reset);

  Table table;
  std::deque<Reset> resets;
};

struct Manifest {
  void replace_table(const Connections& connections);

  uint64_t ticket = 0;  // the caller's name for the checkpoint, which is not stored
  Mark mark;
  std::optional<std::string> description;  // of the service, if that has changed
  bool replaces_table = false;             // or else `rows` are only those that have changed
  std::vector<Row> rows;
  std::vector<Reset> resets;  // new ones, or else all if it replaces the table
  bool is_left_out = false;   // the checkpoint is not to be saved
  uint64_t lineage = 0;       // if it is known. It is not stored either
  Descent descent;
};

// What the disk holds of one lineage.
enum class Condition : uint8_t {
  kWhole,
  kEmpty,    // no checkpoint, though perhaps a copy of the image that none has completed
  kForeign,  // the same, and there are files of another lineage
  kDamaged,  // it stays until a whole checkpoint has replaced it
  // Nothing is written to these two.
  kWrongKey,
  kTooNew,
};

struct Found {
  Condition condition = Condition::kEmpty;
  std::string detail;  // a sentence, if it is damaged
  // These three only if it is whole.
  Mark mark;
  std::string description;
  Descent descent;
};

struct Status {
  std::optional<Found> found;  // at the last open(), once that is over
  uint64_t saved_ticket = 0;   // of the last checkpoint that has been synced
  Position saved;              // likewise
  std::string trouble;  // why the last write failed, until a checkpoint has been synced again
  uint64_t written_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t bases = 0;  // that have been completed
  bool writes_base = false;
  // A load has found no proof of a base for the tail that ends with this commit.
  std::optional<Position> unfit_tail;
};

}  // namespace abreast::store
