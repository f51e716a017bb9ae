// Linux shows a process each change to a file that it has mapped. So a library that is overwritten
// in place, as by cp, would change under both twins, and in no checkpoint. The guest runs copies.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace abreast::guest {

// Puts a copy in the place of a private mapping of the file at `path`, which starts at `offset` in
// it and can't be written. That may be the code which is running.
void replace_with_copy(uintptr_t begin, uintptr_t end, int protection, std::string_view path,
                       uint64_t offset);

// Has whole lines of /proc/self/maps name those files again, and says how many bytes are left.
size_t restore_paths_of_copies(MutableBytes lines);

}  // namespace abreast::guest
