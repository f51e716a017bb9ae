// For the files that put a service's description into JSON: for a joiner, or for a disk.
#pragma once

#include "protocol/environment/fingerprint.h"
#include "protocol/membership/history.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Release, id, command, environment, cores, runtime,
                                                has_paths, logs, volumes, max_processes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Fingerprint, hashes, features_used,
                                                features_offered, files, release, interface_used,
                                                interfaces_offered)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Event, unix_ms, kind, epoch, primary, backup, reason)

}  // namespace abreast::replica
