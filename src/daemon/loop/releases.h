// Between a machine's settings and the release that a service runs.
#pragma once

#include "config/config.h"
#include "io/launch/guest_process.h"
#include "protocol/environment/fingerprint.h"

namespace abreast::daemon {

// Its id is 0, and its runtime is each machine's own.
replica::Release release_in(const config::Guest& guest);
// A new one, from the machine's file as that is now, or else as it was at the start.
replica::Release release_as_configured(const config::Config& config);
// Throws Error if no guest can be of that release.
launch::GuestProcess::Options with_release(launch::GuestProcess::Options options,
                                           const replica::Release& release);

// A release that any machine can load, and that no service has. Its guest never runs.
replica::Release placeholder_release();

}  // namespace abreast::daemon
