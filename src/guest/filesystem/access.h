// What the server may do to a file. In the image its mode decides, as on Linux. The machine's files
// are read-only, but the server may make names of its own in any of the machine's folders.
#pragma once

#include "guest/filesystem/place.h"

namespace abreast::guest {

// For something in the image. `wanted` is as for access(). Gives 0 or -EACCES.
[[nodiscard]] long check_mode(const struct stat& status, int wanted);
bool acts_as_owner(const struct stat& status);
// Whether the name at `place` may be made, or removed and replaced if it exists.
[[nodiscard]] long check_change_of_name(const char* call, const Place& place);
// The part of that which modes decide. Linux looks at it before it looks at the kinds of files.
[[nodiscard]] long refusal_by_mode(const Place& place);

// These tell the operator to make a volume of the machine's `folder`. The first gives -EROFS, and
// the second, for a path that both the server and another program have made, -ESTALE.
long refuse_change(const char* call, std::string_view folder);
long refuse_contested(std::string_view folder);
// The same for inotify. Gives -EOPNOTSUPP.
long refuse_watch(std::string_view folder);

}  // namespace abreast::guest
