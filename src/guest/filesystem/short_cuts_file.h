// The file of calls/exec/short_cuts.cc. The runtime has it inside, so no disk need have it, and the
// two are always of one build.
#pragma once

#include <optional>
#include <string_view>

namespace abreast::guest {

// It can only be opened.
inline constexpr std::string_view kShortCutsPath = "/proc/abreast/libabreast-short-cuts.so";

// Gives a descriptor for a copy, or nothing if `path` is another.
std::optional<long> open_short_cuts_file(const char* path, int flags);

}  // namespace abreast::guest
