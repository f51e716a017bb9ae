#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>

#include "base/check.h"
#include "base/planted.h"

namespace abreast {
namespace {

// In the order of `Bug`.
constexpr std::array<std::string_view, 9> kNames = {
    "early_release",
    "ack_ahead_of_backup",
    "stale_offset_after_checkpoint",
    "stale_offset_after_failover",
    "missing_fence",
    "torn_checkpoint",
    "lost_page",
    "backup_page_kept",
    "join_recorded_early",
};

int chosen_bug() {
  const char* name = std::getenv("ABREAST_PLANT");
  if (name == nullptr || *name == '\0') return -1;
  const auto* found = std::find(kNames.begin(), kNames.end(), name);
  ABREAST_CHECK(found != kNames.end());
  return static_cast<int>(found - kNames.begin());
}

}  // namespace

bool planted(Bug bug) {
  static const int chosen = chosen_bug();
  return chosen == static_cast<int>(bug);
}

}  // namespace abreast
