// What a machine says that it holds: to another that asks, to an operator's command, and in the
// notice that it posts at an arbiter which has lost its record.
#pragma once

#include "protocol/membership/record.h"
#include "protocol/membership/versions.h"

namespace abreast::replica {

struct Testimony {
  Member witness;
  uint32_t service_address = 0;
  std::optional<Record> record;  // the witness has its state, but for a fleet's agent in a notice
  bool serves = false;
  uint64_t awaited_restoration = 0;        // see ArbiterSession
  std::vector<std::string> acquaintances;  // links' addresses, from the last records that it saw
  bool is_protected = false;               // as its own status says
  bool answers = false;                    // likewise: its server listens, and output can leave
  bool has_lost_record = false;            // so an operator may revive it at any moment
  std::optional<Record> latest_seen;       // by a machine that has no state
  // It has only read that since the service went down, so it may have forgotten a later one.
  bool is_hearsay = false;
  // Nor has it seen the service run since its disk was empty, so it may have forgotten anything.
  bool is_newcomer = false;
  bool had_spare = false;       // it was a replica under that record, and the pair had a warm spare
  std::optional<Record> found;  // in a notice: what the arbiter held in place of `record`
  bool would_claim = false;     // it stands by, and a spare may summon it
  bool has_joiner = false;      // it has a standby, and is bringing a new backup up to date
  // By a spare of a service that is down: what it could bring back, or that it can't tell yet.
  std::optional<store::Position> stored;
  bool is_undecided = false;
  bool makes_way = false;  // its disk has the latest state, but it can't bring that back
  // It has no checkpoint of this lineage that it could load, or with 0 none of any.
  std::optional<uint64_t> cannot_revive;
  // Its last checkpoint, whether or not its disk counts, if that is of the lineage of
  // `latest_seen`.
  std::optional<store::Position> checkpoint;
  int64_t checkpoint_unix_ms = 0;  // when that was taken, if the witness says
  // In a spare's introduction: the lineage and the version of the record that it had last read.
  std::optional<std::pair<uint64_t, int64_t>> last_read;
  bool disk_is_ahead = false;  // it has a checkpoint of an epoch that the arbiter has forgotten
  std::optional<Versions> versions;
  bool is_deaf = false;       // it is a primary whose server has no listener just now
  uint64_t restarted_in = 0;  // the epoch in which its server was started anew, once that is saved
};

std::string encode_testimony(const Testimony& testimony);
std::optional<Testimony> decode_testimony(std::string_view text);

// Each of a replica's writes leaves one beside the record, so that a disk which has been put back
// to an older copy shows. It is of the writer's disk, or of its backup's if only that counts.
struct SavedNotice {
  std::string machine;
  uint64_t lineage = 0;
  store::Position position;   // of the checkpoint that its disk had synced
  uint64_t logged_batch = 0;  // likewise the last of its input log, if that led on from there
  int64_t unix_ms = 0;        // when it was sent, if that is known
};

// The texts of one incarnation's notices sort by their numbers, and below its ceiling.
std::string encode_saved_notice(const SavedNotice& notice, uint64_t incarnation = 0,
                                uint64_t number = 0);
std::string saved_notices_ceiling(uint64_t incarnation);
std::optional<SavedNotice> decode_saved_notice(std::string_view text);

}  // namespace abreast::replica
