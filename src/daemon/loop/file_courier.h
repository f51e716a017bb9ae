// Carries a set of kept files to a machine that lacks it, on a connection of its own to a link's
// address. The asker names the set. Each file then comes as its path, its parts and an empty
// message, and an empty path ends the set. An asker that names none is told what a twin must be
// like.
#pragma once

#include <stop_token>

#include "io/launch/file_store.h"
#include "io/link/tls_stream.h"
#include "protocol/durable/own_disk.h"

namespace abreast::daemon {

// These block, and throw Error if the other side fails or falls silent, or if they are stopped.
launch::GuestFiles fetch_files(const config::Link& link, const std::string& address,
                               const std::string& name, const std::stop_token& stop);
// Only its fingerprint and its mode. An earlier release tells nothing.
std::optional<replica::ServiceDescription> fetch_description(const config::Link& link,
                                                             const std::string& address);
void serve_files(io::TlsStream stream, const launch::FileStore& store,
                 const replica::ServiceDescription& service, const std::stop_token& stop);

}  // namespace abreast::daemon
