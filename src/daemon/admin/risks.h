// What a service would not survive as it stands, although it may be protected against one failure.
#pragma once

#include <string>
#include <vector>

#include "protocol/link/status.h"

namespace abreast::admin {

inline constexpr const char* kRiskOfNoStorage =
    "Storage is off, so the state is in memory only: a power cut, or the loss of both replicas, "
    "loses all that clients were told. See storage.md.";
inline constexpr const char* kRiskOfTwoMachines =
    "Two machines can't tell which of them is at fault. If the sick one goes on alone and is then "
    "destroyed, the state is lost with it. A warm spare on a third machine prevents that.";

// One sentence or two for each. Only a replica knows.
std::vector<std::string> risks_of(const replica::Status& status);

}  // namespace abreast::admin
