// The pair's record at the arbiter: who may speak for the service, and who may take over.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/store/position.h"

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

// A machine's store, which holds all that has been released.
struct Disk {
  std::string machine;
  std::string address;    // of its link
  store::Position since;  // what it had synced when it entered the list

  bool operator==(const Disk&) const = default;
};

struct Record {
  uint64_t lineage = 0;      // drawn when an operator creates the record
  uint64_t restoration = 0;  // counts the times it was put back into an arbiter that had lost it
  // Rises with each takeover and each going alone. At 0 nobody has served yet, and `primary` names
  // only the machine that may start empty.
  uint64_t epoch = 0;
  Member primary;
  std::optional<Member> backup;
  std::string reason;                     // why this epoch began
  std::vector<Predecessor> predecessors;  // the latest last
  // Only the primary changes these, by swaps that it counts and that begin no epoch: see DiskRoll.
  std::vector<Disk> disks;
  // The replica that was put out, until there is a backup again. Its guest may be stale.
  std::optional<Member> standby;
  uint64_t disks_changed = 0;
  uint64_t restarts = 0;  // counts the times that the server was started anew on its files

  bool stands_by(const Member& member) const { return standby == member; }
  // The replicas that may claim the service with their guests.
  bool names(const Member& member) const {
    return primary == member || backup == member || stands_by(member);
  }
  const Disk* disk_of(const std::string& machine) const;  // or null
  bool counts_only(const std::string& machine) const {
    return disks.size() == 1 && disks.front().machine == machine;
  }
  // The machines that could write the next record, from memory or from a disk: addresses by names.
  std::map<std::string, std::string> claimants() const;
  // Counts `other` among the predecessors, and the predecessors of that. Where there are too many,
  // those of the last call stay.
  void end(const Record& other);
  // `other` is of a history that an operator ended by creating this one.
  bool replaces(const Record& other) const;
  // This was written after `other`, as far as the two can tell.
  bool is_later_than(const Record& other) const;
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
// For a machine's own disk: see Testimony for the flags. decode_record() reads these too.
std::string encode_kept_record(const Record& record, bool is_hearsay, bool had_spare,
                               bool is_newcomer);
bool is_first_hand(std::string_view kept);
bool tells_of_spare(std::string_view kept);
bool is_newcomers(std::string_view kept);

}  // namespace abreast::replica
