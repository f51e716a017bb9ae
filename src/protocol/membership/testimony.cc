#include "protocol/membership/testimony.h"

#include <fmt/core.h>

#include "base/json_text.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LinkVersions, oldest, newest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Versions, abreast, link, store, interface)

void from_json(const nlohmann::json& json, Testimony& testimony) {
  json.at("witness").get_to(testimony.witness);
  json.at("service_address").get_to(testimony.service_address);
  if (json.contains("record")) testimony.record = json.at("record").get<Record>();
  if (json.contains("latest_seen")) testimony.latest_seen = json.at("latest_seen").get<Record>();
  if (json.contains("found")) testimony.found = json.at("found").get<Record>();
  if (json.contains("stored")) testimony.stored = json.at("stored").get<store::Position>();
  if (json.contains("versions")) testimony.versions = json.at("versions").get<Versions>();
  testimony.is_undecided = json.value("undecided", false);
  testimony.is_hearsay = json.value("hearsay", false);
  testimony.is_newcomer = json.value("newcomer", false);
  testimony.had_spare = json.value("had_spare", false);
  testimony.makes_way = json.value("makes_way", false);
  if (json.contains("cannot_revive"))
    testimony.cannot_revive = json.at("cannot_revive").get<uint64_t>();
  if (json.contains("checkpoint")) json.at("checkpoint").get_to(testimony.checkpoint.emplace());
  testimony.checkpoint_unix_ms = json.value("checkpoint_unix_ms", int64_t{0});
  if (json.contains("last_read")) json.at("last_read").get_to(testimony.last_read.emplace());
  testimony.disk_is_ahead = json.value("disk_ahead", false);
  json.at("serves").get_to(testimony.serves);
  json.at("awaited_restoration").get_to(testimony.awaited_restoration);
  json.at("acquaintances").get_to(testimony.acquaintances);
  testimony.restarted_in = json.value("restarted_in", uint64_t{0});
  testimony.is_deaf = json.value("deaf", false);
  testimony.answers = json.value("answers", false);
  testimony.is_protected = json.value("protected", false);
  testimony.would_claim = json.value("would_claim", false);
  testimony.has_joiner = json.value("has_joiner", false);
  testimony.has_lost_record = json.value("record_lost", false);
}

std::string encode_testimony(const Testimony& testimony) {
  nlohmann::json json = {{"witness", testimony.witness},
                         {"service_address", testimony.service_address},
                         {"serves", testimony.serves},
                         {"protected", testimony.is_protected},
                         {"awaited_restoration", testimony.awaited_restoration},
                         {"acquaintances", testimony.acquaintances}};
  if (testimony.record) json["record"] = *testimony.record;
  if (testimony.would_claim) json["would_claim"] = true;
  if (testimony.has_joiner) json["has_joiner"] = true;
  if (testimony.has_lost_record) json["record_lost"] = true;
  if (testimony.stored) json["stored"] = *testimony.stored;
  if (testimony.restarted_in != 0) json["restarted_in"] = testimony.restarted_in;
  if (testimony.is_deaf) json["deaf"] = true;
  if (testimony.answers) json["answers"] = true;
  if (testimony.is_undecided) json["undecided"] = true;
  if (testimony.is_hearsay) json["hearsay"] = true;
  if (testimony.is_newcomer) json["newcomer"] = true;
  if (testimony.had_spare) json["had_spare"] = true;
  if (testimony.makes_way) json["makes_way"] = true;
  if (testimony.cannot_revive) json["cannot_revive"] = *testimony.cannot_revive;
  if (testimony.checkpoint) json["checkpoint"] = *testimony.checkpoint;
  if (testimony.checkpoint_unix_ms != 0) json["checkpoint_unix_ms"] = testimony.checkpoint_unix_ms;
  if (testimony.last_read) json["last_read"] = *testimony.last_read;
  if (testimony.disk_is_ahead) json["disk_ahead"] = true;
  if (testimony.latest_seen) json["latest_seen"] = *testimony.latest_seen;
  if (testimony.found) json["found"] = *testimony.found;
  if (testimony.versions) json["versions"] = *testimony.versions;
  return json_text(json);
}

std::optional<Testimony> decode_testimony(std::string_view text) {
  return parse_json<Testimony>(text);
}

void from_json(const nlohmann::json& json, SavedNotice& notice) {
  json.at("machine").get_to(notice.machine);
  json.at("lineage").get_to(notice.lineage);
  json.at("position").get_to(notice.position);
  notice.logged_batch = json.value("logged", uint64_t{0});
  notice.unix_ms = json.value("unix_ms", int64_t{0});
}

std::string saved_notices_ceiling(uint64_t incarnation) {
  return json_text(nlohmann::json{{"at", fmt::format("{:016x}~", incarnation)}});
}

// The keys are written in alphabetical order.
std::string encode_saved_notice(const SavedNotice& notice, uint64_t incarnation, uint64_t number) {
  nlohmann::json json = {{"at", fmt::format("{:016x} {:016x}", incarnation, number)},
                         {"machine", notice.machine},
                         {"lineage", notice.lineage},
                         {"position", notice.position}};
  if (notice.logged_batch != 0) json["logged"] = notice.logged_batch;
  if (notice.unix_ms != 0) json["unix_ms"] = notice.unix_ms;
  return json_text(json);
}

std::optional<SavedNotice> decode_saved_notice(std::string_view text) {
  return parse_json<SavedNotice>(text);
}

}  // namespace abreast::replica
