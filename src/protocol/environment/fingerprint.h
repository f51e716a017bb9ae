// What a guest needs of its twin.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"

namespace abreast::replica {

inline constexpr const char* kCommandsPhrase = "commands or environments";
inline constexpr const char* kRuntimesPhrase = "copies of Abreast's runtime";

// What the service runs, whatever the machines' settings now say. It belongs to the service's
// state, and goes wherever that does.
struct Release {
  uint64_t id = 0;                   // 0 until the first deploy
  std::vector<std::string> command;  // if empty, as in a fleet, each machine's settings hold
  std::vector<std::string> environment;
  uint64_t cores = 1;
  std::string runtime;  // a path, or empty for each machine's usual one
  // An earlier release of Abreast names neither, and each machine's settings then hold.
  bool has_paths = false;
  std::vector<std::string> logs;
  std::vector<std::string> volumes;
  uint64_t max_processes = 1;

  bool can_stand_for(const Release& wanted) const;
  bool operator==(const Release&) const = default;
};

struct Fingerprint {
  // All that must be equal, each by a plural phrase that completes "the two guests' ... differ".
  std::map<std::string, Digest> hashes;
  std::set<std::string> features_used;     // of the processor, by the guest's image
  std::set<std::string> features_offered;  // by its machine, to an image from another
  // The folder in which its machine keeps its program and libraries. The last part is their name,
  // which is the same on every machine.
  std::string files;
  Release release;
  std::string interface_used;  // by the guest's runtime: see io/launch/runtime_interface.h
  std::set<std::string> interfaces_offered;  // by its host

  bool operator==(const Fingerprint&) const = default;
};

bool runtimes_differ(const Fingerprint& one, const Fingerprint& other);
// Whether `theirs` has a set of files, which is not that of `ours`.
bool names_other_files(const Fingerprint& ours, const Fingerprint& theirs);

// Why the joiner's guest can't be overwritten with the primary's, if it can't. The joiner's
// processor may have more features: its guest will know only of the primary's.
std::optional<std::string> obstacle_to_joining(const Fingerprint& joiner,
                                               const Fingerprint& primary);

}  // namespace abreast::replica
