#pragma once

#include "cli/doctor/trial.h"
#include "config/config.h"
#include "io/launch/guest_files.h"
#include "protocol/durable/own_disk.h"

namespace abreast::cli {

// Starts a guest as a replica here would, from `copies` or else from the disk. Throws Error if that
// can't be given the service's state, which a replica would find only once the old one had ended.
std::unique_ptr<doctor::Trial> twin_for(const config::Config& config,
                                        const replica::ServiceDescription& service,
                                        launch::GuestFiles copies);

// Why such a guest could not be given the service that the primary at `address` runs, with the
// files that a joiner would have. Nothing if that is of a release which doesn't tell.
std::optional<std::string> obstacle_to_pairing(const config::Config& config,
                                               const std::string& address);

}  // namespace abreast::cli
