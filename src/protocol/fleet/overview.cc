#include "protocol/fleet/overview.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/json_text.h"
#include "protocol/fleet/columns.h"
#include "protocol/membership/record_json.h"

namespace abreast::fleet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Presence, host, service, role, serving,
                                                is_protected, epoch, note, connections, interval_ms,
                                                written_unix_ms, spare, image_bytes, copies,
                                                address, files, kept_files, room_bytes)

namespace {

using Json = nlohmann::ordered_json;

constexpr int64_t kLongestIntervalMs = 60'000;

Json or_null(const std::string& name) { return name.empty() ? Json() : Json(name); }

std::optional<replica::Record> find_record(const Listing& records, const std::string& service) {
  auto text = records.find(service);
  return text == records.end() ? std::nullopt : replica::decode_record(text->second);
}

// It says that it has a role which the record has since taken from it: most likely it has died.
bool was_dropped(const std::string& name, const Presence& presence, const Listing& records) {
  if (presence.role != "primary" && presence.role != "backup") return false;
  auto record = find_record(records, presence.service);
  return record && record->primary.name != name &&
         (!record->backup || record->backup->name != name);
}

}  // namespace

void Presence::take_status(const std::string& status) {
  Json fields = Json::parse(status);
  service = fields["service"].is_null() ? "" : fields["service"];
  role = fields["role"];
  serving = fields["serving"];
  is_protected = fields["protected"];
  epoch = fields["epoch"];
  note = fields["note"];
  connections = fields["connections_tracked"];
  spare = fields["spare"].is_null() ? "" : fields["spare"];
  image_bytes = fields["image_bytes"];
  kept_files = fields.value("kept_files", "");
  copies = fields.value("copies", Copies{});
}

bool Presence::is_like(const Presence& other) const {
  auto gist = [](const Presence& of) {
    return std::tie(of.service, of.role, of.serving, of.is_protected, of.epoch, of.note, of.spare,
                    of.copies, of.kept_files);
  };
  return gist(*this) == gist(other);
}

std::string encode_presence(const Presence& presence) { return nlohmann::json(presence).dump(); }

std::optional<Presence> decode_presence(const std::string& text) {
  return replica::parse_json<Presence>(text);
}

std::optional<std::set<std::string>> kept_files_in_use(const Listing& machines,
                                                       const std::set<std::string>& services) {
  std::set<std::string> in_use;
  std::set<std::string> unheard = services;
  for (const auto& [name, text] : machines) {
    const std::optional<Presence> presence = decode_presence(text);
    if (!presence) continue;
    in_use.insert(presence->kept_files);
    if (presence->role != "primary") continue;
    if (presence->kept_files.empty()) return std::nullopt;
    unheard.erase(presence->service);
  }
  return unheard.empty() ? std::optional(in_use) : std::nullopt;
}

Overview::Overview(std::string fleet, std::set<std::string> services)
    : fleet_(std::move(fleet)), own_files_(std::move(services)) {}

void Overview::read(Reading reading, Time now, int64_t unix_ms) {
  for (const auto& [name, text] : reading.machines) {
    auto presence = decode_presence(text);
    if (!presence) continue;
    int64_t allowed_ms = std::clamp<int64_t>(presence->interval_ms, 0, kLongestIntervalMs) * 3 / 2;
    auto [entry, is_new] = machines_.try_emplace(name);
    Machine& machine = entry->second;
    int64_t written_ms = presence->written_unix_ms;
    if (is_new) {
      machine.alive = written_ms > unix_ms - allowed_ms && written_ms < unix_ms + allowed_ms &&
                      !was_dropped(name, *presence, reading.records);
      machine.doubted_until = now + allowed_ms * 1ms;
    } else {
      machine.alive |= written_ms != machine.presence.written_unix_ms;
    }
    machine.presence = *presence;
  }
  reading_ = std::move(reading);
  read_at_ = now;
  services_ = own_files_;
  for (const auto& [service, text] : reading_.records) {
    if (!is_retired(service)) services_.insert(service);
  }
  // Its record may be lost, and its file only on other machines.
  for (const auto& [name, machine] : machines_) {
    const Presence& presence = machine.presence;
    if (machine.alive && (presence.role == "primary" || presence.role == "backup"))
      services_.insert(presence.service);
  }
}

// Only its record is left. A silent machine may come back with its file, and one that lists no
// files at all may be of an older version.
bool Overview::is_retired(const std::string& service) const {
  return !machines_.empty() && std::ranges::none_of(machines_, [&](const auto& entry) {
    const Presence& presence = entry.second.presence;
    return presence.files.empty() || presence.files.contains(service) ||
           presence.service == service;
  });
}

bool Overview::is_settled() const {
  return std::ranges::all_of(machines_, [&](const auto& entry) {
    return entry.second.alive || read_at_ >= entry.second.doubted_until;
  });
}

std::optional<replica::Record> Overview::record_of(const std::string& service) const {
  return find_record(reading_.records, service);
}

const Presence* Overview::working_for(const std::string& service,
                                      const std::string& machine) const {
  auto found = machines_.find(machine);
  if (found == machines_.end() || !found->second.alive) return nullptr;
  return found->second.presence.service == service ? &found->second.presence : nullptr;
}

Json Overview::describe_pair(const std::string& service) const {
  Json pair = {{"state", "down"},   {"epoch", 0},          {"primary", nullptr},
               {"backup", nullptr}, {"claimant", nullptr}, {"warm_spare", nullptr},
               {"connections", 0},  {"note", ""}};
  auto record = record_of(service);
  if (!record) {
    pair["state"] = "unrecorded";
    pair["note"] =
        "There is no record. Run `abreast restore-record` on its primary, or `abreast create` if "
        "the service is new.";
    return pair;
  }
  pair["epoch"] = record->epoch;
  pair["primary"] = record->primary.name;
  if (record->backup) pair["backup"] = record->backup->name;

  const Presence* primary = working_for(service, record->primary.name);
  if (primary == nullptr || primary->role != "primary") {
    pair["note"] = record->epoch == 0 ? fmt::format(
                                            "Waiting for {} to start it. If that is busy or gone, "
                                            "create it again on a spare.",
                                            record->primary.name)
                                      : "Its primary is gone.";
    if (record->epoch != 0 && !record->backup) {
      pair["note"] = fmt::format(
          "Its primary is gone. If no standby takes over, `abreast restore-record --service {} "
          "--revive` on a spare serves what its keeper holds.",
          service);
    }
    return pair;
  }
  const Presence* backup = record->backup ? working_for(service, record->backup->name) : nullptr;
  bool is_protected = primary->is_protected && backup != nullptr && backup->is_protected &&
                      primary->epoch == record->epoch && backup->epoch == record->epoch;
  pair["state"] = is_protected ? "protected" : primary->serving ? "unprotected" : "paused";
  pair["connections"] = primary->connections;
  pair["note"] = primary->note;
  for (const auto& [name, machine] : machines_) {
    const auto copy = machine.presence.copies.find(service);
    if (machine.alive && copy != machine.presence.copies.end() && copy->second == kWarm)
      pair["warm_spare"] = name;
  }
  auto claim = reading_.registry.find(claim_key(service));
  if (auto notice =
          claim == reading_.registry.end() ? std::nullopt : decode_notice(claim->second)) {
    if (!record->backup && notice->epoch == record->epoch) pair["claimant"] = notice->machine;
  }
  return pair;
}

Json Overview::describe() const {
  Json pairs = Json::object();
  size_t protected_pairs = 0;
  size_t warm_pairs = 0;
  for (const std::string& service : services_) {
    const Json& pair = pairs[service] = describe_pair(service);
    protected_pairs += pair["state"] == "protected" ? 1 : 0;
    warm_pairs += pair["warm_spare"].is_null() ? 0 : 1;
  }
  Json machines = Json::object();
  size_t spares = 0;
  size_t silent = 0;
  for (const auto& [name, machine] : machines_) {
    const Presence& presence = machine.presence;
    spares += machine.alive && presence.role == "spare" ? 1 : 0;
    silent += machine.alive ? 0 : 1;
    machines[name] = {{"host", presence.host},
                      {"role", machine.alive ? presence.role : "silent"},
                      {"service", or_null(machine.alive ? presence.service : "")},
                      {"copies", machine.alive ? presence.copies : Copies{}},
                      {"note", machine.alive ? presence.note : ""}};
  }
  return {{"fleet", fleet_},
          {"protected", protected_pairs == services_.size()},
          {"pairs_protected", protected_pairs},
          {"pairs_with_warm_spare", warm_pairs},
          {"spares", spares},
          {"machines_silent", silent},
          {"pairs", pairs},
          {"machines", machines}};
}

std::string Overview::json() const { return json_text(describe()); }

std::string Overview::table() const {
  Json all = describe();
  return columns(all["pairs"], {"service", "state", "epoch", "primary", "backup", "claimant",
                                "warm_spare", "connections", "note"}) +
         columns(all["machines"], {"machine", "host", "role", "service", "note"}) +
         fmt::format("{}: {} of {} pairs protected. Spares: {}. Silent machines: {}.", fleet_,
                     all["pairs_protected"].dump(), services_.size(), all["spares"].dump(),
                     all["machines_silent"].dump());
}

}  // namespace abreast::fleet
