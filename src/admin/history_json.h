// The admin socket's answers about the past. docs/configuration.md lists the fields.
#pragma once

#include "replica/history.h"
#include "replica/miscompares.h"

namespace abreast::admin {

std::string history_json(const replica::History& history);
std::string miscompares_json(const replica::Miscompares& miscompares);

}  // namespace abreast::admin
