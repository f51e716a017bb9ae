// A fleet's spare runs no replica of a service that is down, so nothing there could load what that
// service's keeper holds.
#pragma once

#include <functional>

#include "config/config.h"

namespace abreast::cli {

// Has this machine's agent run a replica of the service, calls `restore`, and waits until that
// replica serves. Throws Error.
void revive_on_spare(const config::Config& config, const std::function<void()>& restore);

}  // namespace abreast::cli
