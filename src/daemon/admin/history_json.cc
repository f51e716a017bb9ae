#include "daemon/admin/history_json.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace abreast::admin {
namespace {

using Json = nlohmann::ordered_json;

const char* describe(lockstep::Cause cause) {
  switch (cause) {
    case lockstep::Cause::kBytes:
      return "the bytes differed";
    case lockstep::Cause::kOpening:
      return "the handshakes differed";
    case lockstep::Cause::kClosing:
      return "one closed where the other wrote on";
    case lockstep::Cause::kResetting:
      return "only one reset the connection";
    case lockstep::Cause::kOnlyPrimaryWrote:
      return "only the primary wrote or closed";
    case lockstep::Cause::kOnlyBackupWrote:
      return "only the backup wrote or closed";
    case lockstep::Cause::kDatagram:
      return "only the primary sent that UDP datagram";
  }
  return "";
}

}  // namespace

std::string history_json(const replica::History& history) {
  Json events = Json::array();
  for (const replica::Event& event : history) {
    events.push_back({{"unix_ms", event.unix_ms},
                      {"kind", event.kind},
                      {"epoch", event.epoch},
                      {"primary", event.primary},
                      {"backup", event.backup.empty() ? Json() : Json(event.backup)},
                      {"reason", event.reason}});
  }
  return Json{{"events", events}}.dump();
}

std::string switchover_json(const replica::Switchover& switchover) {
  using State = replica::Switchover::State;
  if (switchover.state() == State::kDone) {
    return Json{{"state", "done"}, {"stall_ms", to_milliseconds(switchover.stall())}}.dump();
  }
  if (switchover.state() == State::kFailed) {
    return Json{{"state", "failed"}, {"reason", switchover.failure()}}.dump();
  }
  return Json{{"state", switchover.under_way() ? "under way" : "none"}}.dump();
}

std::string miscompares_json(const replica::Miscompares& miscompares) {
  Json list = Json::array();
  for (const replica::Miscompare& one : miscompares) {
    list.push_back({{"unix_ms", one.unix_ms},
                    {"epoch", one.epoch},
                    {"peer", fmt::format("{}:{}", one.tuple.client.text(), one.tuple.client_port)},
                    {"port", one.tuple.service_port},
                    {"position", one.position},
                    {"cause", describe(one.cause)}});
  }
  return Json{{"miscompares", list}}.dump();
}

}  // namespace abreast::admin
