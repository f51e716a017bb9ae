// What decides whether two releases of Abreast can run one service. docs/internals/compatibility.md
// has the rules for changing each format.
#pragma once

#include <cstdint>
#include <string>

namespace abreast::replica {

// The versions of the link's messages that a release can pair with.
struct LinkVersions {
  uint32_t oldest = 0;
  uint32_t newest = 0;

  bool overlaps(const LinkVersions& other) const {
    return oldest <= other.newest && other.oldest <= newest;
  }
  std::string text() const {
    return oldest == newest
               ? "version " + std::to_string(oldest)
               : "versions " + std::to_string(oldest) + " to " + std::to_string(newest);
  }
};

struct Versions {
  std::string abreast;  // as `abreast --version` prints it
  LinkVersions link;
  uint32_t store = 0;     // the format that it writes
  std::string interface;  // see Fingerprint::interface_used
};

}  // namespace abreast::replica
