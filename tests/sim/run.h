// One run of the simulator, from a seed to a verdict. Runs share nothing, so any thread may do one.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "sim/script.h"

namespace abreast::sim {

// What runs have been through, summed.
struct Coverage {
  void add(const Coverage& other);

  std::map<std::string, uint64_t> counts;
  std::map<std::string, std::map<std::string, uint64_t>> faults_by_step;
  Duration longest_stall{};  // of those that P3 limits
  Duration longest_hold{};   // of those that rule 8 limits
};

struct Result {
  std::optional<std::string> failure;
  uint64_t digest = 0;  // of the time of every event, and of all that was sent
  std::string script;   // all its choices, written out
};

// The trace goes to standard output. It throws std::invalid_argument if the script is wrong.
Result run(uint64_t seed, const Script& script, bool trace, Coverage& coverage);

}  // namespace abreast::sim
