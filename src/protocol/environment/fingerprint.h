// What a guest needs of its twin.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/digest.h"

namespace abreast::replica {

inline constexpr const char* kCommandsPhrase = "commands or environments";

struct Fingerprint {
  // All that must be equal, each by a plural phrase that completes "the two guests' ... differ".
  std::map<std::string, Digest> hashes;
  std::set<std::string> features_used;     // of the processor, by the guest's image
  std::set<std::string> features_offered;  // by its machine, to an image from another
  // The folder in which its machine keeps its program and libraries. The last part is their name,
  // which is the same on every machine.
  std::string files;

  bool operator==(const Fingerprint&) const = default;
};

// Why the joiner's guest can't be overwritten with the primary's, if it can't. The joiner's
// processor may have more features: its guest will know only of the primary's.
std::optional<std::string> obstacle_to_joining(const Fingerprint& joiner,
                                               const Fingerprint& primary);

}  // namespace abreast::replica
