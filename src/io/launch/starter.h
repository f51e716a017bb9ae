// The first program of a guest whose own is a script or is static, so that the runtime can't be
// preloaded into it. The starter only executes that one, with its own arguments and environment.
//
// `abreast` has the starter inside, and writes the path into a copy. So the copy is kept, and sent
// to other machines, like any other program, and they need not look at their disks to start it.
#pragma once

#include <filesystem>

#include "io/launch/guest_files.h"

namespace abreast::launch {

// Throws Error.
Descriptor make_starter(const std::filesystem::path& program);
// No disk has such a file.
bool is_starter(const GuestFile& file);

}  // namespace abreast::launch
