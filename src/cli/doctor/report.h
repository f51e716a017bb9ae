// What `abreast doctor` has found, and how it is shown.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace abreast::doctor {

enum class Grade { kGood, kWarning, kObstacle };

struct Finding {
  std::string check;  // a few words that scripts can rely on
  Grade grade = Grade::kGood;
  std::string text;
  std::string advice;  // may be empty
};
using Findings = std::vector<Finding>;

struct RefusedCall {
  std::string call;
  std::string reason;
  bool in_the_way = false;  // as opposed to one that the server carried on without
};

struct Timing {
  Duration longest_gap{};
  std::optional<Duration> swap;  // the median, if the arbiter was reached
  bool fast_fits = false;
};

struct Report {
  bool can_protect() const;

  Findings machine;
  Findings server;
  Timing timing;
  std::vector<RefusedCall> refused_calls;
  std::vector<std::string> data_folders;  // that it reads as it serves, and that are no volumes
  std::string server_output;              // its end
};

std::string as_text(const Report& report);
std::string as_json(const Report& report);

}  // namespace abreast::doctor
