#pragma once

#include "config/config.h"
#include "io/launch/guest_files.h"
#include "protocol/durable/own_disk.h"

namespace abreast::cli {

// Starts a guest as a replica here would, from `copies` or else from the disk, and says why that
// can't be given the service's state. Throws Error if none can be launched.
std::optional<std::string> obstacle_to_running(const config::Config& config,
                                               const replica::ServiceDescription& service,
                                               launch::GuestFiles copies);

// The same for the service that the primary at `address` runs, with the files that a joiner would
// have. Nothing if that is of a release which doesn't tell.
std::optional<std::string> obstacle_to_pairing(const config::Config& config,
                                               const std::string& address);

}  // namespace abreast::cli
