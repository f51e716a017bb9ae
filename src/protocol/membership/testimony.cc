#include "protocol/membership/testimony.h"

#include "base/json_text.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkVersions, oldest, newest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Versions, abreast, link, store, interface)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recoverable, position, unix_ms)

void from_json(const nlohmann::json& json, Testimony& testimony) {
  json.at("witness").get_to(testimony.witness);
  json.at("service_address").get_to(testimony.service_address);
  json.at("serves").get_to(testimony.serves);
  json.at("acquaintances").get_to(testimony.acquaintances);
  if (json.contains("record")) testimony.record = json.at("record").get<Record>();
  if (json.contains("latest_seen")) testimony.latest_seen = json.at("latest_seen").get<Record>();
  if (json.contains("recoverable")) json.at("recoverable").get_to(testimony.recoverable.emplace());
  if (json.contains("versions")) testimony.versions = json.at("versions").get<Versions>();
  testimony.floor = json.value("floor", store::Position{});
  testimony.last_commit = json.value("last_commit", store::Position{});
  testimony.is_keeper = json.value("keeper", false);
  testimony.is_undecided = json.value("undecided", false);
  testimony.is_recovering = json.value("recovering", false);
  testimony.restarted_in = json.value("restarted_in", uint64_t{0});
  testimony.is_deaf = json.value("deaf", false);
  testimony.answers = json.value("answers", false);
  testimony.is_protected = json.value("protected", false);
}

std::string encode_testimony(const Testimony& testimony) {
  nlohmann::json json = {{"witness", testimony.witness},
                         {"service_address", testimony.service_address},
                         {"serves", testimony.serves},
                         {"protected", testimony.is_protected},
                         {"floor", testimony.floor},
                         {"last_commit", testimony.last_commit},
                         {"acquaintances", testimony.acquaintances}};
  if (testimony.record) json["record"] = *testimony.record;
  if (testimony.latest_seen) json["latest_seen"] = *testimony.latest_seen;
  if (testimony.recoverable) json["recoverable"] = *testimony.recoverable;
  if (testimony.versions) json["versions"] = *testimony.versions;
  if (testimony.restarted_in != 0) json["restarted_in"] = testimony.restarted_in;
  if (testimony.is_deaf) json["deaf"] = true;
  if (testimony.answers) json["answers"] = true;
  if (testimony.is_keeper) json["keeper"] = true;
  if (testimony.is_undecided) json["undecided"] = true;
  if (testimony.is_recovering) json["recovering"] = true;
  return json_text(json);
}

std::optional<Testimony> decode_testimony(std::string_view text) {
  return parse_json<Testimony>(text);
}

}  // namespace abreast::replica
