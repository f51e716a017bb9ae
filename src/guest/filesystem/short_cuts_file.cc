#include "guest/filesystem/short_cuts_file.h"

#include <fcntl.h>

#include "base/embed.h"
#include "guest/filesystem/regular_file.h"

ABREAST_EMBED(kShortCuts, ABREAST_SHORT_CUTS);

namespace abreast::guest {

std::optional<long> open_short_cuts_file(const char* path, int flags) {
  if (path == nullptr || (flags & ~O_CLOEXEC) != O_RDONLY || path != kShortCutsPath)
    return std::nullopt;
  const HeldNode copy(new Node(S_IFREG | S_IRUSR | S_IRGRP | S_IROTH));
  copy->exempt_from_limit();
  const long written = copy->write({reinterpret_cast<const uint8_t*>(kShortCuts),
                                    reinterpret_cast<const uint8_t*>(kShortCutsEnd)},
                                   0);
  return written < 0 ? written : open_regular_file(*copy, flags);
}

}  // namespace abreast::guest
