// The part of config.h that reads files, and looks at this machine.
#include <fmt/format.h>
#include <unistd.h>

#include <climits>
#include <map>

#include "base/cores.h"
#include "base/error.h"
#include "config/document.h"
#include "config/machine_memory.h"
#include "config/text_file.h"

namespace abreast::config {
namespace {

constexpr unsigned kLeastCoresForSpinning = 8;

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  or_throw(gethostname(name.data(), name.size()), "read this machine's host name");
  return name.data();
}

Path file_of(const Fleet& fleet, const std::string& service) {
  return fleet.services / (service + ".toml");
}

std::string machines_text(const Path& file, const std::string& last_usable) try {
  std::string text = read_text_file(file, "the configuration");
  if (!last_usable.empty()) parse_config({text, std::filesystem::absolute(file)});
  return text;
} catch (const Error&) {
  if (last_usable.empty()) throw;
  return last_usable;
}

}  // namespace

Path state_folder() {
  const char* given = std::getenv("STATE_DIRECTORY");
  const std::string_view folders = given != nullptr ? given : "/var/lib/abreast";
  return folders.substr(0, folders.find(':'));
}

Config load_config(const Path& file, const std::string& service, const std::string& last_usable) {
  std::string text = machines_text(file, last_usable);
  Source machine{text, std::filesystem::absolute(file)};
  Config defaults;
  if (usable_cores() < kLeastCoresForSpinning) defaults.machine.spin = 0us;
  defaults.limits[guest::Limit::kConnections] = connections_that_fit();
  defaults.storage.folder = state_folder() / "store";
  Config config = parse_config(machine, {}, defaults);
  if (!service.empty()) {
    if (!config.in_fleet()) throw Error("Only a fleet's machine can be given a service's name.");
    Path path = file_of(config.fleet, service);
    config = parse_config(machine, Source{read_text_file(path, "the service"), path}, defaults);
  }
  if (!config.in_fleet()) return config;
  if (config.machine.host.empty()) config.machine.host = host_name();
  // A client stays with the first member that answers, which would then carry the whole fleet.
  std::vector<std::string>& members = config.arbiter.endpoints;
  size_t first = std::hash<std::string>()(config.machine.name) % members.size();
  std::rotate(members.begin(), members.begin() + static_cast<ptrdiff_t>(first), members.end());
  return config;
}

Digest digest_of_settings(const Path& file, const std::string& service,
                          const std::string& last_usable) {
  try {
    const std::string text = machines_text(file, last_usable);
    const Fleet fleet = parse_config({text, std::filesystem::absolute(file)}).fleet;
    return digest_of(read_text_file(file_of(fleet, service), "the service"), digest_of(text));
  } catch (const Error&) {
    return {};
  }
}

std::set<std::string> list_services(const Fleet& fleet) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fleet.services, error), end;
       !error && entry != end; entry.increment(error)) {
    std::string name = entry->path().stem();
    if (entry->path().extension() == ".toml" && is_name(name) && name[0] != '.') names.insert(name);
  }
  return names;
}

void check_services(const Path& file) {
  Fleet fleet = load_config(file).fleet;
  std::map<uint32_t, std::string> by_address;
  for (const std::string& name : list_services(fleet)) {
    wire::Ipv4Address address = load_config(file, name).service.address;
    if (auto [other, is_new] = by_address.emplace(address.value, name); !is_new) {
      throw Error(fmt::format("The services {} and {} have the same address, {}.", other->second,
                              name, address.text()));
    }
  }
  if (by_address.empty()) {
    throw Error(fmt::format("The folder {} has no service's file.", fleet.services.string()));
  }
}

}  // namespace abreast::config
