// What a machine says that it holds, to an operator's command or another machine that asks.
#pragma once

#include "protocol/membership/record.h"
#include "protocol/membership/versions.h"

namespace abreast::replica {

// What a machine's store, its shadow and the keepers that it hears could bring back.
struct Recoverable {
  store::Position position;
  int64_t unix_ms = 0;  // when that was taken, or 0 if that isn't known yet
};

struct Testimony {
  Member witness;
  uint32_t service_address = 0;
  std::optional<Record> record;  // the witness has its state
  bool serves = false;
  std::vector<std::string> acquaintances;  // the addresses of the machines that it deals with
  bool is_protected = false;               // as its own status says
  bool answers = false;                    // likewise: its server listens, and output can leave
  std::optional<Record> latest_seen;       // by a machine that has no state
  store::Position floor;                   // of either record's lineage: see Stock
  store::Position last_commit;             // likewise
  // These are by a machine that has no state.
  bool is_keeper = false;
  bool is_undecided = false;               // it has yet to see what its store holds
  std::optional<Recoverable> recoverable;  // of the lineage of `latest_seen`, however old
  bool is_recovering = false;              // that provably is the latest, and is being loaded
  std::optional<Versions> versions;
  bool is_deaf = false;       // it is a primary whose server has no listener just now
  uint64_t restarted_in = 0;  // the epoch in which its server was started anew, once that is saved
};

std::string encode_testimony(const Testimony& testimony);
std::optional<Testimony> decode_testimony(std::string_view text);

}  // namespace abreast::replica
