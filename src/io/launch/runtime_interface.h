// An interface stands for all that a host and a guest's runtime must agree on: see
// guest/interface.cmake. A service keeps its runtime until a deploy, so an upgraded host also runs
// the previous release's.
#pragma once

#include <set>
#include <string>

#include "io/launch/guest_files.h"

namespace abreast::launch {

// Those that this program can be the host of.
std::set<std::string> hosted_interfaces();

// These are empty if the runtime names none.
std::string interface_of(const GuestFile& runtime);
std::string interface_of(const GuestFiles& files);

}  // namespace abreast::launch
