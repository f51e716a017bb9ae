// Looks for replicas that still hold a service's state, before an operator's command writes its
// record afresh. Finding none proves nothing: one that is frozen, or cut off from everything, gives
// no sign. All of these throw Error if etcd can't be reached.
#pragma once

#include <deque>
#include <set>

#include "config/config.h"
#include "protocol/membership/testimony.h"

namespace abreast::daemon {

// What every member of etcd remembers, and what the machines say that anybody knows of.
struct Census {
  std::vector<replica::Record> records() const;  // the arbiter's first

  std::deque<replica::Record> remembered;   // notices first, since those may be of long ago
  std::optional<replica::Record> kept;      // on this machine's disk
  std::optional<replica::Testimony> own;    // this machine's, if it has the state
  std::vector<replica::Testimony> holders;  // of the others that have a state of this service
  std::vector<replica::Testimony> spares;   // of all that have none in memory, this one included
  std::vector<std::string> silent;          // machines and members, by their addresses
  bool silent_machines = false;
  std::set<std::string> disks;  // the machines whose disks count, by any record that is known
};
Census take_census(const config::Config& config);
// For a record that is to be created. The state may live under another name at the same address, so
// the machines of all other records are asked too. And where etcd has no record at all, it may have
// come back empty just now, so the living are given time to show themselves there.
Census take_wide_census(const config::Config& config);

// What the machine at a link's `address` says, if it answers. This alone needs no etcd.
std::optional<replica::Testimony> ask_machine(const config::Config& config,
                                              const std::string& address);

// What shows that any replica lives, as a clause. `census` is just taken.
std::optional<std::string> sign_of_life(const config::Config& config, const Census& census);

// The same for a replica that this machine's record must not be written over. If that is to be
// revived, its own primary is one.
std::optional<std::string> sign_of_rival(const config::Config& config, const Census& census,
                                         bool revives);

}  // namespace abreast::daemon
