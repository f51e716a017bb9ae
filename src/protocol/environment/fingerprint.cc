#include "protocol/environment/fingerprint.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace abreast::replica {

// Another program brings other libraries and another layout, and listing them all helps nobody.
constexpr size_t kMaxNamed = 4;

bool names_other_files(const Fingerprint& ours, const Fingerprint& theirs) {
  const size_t slash = ours.files.rfind('/');
  return slash != std::string::npos && !theirs.files.empty() &&
         !theirs.files.ends_with(std::string_view(ours.files).substr(slash));
}

static std::string what_to_copy(const Fingerprint& ours, const Fingerprint& theirs) {
  if (!names_other_files(ours, theirs)) return "";
  return fmt::format("; to run the same files here, copy the folder {} from there into {}",
                     theirs.files, ours.files.substr(0, ours.files.rfind('/')));
}

bool Release::can_stand_for(const Release& wanted) const {
  if (id != wanted.id || wanted.command.empty()) return id == wanted.id;
  return wanted.has_paths ? *this == wanted
                          : Release{id, command, environment, cores, runtime} == wanted;
}

bool runtimes_differ(const Fingerprint& one, const Fingerprint& other) {
  return one.hashes.contains(kRuntimesPhrase) && other.hashes.contains(kRuntimesPhrase) &&
         one.hashes.at(kRuntimesPhrase) != other.hashes.at(kRuntimesPhrase);
}

std::optional<std::string> obstacle_to_joining(const Fingerprint& joiner,
                                               const Fingerprint& primary) {
  if (!primary.interface_used.empty() &&
      !joiner.interfaces_offered.contains(primary.interface_used)) {
    return "the server has the runtime of a release that this abreast can't host; install the "
           "release that the service was last started or deployed with, or the next";
  }
  std::vector<std::pair<std::string, Digest>> unmatched;
  std::ranges::set_symmetric_difference(joiner.hashes, primary.hashes,
                                        std::back_inserter(unmatched));
  std::set<std::string> differing;
  for (const auto& [what, hash] : unmatched) {
    if (differing.size() < kMaxNamed) differing.insert(what);
  }
  if (!differing.empty()) {
    // A set of files serves only the command that it was kept for.
    const bool copies_may_help = std::ranges::count(unmatched, kCommandsPhrase,
                                                    &decltype(unmatched)::value_type::first) == 0;
    return fmt::format("the two guests' {} differ{}", fmt::join(differing, ", and their "),
                       copies_may_help ? what_to_copy(joiner, primary) : "");
  }

  std::vector<std::string> lacking;
  std::ranges::set_difference(primary.features_used, joiner.features_offered,
                              std::back_inserter(lacking));
  if (lacking.empty()) return std::nullopt;
  return fmt::format(
      "the running guest may be using processor features that this machine lacks; to do without "
      "them, start the service with guest.hidden_features = [\"{}\"] on every machine",
      fmt::join(lacking, "\", \""));
}

}  // namespace abreast::replica
