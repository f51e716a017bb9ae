// Whether the installed release could join a running service, found out without disturbing that.
#pragma once

#include <set>

#include "protocol/membership/testimony.h"

namespace abreast::cli {

struct Installed {
  std::string machine;
  replica::Versions versions;
  std::set<std::string> hosted_interfaces;
  bool stores = false;  // by its settings, as are the next
  bool has_keeper = false;
  bool in_fleet = false;
};

// Says what stands in the way, and what to do. `running` may be this machine's own process.
std::optional<std::string> obstacle_to_upgrade(const Installed& installed,
                                               const replica::Testimony& running);

// Likewise for a pair's replica that has no storage, and so would end the service's.
std::optional<std::string> obstacle_to_ending_storage(const replica::Testimony& running);

}  // namespace abreast::cli
