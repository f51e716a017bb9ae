#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace abreast::daemon {

// A sentence for each volume that this machine has not mounted. It looks at the disk, so it is not
// for the main loop.
std::vector<std::string> advice_on_mounts(const std::vector<config::Path>& volumes);

}  // namespace abreast::daemon
