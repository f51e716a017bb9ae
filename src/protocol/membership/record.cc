#include "protocol/membership/record.h"

#include <algorithm>
#include <tuple>

#include "base/json_text.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Predecessor, lineage, restoration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Disk, machine, address, since)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Seat, name, address, id, predecessor, keeps)

const Disk* Record::disk_of(const std::string& machine) const {
  const auto found = std::ranges::find(disks, machine, &Disk::machine);
  return found == disks.end() ? nullptr : &*found;
}

const Seat* Record::seat_with(uint64_t id) const {
  const auto found = std::ranges::find(seats, id, &Seat::id);
  return found == seats.end() ? nullptr : &*found;
}

std::map<std::string, std::string> Record::holders() const {
  std::map<std::string, std::string> all;
  for (const Disk& disk : disks) all[disk.machine] = disk.address;
  // A record that an operator's command has made names no process.
  if (primary.incarnation != 0) all[primary.name] = primary.address;
  if (backup) all[backup->name] = backup->address;
  if (standby && seats.empty()) all[standby->name] = standby->address;
  for (const Seat& seat : seats) {
    if (seat.keeps) all[seat.name] = seat.address;
  }
  return all;
}

std::map<std::string, std::string> Record::machines() const {
  std::map<std::string, std::string> all = holders();
  all.try_emplace(primary.name, primary.address);
  if (standby) all.try_emplace(standby->name, standby->address);
  for (const Seat& seat : seats) all[seat.name] = seat.address;
  return all;
}

uint64_t Record::restoration_of(uint64_t other_lineage) const {
  if (other_lineage == lineage) return restoration;
  const auto ended = std::ranges::find(predecessors, other_lineage, &Predecessor::lineage);
  return ended == predecessors.end() ? 0 : ended->restoration;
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
  return std::tie(restoration, epoch, revision) >
         std::tie(other.restoration, other.epoch, other.revision);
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

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fork, state, incarnation, least_commit)

void to_json(nlohmann::json& json, const Record& record) {
  json = {{"lineage", record.lineage}, {"restoration", record.restoration},
          {"epoch", record.epoch},     {"primary", record.primary},
          {"backup", nullptr},         {"reason", record.reason}};
  if (record.backup) json["backup"] = *record.backup;
  if (!record.predecessors.empty()) json["predecessors"] = record.predecessors;
  if (!record.disks.empty()) json["disks"] = record.disks;
  if (!record.seats.empty()) json["seats"] = record.seats;
  if (record.revision != 0) json["revision"] = record.revision;
  if (record.serves_alone) json["serves_alone"] = true;
  if (record.fork != Fork{}) json["fork"] = record.fork;
  if (record.revived_in != 0) json["revived_in"] = record.revived_in;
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
  if (json.contains("seats")) json.at("seats").get_to(record.seats);
  record.revision = json.value("revision", json.value("disks_changed", uint64_t{0}));
  record.serves_alone = json.value("serves_alone", false);
  record.fork = json.value("fork", Fork{});
  record.revived_in = json.value("revived_in", uint64_t{0});
  record.restarts = json.value("restarts", uint64_t{0});
  if (json.contains("standby")) record.standby = json.at("standby").at("member").get<Member>();
}

std::string encode_record(const Record& record) { return json_text(nlohmann::json(record)); }

std::optional<Record> decode_record(std::string_view text) { return parse_json<Record>(text); }

}  // namespace abreast::replica
