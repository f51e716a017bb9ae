// A deploy on the admin socket: the command that begins one, and the answer that tells of it.
#pragma once

#include "protocol/deploy/deploy.h"

namespace abreast::admin {

std::string deploy_command(const replica::DeployOrder& order);
// Nothing if it is another command. Throws Error if it is malformed.
std::optional<replica::DeployOrder> deploy_order_in(std::string_view command);

std::string deploy_json(const replica::DeployReport& deploy);

}  // namespace abreast::admin
