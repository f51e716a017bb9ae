// What a keeper has promised and holds, and what a replica knows of its keeper.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "protocol/store/position.h"

namespace abreast::store {

// A stretch of one history: every commit from `first` on, through the last of `ends`. Changes that
// cover a stretch lead from any commit in it to its last, since they hold bytes and no differences.
struct Reach {
  // More epochs than this in one stretch are left out, the earliest but one first.
  static constexpr size_t kMaxEpochs = 16;

  static Reach only(const Position& commit) { return {commit, {commit}}; }
  bool has(const Position& commit) const;
  Position last() const { return ends.empty() ? Position{} : ends.back(); }
  // The stretch goes on to `commit`, unless it has come further.
  void extend(const Position& commit);
  // The part that is no later than `commit`, which may be empty.
  Reach through(const Position& commit) const;

  Position first;
  std::vector<Position> ends;  // the last commit of each epoch in it, in order
  int64_t first_stamp_ns = 0;  // if a tail may begin there. See Descent

  bool operator==(const Reach&) const = default;
};

// A keeper's synced commits: a whole log, or a tail that needs any whole commit of its reach.
struct Holding {
  bool is_empty() const { return reach.ends.empty(); }
  Position anchor() const { return reach.first; }
  Position last() const { return reach.last(); }

  bool is_whole = false;
  Reach reach;  // a whole log's is only its last commit
  int64_t last_stamp_ns = 0;

  bool operator==(const Holding&) const = default;
};

// At most 456 bytes.
void append_holding(Buffer& bytes, const Holding& holding);
std::optional<Holding> take_holding(Reader& reader);

// One epoch of one service.
struct Term {
  uint64_t lineage = 0;
  uint64_t restoration = 0;
  uint64_t epoch = 0;

  bool operator==(const Term&) const = default;
};

// A commit or a promise of `term` rules out those of `earlier`. Both are of one lineage.
inline bool outranks(const Term& term, const Term& earlier) {
  return std::pair(term.restoration, term.epoch) > std::pair(earlier.restoration, earlier.epoch);
}

struct Promise {
  Term term;
  std::string text;  // the seat's own

  bool operator==(const Promise&) const = default;
};

struct KeeperStatus {
  bool is_open = false;  // the folder has been read. Until then the rest means nothing
  // The last that was synced. `holding` has every earlier epoch's commit that was ever confirmed.
  std::optional<Promise> promise;
  Holding holding;
  // The promise or the log could not be read, so this seat has forgotten something. It lasts until
  // that has been replaced.
  bool is_damaged = false;
  std::string trouble;  // why the last write failed, until one of its kind has succeeded
  uint64_t written_bytes = 0;
  uint64_t stored_bytes = 0;
};

struct KeptStatus {
  enum class State : uint8_t {
    kOff,
    kStarting,  // the keeper has yet to answer
    kKeeping,
    kRefused,  // it has promised a later epoch, or none of this lineage. It is asked again and
               // again
    kFailing,  // its disk fails or is full. Likewise
  };

  State state = State::kOff;
  std::string trouble;  // the keeper's sentence, for the last two states
  // Since start_keeping(): the last commit that the keeper has synced, and whether that is whole.
  Position kept;
  bool is_whole = false;
  uint64_t delivered_bytes = 0;
  // The last checkpoint could not be sent, and the next could.
  bool wants_checkpoint = false;
  // At any time: about what a new tail's first commit would take. Nothing if there is no anchor.
  std::optional<uint64_t> bytes_since_anchor;
  // Likewise: a keeper has a commit of that epoch which this process has forgotten.
  std::optional<Term> forked_in;
  uint64_t image_bytes = 0;  // once a tail has begun
};

// Where a commit is to be loaded from.
struct LoadPlan {
  enum class Base : uint8_t {
    kOwnDisk,
    kOwnShadow,  // into the guest that this machine has, which must be parked
    kKeeper,     // a whole log
  };

  // This machine's own commits that may be the base.
  Reach own_bases() const {
    return own_through ? holding.reach.through(*own_through) : holding.reach;
  }

  Base base = Base::kOwnDisk;
  std::string base_keeper;  // its address, for kKeeper
  // The keeper whose tail follows the base, or nothing. Either address may be this machine's own.
  std::optional<std::string> tail_keeper;
  Holding holding;  // the tail's, or else the whole log's. Its last commit is the one to load
  std::optional<Position> own_through{};  // later ones may be others than the keeper's of that name
};

}  // namespace abreast::store
