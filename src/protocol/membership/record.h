// The pair's record at the arbiter: who may speak for the service, and who may take over.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/store/holding.h"

namespace abreast::replica {

// One life of a replica. A machine that restarts, or loses its place, is a new member.
struct Member {
  std::string name;
  std::string address;  // of its link
  uint64_t incarnation = 0;
  std::string host;  // the hardware that it runs on, or empty if that was not said

  bool shares_host_with(const Member& other) const { return !host.empty() && host == other.host; }
  bool operator==(const Member&) const = default;
};

// A history that an operator has ended, and how far it had got.
struct Predecessor {
  uint64_t lineage = 0;
  uint64_t restoration = 0;

  bool operator==(const Predecessor&) const = default;
};
inline constexpr size_t kMaxPredecessors = 8;

// The store of a replica's machine.
struct Disk {
  std::string machine;
  std::string address;    // of its link
  store::Position since;  // in a record without seats: the least that it must hold

  bool operator==(const Disk&) const = default;
};

// One of the three that vote: see seats/voting.h. It belongs to a disk, or without storage to a
// process, and so a machine that has lost that has no seat until it is given another.
struct Seat {
  std::string name;
  std::string address;
  uint64_t id = 0;
  uint64_t predecessor = 0;  // the ID that it replaced: see seats/seating.h
  bool keeps = false;        // its tail may have commits that only one replica's disk has

  bool operator==(const Seat&) const = default;
};

// An operator has let one machine go on without a vote, and so without whatever came after its
// state. journal/an-operators-word-is-for-one-state.md
struct Fork {
  store::Position state;         // a guest's, or none if it came from a disk
  uint64_t incarnation = 0;      // of that machine's replica
  store::Position least_commit;  // a disk that lacks this has less than the operator has accepted

  bool operator==(const Fork&) const = default;
};

struct Record {
  uint64_t lineage = 0;      // drawn when an operator creates the record
  uint64_t restoration = 0;  // counts the times that an operator has revived a state
  // Rises, perhaps by more than one, with each claim. At 0 nobody has served yet, and `primary`
  // names only the machine that may start empty.
  uint64_t epoch = 0;
  Member primary;
  std::optional<Member> backup;
  std::string reason;                     // why this epoch began
  std::vector<Predecessor> predecessors;  // the latest last
  // Those replicas' that have storage, or if neither has, the last that had. Without any the
  // service is not stored. In a record without seats, each has all that was released.
  std::vector<Disk> disks;
  // The replica that was put out, until there is a backup again. Its guest may be stale.
  std::optional<Member> standby;
  uint64_t restarts = 0;  // counts the times that the server was started anew on its files
  // None before the first epoch, in an operator's record, and in one of a release that had none.
  std::vector<Seat> seats;
  uint64_t revision = 0;      // counts the changes within the epoch, which only its primary makes
  bool serves_alone = false;  // on an operator's word, until a second seat counts
  Fork fork{};                // the last in its history
  uint64_t revived_in = 0;    // the restoration in which a machine last went on as a revival

  store::Term term() const { return {lineage, restoration, epoch}; }
  bool stands_by(const Member& member) const { return standby == member; }
  // The replicas that may claim the service with their guests.
  bool names(const Member& member) const {
    return primary == member || backup == member || stands_by(member);
  }
  const Disk* disk_of(const std::string& machine) const;  // or null
  const Seat* seat_with(uint64_t id) const;               // likewise
  // These two give addresses by names. The holders are those whose word a cold start needs.
  std::map<std::string, std::string> holders() const;
  std::map<std::string, std::string> machines() const;
  // Beyond each commit of its epoch. It stands for a guest that has all that was released in that.
  store::Position end_of_epoch() const { return {restoration, epoch, UINT64_MAX}; }
  // The greatest of that lineage's that it knows of.
  uint64_t restoration_of(uint64_t other_lineage) const;
  // Counts `other` among the predecessors, and the predecessors of that. Where there are too many,
  // those of the last call stay.
  void end(const Record& other);
  // `other` is of a history that an operator ended by creating this one.
  bool replaces(const Record& other) const;
  // This was written after `other`, as far as the two can tell.
  bool is_later_than(const Record& other) const;
  // Votes put all records that have one fork in one history. Otherwise this may lack some of
  // `state`, which a replica of `other` has.
  bool branches_before(const Record& other, const store::Position& state) const {
    return fork != other.fork && fork.state < state;
  }
  bool operator==(const Record&) const = default;
};

// An operator's word to start the server anew. It holds until the record counts another restart.
struct RestartOrder {
  uint64_t lineage = 0;
  uint64_t restarts = 0;

  bool applies_to(const Record& record) const {
    return lineage == record.lineage && restarts == record.restarts;
  }
};

// Equal records have equal text, which is what the arbiter compares.
std::string encode_record(const Record& record);
std::optional<Record> decode_record(std::string_view text);

}  // namespace abreast::replica
