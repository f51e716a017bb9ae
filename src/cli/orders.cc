#include "cli/orders.h"

#include <thread>

namespace abreast::cli {

using Json = nlohmann::json;

constexpr Duration kChangeTakesAtMost = 10s;

Json wait_on_primary(const config::Config& config, const char* failure,
                     const std::function<bool(const Json&)>& holds) {
  for (Time deadline = Clock::now() + kChangeTakesAtMost; Clock::now() < deadline;) {
    Json status = ask(config, "status");
    if (status.at("role") != "primary") break;
    if (holds(status)) return status;
    std::this_thread::sleep_for(5ms);
  }
  throw Error(failure);
}

void wait_for_backups_copy(const config::Config& config, const char* failure) {
  // The next checkpoint to be confirmed may have been cut before the change.
  const uint64_t enough = ask(config, "status").at("checkpoints_total").get<uint64_t>() + 2;
  wait_on_primary(config, failure, [&](const Json& status) {
    if (status.value("has_unsaved_order", false)) return false;
    if (status.at("backup").is_null() || status.at("checkpoints_total") >= enough) return true;
    try {
      ask(config, "checkpoint");
    } catch (const Error&) {
      // The backup has just been dropped.
    }
    return false;
  });
}

}  // namespace abreast::cli
