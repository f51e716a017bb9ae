// The files from which resolvers learn names. The server reads the machine's, as amended for it:
// its own host name is added to /etc/hosts, and outbound.name_servers replace those of
// /etc/resolv.conf.
#pragma once

#include <optional>

namespace abreast::guest {

// Gives a descriptor for a copy that is made now, or nothing if `path` is to be opened as it is.
std::optional<long> open_name_file(const char* path, int flags);

}  // namespace abreast::guest
