#include "daemon/admin/deploy_json.h"

#include "base/error.h"
#include "base/json_text.h"
#include "protocol/link/service_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DeployOrder, release, allowed_ms, may_lose,
                                                drops_store, rehearsed_signal, heeds_backlog,
                                                is_restart)

}  // namespace abreast::replica

namespace abreast::admin {

constexpr std::string_view kVerb = "deploy ";
// In the order of their enumerations.
constexpr std::array kStages = {"none",    "preparing",  "preparing the backup",
                                "cutting", "settling",   "trying",
                                "copying", "accepting",  "done",
                                "failed",  "interrupted"};
constexpr std::array kLosses = {"none", "nothing stored", "part left out", "store not taken"};

std::string deploy_command(const replica::DeployOrder& order) {
  try {
    return std::string(kVerb) + nlohmann::json(order).dump();
  } catch (const nlohmann::json::exception&) {
    throw Error("The server's command and environment must be UTF-8.");
  }
}

std::optional<replica::DeployOrder> deploy_order_in(std::string_view command) {
  if (!command.starts_with(kVerb)) return std::nullopt;
  auto order = replica::parse_json<replica::DeployOrder>(command.substr(kVerb.size()));
  if (!order) throw Error("The order to deploy is malformed.");
  return order;
}

std::string deploy_json(const replica::DeployReport& deploy) {
  return json_text(nlohmann::json{{"id", deploy.order.release.id},
                                  {"stage", kStages.at(static_cast<size_t>(deploy.stage))},
                                  {"under_way", deploy.is_under_way()},
                                  {"reason", deploy.failure},
                                  {"loss", kLosses.at(static_cast<size_t>(deploy.loss))},
                                  {"stall_ms", to_milliseconds(deploy.stall)}});
}

}  // namespace abreast::admin
