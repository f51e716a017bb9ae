// How one build of the authorizer passes all that it has to the next, through systemd's store of
// descriptors: see sd_notify(3) and sd_listen_fds(3).
#pragma once

#include <set>
#include <string>
#include <vector>

#include "authorizer/server.h"

namespace authorizer {

// Whether the service manager offers a store.
bool has_store();

// Its methods throw std::exception if they fail.
struct Handover {
  // What the last build has left, if anything. The store still has it all, so until say_ready() a
  // build that fails loses nothing.
  static Handover take();
  // Leaves only `whole_cards` in the store, so that they outlast a crash or a hang. A connection
  // that stayed there would stay open when it is closed.
  void say_ready(int whole_cards) const;
  // Adds the rest, and returns once the manager has it all.
  void store() const;

  int cards = -1;  // a memfd
  int listener = -1;
  std::vector<Server::Connection> connections;
  std::set<std::string> taken_names;
};

}  // namespace authorizer
