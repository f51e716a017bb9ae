// The paths that this machine's mounts make into one. The image knows a file by its path, so it
// must know these to find what the server has done by another.
#pragma once

#include "guest/core/machine.h"
#include "guest/filesystem/path.h"

namespace abreast::guest::bind_mounts {

// Call before each walk of a path. It reads the table of mounts again if that has changed.
void refresh();

// Whether the two are one place on this disk, or would be if they existed.
bool coincide(const Path& first, const Path& second);

// Whether some mount shows `path` at another path for which `wanted` holds. That is then `other`.
template <typename Wanted>
bool find_other_path(const Path& path, Path& other, Wanted wanted) {
  const Machine::BindMounts& table = machine().bind_mounts;
  for (size_t at = 0; at < table.bytes;) {
    const std::string_view from = &table.pairs[at];
    const std::string_view to = &table.pairs[at + from.size() + 1];
    at += from.size() + to.size() + 2;
    std::string_view rest = path.view();
    if (rest != from && !is_inside(rest, from)) continue;
    rest.remove_prefix(from.size());
    other.cut_to(0);
    // A further mount may cover one of the two.
    if (other.append(to) && other.append(rest) && wanted(other) && coincide(path, other))
      return true;
  }
  return false;
}

}  // namespace abreast::guest::bind_mounts
