// The admin socket's answers about the past. docs/configuration.md lists the fields.
#pragma once

#include "protocol/link/miscompares.h"
#include "protocol/link/switchover.h"
#include "protocol/membership/history.h"

namespace abreast::admin {

std::string history_json(const replica::History& history);
std::string miscompares_json(const replica::Miscompares& miscompares);
std::string switchover_json(const replica::Switchover& switchover);

}  // namespace abreast::admin
