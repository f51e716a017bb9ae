// The settings that a server or its operator relies on, though twins can pair without agreeing on
// them. They must be able to, or no setting could be changed one machine at a time. But such a pair
// is not protected, since a takeover would change how the service behaves.
#pragma once

#include <map>
#include <set>

#include "protocol/environment/settings.h"

namespace abreast::replica {

// By their keys in the configuration, and spelt as they are there.
using Terms = std::map<std::string, std::set<std::string>>;

Terms terms_of(const Settings& settings);

// The keys, as a phrase. Empty if there are none.
std::string differences(const Terms& ours, const Terms& theirs);

// Sets where the guest may dial, and by which routers. What makes no sense is left out.
void route_by(const Terms& terms, Settings& settings);

}  // namespace abreast::replica
