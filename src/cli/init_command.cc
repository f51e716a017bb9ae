#include <fcntl.h>
#include <fmt/core.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>
#include <pwd.h>
#include <sys/stat.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>
#include <sstream>

#include "base/descriptor.h"
#include "cli/certificates.h"
#include "cli/command.h"
#include "cli/first_config.h"
#include "cli/first_trial.h"
#include "cli/sealing.h"
#include "config/edit.h"
#include "config/storage_key.h"
#include "config/text_file.h"
#include "daemon/admin/risks.h"

namespace abreast::cli {
namespace {

using config::Path;

constexpr const char* kLinkPort = ":7400";
constexpr const char* kPackagedUser = "abreast-guest";
constexpr const char* kUsualKeeper = "keeper";
constexpr size_t kSeats = 3;
constexpr mode_t kPublic = 0644;
constexpr mode_t kSecret = 0600;

struct Arguments {
  std::string folder = "abreast-machines";
  std::vector<std::string> machines;
  std::string keeper;
  Blanks blanks;
  std::set<std::string> given;  // the keys that options have set, of those in own_keys()
  std::string client;
  int days = 3650;
};

void write_new(const Path& path, const std::string& text, mode_t mode) {
  std::string action = "write " + path.string();
  Descriptor file(
      or_throw(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode), action));
  for (std::string_view left = text; !left.empty();) {
    left.remove_prefix(or_throw(write(file.get(), left.data(), left.size()), action));
  }
  or_throw(fsync(file.get()), action);
}

// As this machine has it, or empty. The replicas' machines are taken to be on the same network.
std::string default_gateway(const std::string& interface) {
  std::ifstream routes("/proc/net/route");
  for (std::string line; std::getline(routes, line);) {
    std::string name;
    uint32_t destination = 1;
    uint32_t gateway = 0;
    std::istringstream(line) >> name >> std::hex >> destination >> gateway;
    if (name == interface && destination == 0 && gateway != 0)
      return wire::Ipv4Address{__builtin_bswap32(gateway)}.text();
  }
  return {};
}

// Of the machines that earlier runs have written.
std::vector<config::Config> earlier_configs(const Path& top) {
  std::vector<config::Config> configs;
  if (!exists(top)) return configs;
  for (const Path& folder : std::filesystem::directory_iterator(top)) {
    if (const Path file = folder / "abreast.toml"; exists(file))
      configs.push_back(config::load_config(file));
  }
  std::ranges::sort(configs, {}, [](const config::Config& each) { return each.machine.name; });
  return configs;
}

std::optional<config::Config> earlier_of_service(const Arguments& arguments) {
  for (config::Config& earlier : earlier_configs(arguments.folder)) {
    if (earlier.service.name == arguments.blanks.service && !earlier.is_keeper())
      return std::move(earlier);
  }
  return std::nullopt;
}

// Those in which a further machine may differ from the others.
std::map<std::string, nlohmann::json> own_keys(const Blanks& blanks) {
  return {{"service.interface", blanks.interface}, {"service.gateway", blanks.gateway},
          {"service.both_hear", blanks.both_hear}, {"overlay.routers", blanks.routers},
          {"arbiter.endpoints", blanks.endpoints}, {"guest.user", blanks.user},
          {"timing.profile", blanks.timing},       {"storage.mode", blanks.storage}};
}

// With all that has been changed there by hand, since much of that must be alike on every machine.
std::string copy_of(const config::Config& earlier, const Arguments& arguments, const Blanks& blanks,
                    const std::string& name, const std::string& address) {
  std::string text = config::read_text_file(earlier.machine.file, "the others' settings");
  auto set = [&](const std::string& key, const nlohmann::json& value) {
    text = config::with_key({text, earlier.machine.file}, key,
                            value.is_null() ? std::nullopt : std::optional(value.dump()));
  };
  set("machine.name", name);
  set("machine.host", nullptr);
  set("link.address", address);
  if (!blanks.keeper.empty()) set("service.keeper", blanks.keeper);
  for (const auto& [key, value] : own_keys(blanks)) {
    if (arguments.given.contains(key)) set(key, value);
  }
  if (earlier.storage.key_command.empty()) {
    set("storage.key_credential", nullptr);  // it is sealed to that machine
    set("storage.key_file", kStorageKeyFile);
  }
  return text;
}

// Only the others' will do for these.
void say_what_was_copied(const config::Config& earlier, const Arguments& arguments) {
  fmt::print(
      "The settings are those of {}. Bring them up to date if that machine's have changed.\n",
      earlier.machine.file.string());
  const config::Config asked = config::parse_config(
      {first_config(arguments.blanks, earlier.machine.name, earlier.link.address.text()),
       earlier.machine.file});
  const bool has_volumes = std::ranges::all_of(asked.guest.volumes, [&](const Path& volume) {
    return std::ranges::count(earlier.guest.volumes, volume) != 0;
  });
  for (const auto& [key, is_alike] :
       {std::pair{"service.address", asked.service.address == earlier.service.address},
        {"guest.command", asked.guest.command == earlier.guest.command},
        {"guest.volumes", has_volumes}}) {
    if (!is_alike) fmt::print("So is {}, though the options say otherwise.\n", key);
  }
}

struct Machine {
  std::string name;
  std::string address;

  std::string host() const { return address.substr(0, address.find(':')); }
};

Machine machine_from(const std::string& word, const char* option) {
  const size_t equals = word.find('=');
  if (equals == std::string::npos) throw Error(fmt::format("Give {} like a=198.18.1.1.", option));
  const std::string address = word.substr(equals + 1);
  return {word.substr(0, equals),
          address + (address.find(':') == std::string::npos ? kLinkPort : "")};
}

// Empty if it has no IPv4 address that this machine can find.
std::string host_of(const std::string& url) {
  std::smatch parts;
  const addrinfo wanted{.ai_family = AF_INET};
  addrinfo* found = nullptr;
  if (!std::regex_search(url, parts, std::regex("//([^:/]+)")) ||
      getaddrinfo(parts.str(1).c_str(), nullptr, &wanted, &found) != 0)
    return {};
  const uint32_t host = ntohl(reinterpret_cast<sockaddr_in*>(found->ai_addr)->sin_addr.s_addr);
  freeaddrinfo(found);
  return wire::Ipv4Address{host}.text();
}

// The one that this run is to write, if any. `replicas` are those of earlier runs too.
std::optional<Machine> new_keeper(const Arguments& arguments,
                                  const std::vector<Machine>& replicas) {
  const auto is_third = [&](const std::string& host) {
    return !host.empty() && std::ranges::count(replicas, host, &Machine::host) == 0;
  };
  if (!arguments.keeper.empty()) {
    const Machine given = machine_from(arguments.keeper, "--keeper");
    if (!is_third(given.host())) throw Error("A keeper needs a machine that runs no replica.");
    return given;
  }
  if (replicas.size() >= kSeats) return std::nullopt;
  for (const std::string& url : arguments.blanks.endpoints) {
    if (const std::string host = host_of(url); is_third(host))
      return Machine{kUsualKeeper, host + kLinkPort};
  }
  throw Error(
      "A service needs three machines, and no member of etcd is known to be on a third. Give "
      "another --machine, or --keeper NAME=IP for one that runs no server.");
}

// The text of each new machine's file, by its name. Every mistake is found before anything is
// written.
std::map<std::string, std::string> make_configs(const Arguments& arguments) {
  Blanks blanks = arguments.blanks;
  if (blanks.gateway.empty() && blanks.routers.empty())
    blanks.gateway = default_gateway(blanks.interface);
  std::set<std::string> addresses;
  std::vector<Machine> replicas;
  for (const config::Config& earlier : earlier_configs(arguments.folder)) {
    const std::string& address = *addresses.insert(earlier.link.address.text()).first;
    if (earlier.service.name != blanks.service) continue;
    if (earlier.is_keeper()) blanks.keeper = address;
    if (!earlier.is_keeper()) replicas.push_back({earlier.machine.name, address});
  }
  std::vector<Machine> added;
  for (const std::string& word : arguments.machines)
    replicas.push_back(added.emplace_back(machine_from(word, "each --machine")));
  if (!blanks.keeper.empty() && !arguments.keeper.empty()) {
    throw Error(fmt::format("There is a keeper already. If it is gone, remove its folder from {}.",
                            arguments.folder));
  }
  const auto keeper = blanks.keeper.empty() ? new_keeper(arguments, replicas) : std::nullopt;
  if (keeper) blanks.keeper = keeper->address;

  std::map<std::string, std::string> texts;
  const auto add = [&](const Machine& machine, const std::string& text) {
    const Path folder = Path(arguments.folder) / machine.name;
    const config::Config config = config::parse_config({text, folder / "abreast.toml"});
    if (exists(symlink_status(folder)))
      throw Error(fmt::format("{} exists already, so nothing was written.", folder.string()));
    if (!texts.emplace(machine.name, text).second)
      throw Error("Each machine needs a name of its own.");
    if (!addresses.insert(config.link.address.text()).second) {
      throw Error(fmt::format(
          "Another machine has the address {}. If that one is gone, remove its folder from {}.",
          machine.address, arguments.folder));
    }
  };
  const std::optional<config::Config> model = earlier_of_service(arguments);
  for (const Machine& machine : added) {
    add(machine, model ? copy_of(*model, arguments, blanks, machine.name, machine.address)
                       : first_config(blanks, machine.name, machine.address));
  }
  if (model && model->timing.profile == config::TimingProfile::kFast) blanks.timing = "fast";
  if (keeper) add(*keeper, first_config_of_keeper(blanks, keeper->name));
  return texts;
}

Identity find_or_make_authority(const Arguments& arguments) {
  Path folder = arguments.folder;
  if (exists(folder / "ca.pem") || exists(folder / "ca.key")) {
    return {config::read_text_file(folder / "ca.pem", "the authority"),
            config::read_text_file(folder / "ca.key", "the authority's key")};
  }
  if (!earlier_configs(folder).empty()) {
    throw Error(
        fmt::format("A new machine needs the others' authority, so put it back as {} and {}.",
                    (folder / "ca.pem").string(), (folder / "ca.key").string()));
  }
  Identity authority = make_authority(arguments.blanks.service, arguments.days);
  write_new(folder / "ca.key", authority.key, kSecret);
  write_new(folder / "ca.pem", authority.certificate, kSecret);  // passes are made from it
  return authority;
}

// The fullest that any earlier machine has.
config::StorageMode earlier_storage(const Path& top) {
  config::StorageMode mode = config::StorageMode::kNone;
  for (const config::Config& earlier : earlier_configs(top))
    mode = std::max(mode, earlier.storage.mode);
  return mode;
}

std::string find_or_make_storage_key(const Path& top) {
  config::Storage storage;
  storage.key_file = top / kStorageKeyFile;
  if (!exists(storage.key_file)) {
    const auto has_key = [](const config::Config& earlier) { return earlier.storage.names_key(); };
    if (std::ranges::any_of(earlier_configs(top), has_key)) {
      throw Error(fmt::format("A new machine needs the others' storage key, so put it back as {}.",
                              storage.key_file.string()));
    }
    write_new(storage.key_file, config::make_storage_key_text(), kSecret);
  }
  config::load_storage_key(storage);  // so that one which is damaged is not handed on
  return config::read_text_file(storage.key_file, "the storage key");
}

bool is_this_machine(const config::Config& config) {
  ifaddrs* first = nullptr;
  or_throw(getifaddrs(&first), "list this machine's addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(each->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        ntohl(address->sin_addr.s_addr) == config.link.address.host.value) {
      return true;
    }
  }
  return false;
}

// Only the machine itself can seal its key. Gives the text of its settings.
std::string give_key(const Path& top, const config::Config& config, const std::string& text) {
  const Path folder = top / config.machine.name;
  const std::string key = find_or_make_storage_key(top);
  std::string sealed;
  try {
    if (is_this_machine(config)) sealed = seal_key(top / kStorageKeyFile);
  } catch (const Error& error) {
    fmt::print("{}\n", error.what());
  }
  if (sealed.empty()) {
    write_new(folder / kStorageKeyFile, key, kSecret);
    fmt::print("The key will lie beside the data on {}, until you run `abreast seal-key` there.\n",
               config.machine.name);
    return text;
  }
  write_new(folder / kSealedKeyFile, sealed, kSecret);
  write_new(folder / kDropInFile, drop_in_for(Path("/etc/abreast") / kSealedKeyFile), kPublic);
  fmt::print(
      "The key of {} is sealed to this machine's TPM. Copy {} into {} too, and run "
      "`systemctl daemon-reload`.\n",
      config.machine.name, (folder / kDropInFile).string(), kDropInFolder);
  return with_sealed_key({text, folder / "abreast.toml"});
}

void introduce_keeper(const config::Config& keeper, bool has_earlier_replicas) {
  const config::SocketAddress& address = keeper.link.address;
  fmt::print("{} is the third seat, at {}. It needs the package too, but runs no server.\n",
             keeper.machine.name, address.text());
  if (!wire::is_remote_host(address.host)) {
    fmt::print(
        "No other machine can reach it there. To put it elsewhere, give --keeper NAME=IP.\n");
  }
  if (has_earlier_replicas) {
    fmt::print("On each earlier machine, put keeper = \"{}\" under [service].\n", address.text());
  }
}

void init(Arguments arguments) {
  auto texts = make_configs(arguments);
  Path top = arguments.folder;
  auto config_of = [&](const std::string& name) {
    return config::parse_config({texts.at(name), top / name / "abreast.toml"});
  };
  const config::Config first = config_of(
      machine_from(arguments.machines.empty() ? arguments.keeper : arguments.machines.front(), "")
          .name);
  const std::optional<config::Config> model = earlier_of_service(arguments);
  if (!model && !first.is_keeper()) {
    fill_in_by_trial(arguments.blanks, first, arguments.client);
    texts = make_configs(arguments);
  }
  if (!exists(top)) or_throw(mkdir(top.c_str(), S_IRWXU), "create " + top.string());
  Identity authority = find_or_make_authority(arguments);
  const bool stores = arguments.blanks.stores();
  const bool needs_key = !first.storage.key_file.empty();
  if (needs_key) find_or_make_storage_key(top);
  if (model && !first.is_keeper()) say_what_was_copied(*model, arguments);
  for (const auto& [name, text] : texts) {
    Identity identity = make_machine_identity(authority, name, arguments.days);
    Path folder = top / name;
    or_throw(mkdir(folder.c_str(), S_IRWXU), "create " + folder.string());
    const config::Config config = config_of(name);
    write_new(folder / "abreast.toml",
              config.storage.key_file.empty() ? text : give_key(top, config, text), kPublic);
    write_new(folder / "ca.pem", authority.certificate, kSecret);
    write_new(folder / "link.pem", identity.certificate, kPublic);
    write_new(folder / "link.key", identity.key, kSecret);
    fmt::print("Copy {}/* to /etc/abreast on {}.\n", folder.string(), name);
    if (config.is_keeper()) introduce_keeper(config, model.has_value());
  }
  if (arguments.blanks.both_hear) {
    fmt::print("{}",
               arguments.blanks.routers.empty()
                   ? "Every port of that interface's network will hear the clients' requests.\n"
                   : "On each router, give `abreast overlay` a --machine for each machine.\n");
  }
  fmt::print("Keep {} safe and off the machines. It is needed only to add one.\n",
             (top / "ca.key").string());
  if (needs_key) {
    fmt::print("Keep {} safe too. Nothing that is stored can be read without it.\n",
               (top / kStorageKeyFile).string());
  }
  if (!stores) fmt::print("{}\n", admin::kRiskOfNoStorage);
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  Blanks& blanks = arguments->blanks;
  blanks.user = getpwnam(kPackagedUser) != nullptr ? kPackagedUser : config::Guest().user;
  CLI::App* command = app.add_subcommand(
      "init", "Writes a commented configuration, a certificate and keys for each machine");
  command->footer(
      "For example:\n"
      "  abreast init --service cards --address 198.18.0.10 --interface eth0 \\\n"
      "      --machine a=198.18.0.2 --machine b=198.18.0.3 --machine c=198.18.0.4 \\\n"
      "      --etcd http://198.18.0.4:2379 -- /usr/bin/memcached -U 0\n"
      "It runs the server briefly, as the doctor does, to find the folders of its data.\n"
      "With fewer than three machines it also writes a keeper, on etcd's machine.\n"
      "Nothing is ever overwritten. To add a machine, run it again with only that one: its file\n"
      "is then a copy of the others'.");
  auto add = [&](const char* name, auto& target, const char* type, const char* help) {
    return command->add_option(name, target, help)->type_name(type)->allow_extra_args(false);
  };
  CLI::Option* server =
      add_server_command(*command, blanks.command, "The server and its arguments, after --");
  add("--service", blanks.service, "NAME", "The service's name")->required();
  add("--address", blanks.address, "IP", "What clients connect to: an unused one")->required();
  CLI::Option* interface =
      add("--interface", blanks.interface, "NAME", "The one that faces the clients");
  add("--machine", arguments->machines, "NAME=IP", "A machine, and its own address: one for each")
      ->needs(server, interface);
  add("--keeper", arguments->keeper, "NAME=IP",
      "A third seat that runs no server; by default, with under three machines, on etcd's");
  add("--etcd", blanks.endpoints, "URL", "A member of etcd: one for each")->required();
  add("--gateway", blanks.gateway, "IP",
      "The clients' router, on that interface; by default its default route's");
  add("--router", blanks.routers, "IP", "On a routed network: the other end of the overlay");
  // What this and --timing gain, and why they are off, is beside their keys in config/config.h.
  CLI::Option* both_hear =
      command->add_flag("--both-hear,!--no-both-hear", blanks.both_hear,
                        "Shortens failovers, by having the network flood requests to every "
                        "machine. It is the default with both --router and --timing fast");
  add("--volume", blanks.volumes, "FOLDER",
      "Where the server changes or shares files: one for each")
      ->check([](const std::string& path) {
        return path.starts_with('/') ? "" : "It must be absolute";
      });
  add("--client", arguments->client, "COMMAND",
      "As for the doctor. The folders that the server then reads become volumes too");
  add("--user", blanks.user, "NAME", "Who the server runs as");
  add("--timing", blanks.timing, "PROFILE", "default, or fast for quiet machines: ask the doctor")
      ->check(CLI::IsMember({"default", "fast"}).description(""));
  CLI::Option* storage =
      add("--storage", blanks.storage, "MODE",
          "checkpoint, so that answers outlast a power cut, or none for memory only")
          ->capture_default_str()
          ->check(CLI::IsMember({"none", "checkpoint", "log", "fsync"}).description(""));
  add("--days", arguments->days, "DAYS", "How long the certificates last")
      ->capture_default_str()
      ->check(CLI::Range(1, 36500).description(""));
  add("--out", arguments->folder, "FOLDER", "Gets the authority, and a folder for each machine")
      ->capture_default_str();
  command->callback([arguments, command, both_hear, storage] {
    if (arguments->machines.empty() &&
        (arguments->keeper.empty() || earlier_configs(arguments->folder).empty()))
      throw Error("Give --machine for each machine, or --keeper to add one to those of --out.");
    // Short timeouts gain nothing unless the backup hears. A flat network may hold strangers.
    Blanks& given = arguments->blanks;
    if (both_hear->count() == 0) given.both_hear = !given.routers.empty() && given.timing == "fast";
    // A machine that is added stores as the earlier ones do.
    if (const Path top = arguments->folder; storage->count() == 0 && exists(top / "ca.pem")) {
      const config::StorageMode others = earlier_storage(top);
      if (others == config::StorageMode::kLog) given.storage = "log";
      if (others == config::StorageMode::kFsync) given.storage = "fsync";
      if (others == config::StorageMode::kNone && !earlier_configs(top).empty())
        given.storage = "none";
    }
    arguments->given = {"service.interface", "arbiter.endpoints", "storage.mode"};
    for (const auto& [option, key] : {std::pair{"--gateway", "service.gateway"},
                                      {"--router", "overlay.routers"},
                                      {"--timing", "timing.profile"},
                                      {"--user", "guest.user"}}) {
      if (command->count(option) != 0) arguments->given.insert(key);
    }
    if (both_hear->count() != 0 || given.both_hear) arguments->given.insert("service.both_hear");
    init(*arguments);
  });
}

}  // namespace abreast::cli
