// Looks for replicas that still hold a service's state, before an operator's command writes its
// record afresh. Finding none proves nothing: one that is frozen, or cut off from everything, gives
// no sign. All of these throw Error if etcd can't be reached.
#pragma once

#include <deque>

#include "config/config.h"
#include "protocol/membership/testimony.h"

namespace abreast::daemon {

// What every member of etcd remembers, and what the machines say that anybody knows of.
struct Census {
  std::deque<replica::Record> remembered;   // notices first, since those may be of long ago
  std::optional<replica::Testimony> own;    // this machine's, if it has the state
  std::vector<replica::Testimony> holders;  // of the others that have a state of this service
  std::vector<std::string> silent;          // machines and members, by their addresses
  bool silent_machines = false;
};
Census take_census(const config::Config& config);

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
