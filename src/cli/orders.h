// Telling a replica to change the pair or its guest, and waiting until it has.
#pragma once

#include "cli/command.h"
#include "protocol/deploy/build_trial.h"

namespace abreast::cli {

// As ask(), but a refusal that may pass counts only once it has lasted for 5 s.
nlohmann::json place_order(const config::Config& config, const std::string& command);
// Both throw Error with `failure` if it takes too long, or the machine stops being the primary.
// The first gives the status of which the condition held.
nlohmann::json wait_on_primary(const config::Config& config, const char* failure,
                               const std::function<bool(const nlohmann::json& status)>& holds);
// Calls `give`, which waits until the guest has taken an order, and may be repeated. It returns
// once that would survive a failover, in whatever mode, and with storage a power cut.
void give_for_good(const config::Config& config, const char* failure,
                   const std::function<void()>& give);
// Orders a deploy or a rehearsal, and gives the primary's last report of it.
nlohmann::json run_trial(const config::Config& config, const replica::DeployOrder& order,
                         const std::function<void(const std::string&)>& on_stage);

}  // namespace abreast::cli
