// A file that guest.logs names. Each machine appends to its own, on its own disk.
#pragma once

#include "guest/filesystem/place.h"

namespace abreast::guest {

// Gives a descriptor.
[[nodiscard]] long open_log(const Place& place, int flags);
// By this server, on any machine.
bool was_opened_as_log(std::string_view path);

}  // namespace abreast::guest
