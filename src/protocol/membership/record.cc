#include "protocol/membership/record.h"

#include <algorithm>
#include <tuple>

#include "base/json_text.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Predecessor, lineage, restoration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Disk, machine, address, since)

const Disk* Record::disk_of(const std::string& machine) const {
  const auto found = std::ranges::find(disks, machine, &Disk::machine);
  return found == disks.end() ? nullptr : &*found;
}

std::map<std::string, std::string> Record::claimants() const {
  std::map<std::string, std::string> all;
  for (const Disk& disk : disks) all[disk.machine] = disk.address;
  // A record that an operator's command has made names no process.
  if (primary.incarnation != 0) all[primary.name] = primary.address;
  if (backup) all[backup->name] = backup->address;
  if (standby) all[standby->name] = standby->address;
  return all;
}

void Record::end(const Record& other) {
  auto add = [&](Predecessor ended) {
    auto known = std::ranges::find(predecessors, ended.lineage, &Predecessor::lineage);
    if (known != predecessors.end()) {
      ended.restoration = std::max(known->restoration, ended.restoration);
      predecessors.erase(known);
    }
    predecessors.push_back(ended);
  };
  std::ranges::for_each(other.predecessors, add);
  add({other.lineage, other.restoration});
  while (predecessors.size() > kMaxPredecessors) predecessors.erase(predecessors.begin());
}

// One that has been restored since is back on an operator's word.
bool Record::replaces(const Record& other) const {
  return std::ranges::any_of(predecessors, [&](const Predecessor& ended) {
    return ended.lineage == other.lineage && ended.restoration >= other.restoration;
  });
}

bool Record::is_later_than(const Record& other) const {
  if (lineage != other.lineage) return replaces(other);
  return std::tuple(restoration, epoch, !standby, disks_changed) >
         std::tuple(other.restoration, other.epoch, !other.standby, other.disks_changed);
}

void to_json(nlohmann::json& json, const Member& member) {
  json = {{"name", member.name}, {"address", member.address}, {"incarnation", member.incarnation}};
  if (!member.host.empty()) json["host"] = member.host;
}

void from_json(const nlohmann::json& json, Member& member) {
  json.at("name").get_to(member.name);
  json.at("address").get_to(member.address);
  json.at("incarnation").get_to(member.incarnation);
  member.host = json.value("host", "");
}

void to_json(nlohmann::json& json, const Record& record) {
  json = {{"lineage", record.lineage}, {"restoration", record.restoration},
          {"epoch", record.epoch},     {"primary", record.primary},
          {"backup", nullptr},         {"reason", record.reason}};
  if (record.backup) json["backup"] = *record.backup;
  if (!record.predecessors.empty()) json["predecessors"] = record.predecessors;
  if (!record.disks.empty()) json["disks"] = record.disks;
  if (record.disks_changed != 0) json["disks_changed"] = record.disks_changed;
  if (record.restarts != 0) json["restarts"] = record.restarts;
  if (record.standby) json["standby"] = {{"member", *record.standby}};
}

void from_json(const nlohmann::json& json, Record& record) {
  json.at("lineage").get_to(record.lineage);
  json.at("restoration").get_to(record.restoration);
  json.at("epoch").get_to(record.epoch);
  json.at("primary").get_to(record.primary);
  if (!json.at("backup").is_null()) record.backup = json.at("backup").get<Member>();
  json.at("reason").get_to(record.reason);
  if (json.contains("predecessors")) json.at("predecessors").get_to(record.predecessors);
  if (json.contains("disks")) json.at("disks").get_to(record.disks);
  record.disks_changed = json.value("disks_changed", uint64_t{0});
  record.restarts = json.value("restarts", uint64_t{0});
  if (json.contains("standby")) record.standby = json.at("standby").at("member").get<Member>();
}

std::string encode_record(const Record& record) { return json_text(nlohmann::json(record)); }

std::optional<Record> decode_record(std::string_view text) { return parse_json<Record>(text); }

std::string encode_kept_record(const Record& record, bool is_hearsay, bool had_spare,
                               bool is_newcomer) {
  nlohmann::json json = record;
  if (is_hearsay) json["hearsay"] = true;
  if (had_spare) json["had_spare"] = true;
  if (is_newcomer) json["newcomer"] = true;
  return json_text(json);
}

bool is_first_hand(std::string_view kept) {
  return decode_record(kept) && !nlohmann::json::parse(kept).contains("hearsay");
}

bool tells_of_spare(std::string_view kept) {
  return decode_record(kept) && nlohmann::json::parse(kept).contains("had_spare");
}

bool is_newcomers(std::string_view kept) {
  return !decode_record(kept) || nlohmann::json::parse(kept).contains("newcomer");
}

}  // namespace abreast::replica
