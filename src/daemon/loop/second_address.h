// A spare is on the replicas' own network, so the death of that would part all three seats.
#pragma once

#include "config/config.h"

namespace abreast::daemon {

// The link's settings, with a second address where the third seat is a spare and none is set: the
// address from which this machine reaches etcd, if that is another, and the link's port.
config::Link with_second_address(const config::Config& config);

}  // namespace abreast::daemon
