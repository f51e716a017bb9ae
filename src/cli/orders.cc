#include "cli/orders.h"

#include <thread>
#include <utility>

#include "daemon/admin/admin_socket.h"
#include "daemon/admin/deploy_json.h"

namespace abreast::cli {

using Json = nlohmann::json;

constexpr Duration kChangeTakesAtMost = 10s;
constexpr Duration kLookEvery = 10ms;
constexpr Duration kRefusalPassesWithin = 5s;

Json place_order(const config::Config& config, const std::string& command) {
  for (const Time end = Clock::now() + kRefusalPassesWithin;;
       std::this_thread::sleep_for(kLookEvery)) {
    Json answer = Json::parse(admin::ask(config.machine.admin_socket, command));
    if (!answer.contains("error")) return answer;
    if (!answer.value("may_pass", false) || Clock::now() > end)
      throw Error(answer["error"].get<std::string>());
  }
}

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

Json run_trial(const config::Config& config, const replica::DeployOrder& order,
               const std::function<void(const std::string&)>& on_stage) {
  Json report = place_order(config, admin::deploy_command(order));
  for (const Json id = report.at("id"); report.at("under_way");) {
    on_stage(report.at("stage"));
    std::this_thread::sleep_for(kLookEvery);
    report = ask(config, "last-deploy");
    if (report.at("id") != id) throw Error("Another deploy has followed. See `abreast history`.");
  }
  return report;
}

static Json wait_for_backups_copy(const config::Config& config, const char* failure) {
  // The next checkpoint to be confirmed may have been cut before the change.
  const uint64_t enough = ask(config, "status").at("checkpoints_total").get<uint64_t>() + 2;
  return wait_on_primary(config, failure, [&](const Json& status) {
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

// In a later epoch this machine may be the primary again, with a state that never had the order.
void give_for_good(const config::Config& config, const char* failure,
                   const std::function<void()>& give) {
  for (Json epoch = ask(config, "status").at("epoch");;) {
    give();
    const Json now = wait_for_backups_copy(config, failure).at("epoch");
    if (std::exchange(epoch, now) == now) return;
  }
}

}  // namespace abreast::cli
