// What a service would not survive as it stands, although it may be protected against one failure.
#pragma once

#include <string>
#include <vector>

#include "protocol/link/status.h"

namespace abreast::admin {

inline constexpr const char* kRiskOfNoStorage =
    "Storage is off, so the state is in memory only: a power cut, or the loss of both replicas, "
    "loses all that clients were told. See storage.md.";
inline constexpr const char* kRiskOfServingAlone =
    "No other machine holds the answers that this one gives, so they are lost if it is destroyed.";

// One sentence or two for each. Only a replica knows.
std::vector<std::string> risks_of(const replica::Status& status);

}  // namespace abreast::admin
