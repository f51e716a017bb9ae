#pragma once

#include <optional>

namespace abreast::guest {

// Serves the system call if it is one for files or folders.
std::optional<long> serve_filesystem_call(long number, const long* arguments);

}  // namespace abreast::guest
