#pragma once

#include "protocol/membership/versions.h"

namespace abreast::replica {

LinkVersions own_link_versions();
// Of this release, as the host of a runtime with that interface.
Versions own_versions(std::string interface = "");

}  // namespace abreast::replica
