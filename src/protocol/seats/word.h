// All that one machine tells another about its seat. There is only this one message, which is sent
// again and again, so none needs an answer and any may be lost. A claim is a word that asks for an
// epoch, and a vote is one that shows the promise of it.
#pragma once

#include "protocol/membership/record.h"
#include "protocol/seats/reported_output.h"
#include "protocol/store/holding.h"

namespace abreast::replica {

// Names one record.
struct Stamp {
  static Stamp of(const Record& record) {
    return {record.lineage, record.restoration, record.epoch, record.revision};
  }
  bool is_later_than(const Stamp& other) const;  // false between two lineages
  bool shares_epoch_with(const Stamp& other) const {
    return lineage == other.lineage && restoration == other.restoration && epoch == other.epoch;
  }
  bool operator==(const Stamp&) const = default;

  uint64_t lineage = 0;
  uint64_t restoration = 0;
  uint64_t epoch = 0;
  uint64_t revision = 0;
};

// One epoch, and the process that it is for.
struct Ballot {
  std::pair<uint64_t, uint64_t> term() const { return {restoration, epoch}; }
  bool is_beyond(const Stamp& record) const {
    return term() > std::pair(record.restoration, record.epoch);
  }
  bool operator==(const Ballot&) const = default;

  uint64_t restoration = 0;
  uint64_t epoch = 0;
  uint64_t claimant = 0;  // its Echo::life. 0 if there is no ballot
};

// What the record makes of a machine's living guest.
enum class Place : uint8_t { kNone, kStandby, kJoiner, kBackup, kPrimary };

// A seat can't tell whether its disk has been put back, and so with it the promises.
enum class Memory : uint8_t {
  kInDoubt,
  // It may vote, since the arbiter lets only one claim follow a record. But until one has, a claim
  // that it has forgotten still could. See memory_by_hearing().
  kCold,
  kSure,  // it has heard so from both other seats, been seated, or seen an epoch begin on its
          // promise
};

// Any change of this is told at once.
struct Stance {
  bool is_replica() const { return place >= Place::kBackup; }
  bool may_vote() const { return is_seated != 0 && memory != Memory::kInDoubt; }
  // It has promised no later epoch, and can't have forgotten that it has.
  bool backs_record() const {
    return is_seated != 0 && memory == Memory::kSure && !promised.is_beyond(record);
  }
  bool operator==(const Stance&) const = default;

  uint64_t seat_id = 0;    // 0 until it has read its disk
  uint64_t former_id = 0;  // its disk says that it has given up that seat
  Stamp record;            // the latest that it knows
  Stamp synced_record;
  Ballot promised;
  Ballot synced_promise;
  Ballot claim;
  store::Position claimed_state;  // what it would go on from
  Place place = Place::kNone;
  Memory memory = Memory::kInDoubt;
  uint8_t is_seated = 0;  // that record lists its ID, and it has taken the seat
  uint8_t can_write = 0;
  uint8_t runs_guest = 0;
  uint8_t is_stalled = 0;    // a primary whose output is not leaving
  uint8_t is_undecided = 0;  // it has yet to see what its disk holds
  uint8_t claim_has_vote = 0;
  uint8_t stores = 0;
  uint8_t is_leaving = 0;
  uint8_t hears_replica = 0;   // of its record, that is well
  uint8_t doubts_arbiter = 0;  // it has seen that go back, and no seat has backed it since
  uint8_t is_outrun = 0;       // the arbiter has had far more writes than it remembers
  uint8_t hears_standby = 0;
  uint8_t yields = 0;         // a primary that has nothing against its backup's taking over
  uint8_t awaits_backup = 0;  // a word of that one's, before it votes for the primary
};

// What it holds. A position of zeros is nothing.
struct Stock {
  store::Position last_commit() const { return std::max(log, tail.last()); }
  store::Position furthest() const { return std::max(last_commit(), guest); }

  store::Position floor;  // the last commit that it knows to have been cleared
  store::Position log;    // its own store's, with the input that is logged after it
  store::Position guest;  // if that may have released output which no commit has
  store::Position offer;  // the state that it could bring back, if the service is down
  store::Holding tail;
  // The backup may have released so much. While the primary claims an epoch, the third seat passes
  // that on, and the primary repeats it if it has reported just that.
  OutputMark released;
};

// Shows a machine which of its words has been heard.
struct Echo {
  uint64_t life = 0;  // drawn by each process
  // It rises only when an echo has come back. So a process that has been put back to an earlier
  // moment, with its memory, is echoed a round that it has never sent.
  uint64_t round = 0;
  int64_t sent_ns = 0;
};

struct Word {
  std::string name;
  std::string address;
  uint32_t service_address = 0;
  Echo own;
  Echo heard;  // the receiver's last
  Stance stance;
  Stock stock;
  std::string record;  // its text, unless the receiver is known to have it
};

Buffer encode_word(const Word& word);
std::optional<Word> decode_word(Bytes bytes);

}  // namespace abreast::replica
