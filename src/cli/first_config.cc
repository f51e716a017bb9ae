#include "cli/first_config.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace abreast::cli {
namespace {

constexpr const char* kText =
    R"(# One machine of an Abreast pair. The others' files differ only in [machine] and [link].
# A key that is commented out shows its default, or an example. Every key is described in
# /usr/share/doc/abreast/docs/configuration.md. After a change, run `abreast check`.

[machine]
name = {machine}
# Whoever can open this socket can give commands.
admin_socket = "/run/abreast/admin.sock"

[service]
# Names the pair's record in etcd.
name = {service}
# What clients connect to. No machine's kernel may have this address.
address = {address}
# The interface that faces the clients.
interface = {interface}
# The third seat, if that is no spare. It holds answers while this machine has no backup.
{keeper}
# The clients' router, or a VRRP pair's virtual address. Each replica probes it, to know that it can
# reach the clients. Without it, they probe a neighbour that has asked for the service.
{gateway}
# Lower it if a tunnel on the way to clients has a small MTU and its ICMP is lost: that MTU less 40.
# mss = 1460
# A replica without a backup has used up its one failure. "pause" releases nothing until it has one.
# when_alone = "serve"
# The backup hears the clients too, and replays what a failed primary took with it. The network then
# floods their requests: to every port of a flat one, or to each `abreast overlay --machine`.
{both_hear}

# Only on a network that can't move an address by ARP: service.interface is then made as a VXLAN
# to these routers, each of which runs `abreast overlay`.
{overlay}

[link]
# This machine listens here for the other replica.
address = {link}
certificate = "link.pem"
key = "link.key"
# Any holder of a certificate from this authority may join, and sees all that the server holds.
authority = "ca.pem"

[arbiter]
# The members of etcd. A takeover waits for their leader, so give them a short election timeout.
endpoints = {endpoints}

[guest]
# The server. It and its libraries must be the same on every machine.
command = {command}
user = {user}
# Nothing else is inherited.
# environment = ["NAME=value"]
# The folders whose files it changes, reads as it serves, or shares with others. Each is filled from
# the disk when the service starts empty, and is then the service's. It can only read the rest.
{volumes}
# Its logs, which each machine appends to on its own disk.
# Under systemd they must be in /var/log/abreast.
# logs = []
# Over 1, it may fork. See /usr/share/doc/abreast/docs/processes.md.
{processes}
# The most that it may map. Untouched pages cost nothing.
# memory_mib = 8192
# The most that its volumes and its own files may hold, which are kept in memory.
# files_mib = 4096

[storage]
# With "checkpoint", every answer waits until it is on disk, encrypted, and so outlasts a power cut.
# With "none" the state is in memory only. See /usr/share/doc/abreast/docs/storage.md.
# The key also seals what another seat keeps, so it is needed in either mode.
{storage}
# Or, in place of key_file, so that the key need not lie on the same disk (see `abreast seal-key`):
# key_credential = "storage-key"
# key_command = ["/usr/local/bin/fetch-key"]
# folder = "/var/lib/abreast/store"

[outbound]
# Where the server may connect to, and send UDP to. By default, nowhere.
# allow = ["198.19.0.1:8583"]
# The server's resolver asks these, in the place of those in /etc/resolv.conf.
# name_servers = ["198.19.0.53"]

[http]
# The status page, /metrics and the health checks. They change nothing, and ask for no password.
# address = "127.0.0.1:7480"

[timing]
# "fast" notices a dead machine five times sooner, but takes a pause of 18 ms for a death. Use it if
# `abreast doctor` advises it on every machine. The keys below override it.
{timing}
# Settings that could stall clients for over 2 s are refused.
# Silence after which the other replica is given up, in the default profile:
# peer_timeout_ms = 100
# A primary whose server is stuck for this long steps down:
# guest_timeout_ms = 300
)";

constexpr const char* kKeepersText =
    R"(# The keeper of an Abreast pair. It runs no server. It votes, and while the pair lacks a replica it
# holds the other's changes, which it has no key to read. See
# /usr/share/doc/abreast/docs/deployment.md. After a change, run `abreast check`.

[machine]
name = {machine}
role = "keeper"
admin_socket = "/run/abreast/admin.sock"

[service]
name = {service}
address = {address}

[link]
# The replicas call it here, by any network. Their files have this as service.keeper.
address = {link}
certificate = "link.pem"
key = "link.key"
authority = "ca.pem"

[arbiter]
endpoints = {endpoints}

[storage]
# As the replicas have it. With "none" it keeps all in memory.
mode = {storage}
# Mount a disk that etcd doesn't use at /var/lib/abreast, or each will wait for the other's syncs.
# folder = "/var/lib/abreast/store"
# The most that it keeps, which may need to be 3.25 times the server's memory. By default it is half
# of that disk, or of this machine's memory.
# keeper_mib = 20480

[http]
# address = "127.0.0.1:7480"

[timing]
# As the replicas have it.
{timing}
)";

// JSON's strings and arrays are also TOML's.
std::string value(const nlohmann::json& given) { return given.dump(); }

std::string timing_of(const Blanks& blanks) {
  return (blanks.timing == "default" ? "# profile = " : "profile = ") + value(blanks.timing);
}

}  // namespace

std::string first_config_of_keeper(const Blanks& blanks, const std::string& machine) {
  using namespace fmt::literals;
  return fmt::format(kKeepersText, "machine"_a = value(machine),
                     "service"_a = value(blanks.service), "address"_a = value(blanks.address),
                     "link"_a = value(blanks.keeper), "endpoints"_a = value(blanks.endpoints),
                     "storage"_a = value(blanks.storage), "timing"_a = timing_of(blanks));
}

std::string first_config(const Blanks& blanks, const std::string& machine,
                         const std::string& link_address) {
  using namespace fmt::literals;
  std::string gateway =
      blanks.gateway.empty() ? "# gateway = \"198.18.0.1\"" : "gateway = " + value(blanks.gateway);
  std::string overlay = blanks.routers.empty() ? "# [overlay]\n# routers = [\"198.18.3.254\"]"
                                               : "[overlay]\nrouters = " + value(blanks.routers);
  std::string volumes = blanks.volumes.empty() ? "# volumes = [\"/srv/cards\"]"
                                               : "volumes = " + value(blanks.volumes);
  std::string processes = fmt::format("{}max_processes = {}", blanks.max_processes > 1 ? "" : "# ",
                                      blanks.max_processes);
  std::string keeper =
      blanks.keeper.empty() ? "# keeper = \"198.18.2.1:7400\"" : "keeper = " + value(blanks.keeper);
  std::string storage =
      "mode = " + value(blanks.storage) + "\nkey_file = " + value(kStorageKeyFile);
  return fmt::format(kText, "machine"_a = value(machine), "service"_a = value(blanks.service),
                     "address"_a = value(blanks.address), "interface"_a = value(blanks.interface),
                     "gateway"_a = gateway, "overlay"_a = overlay, "link"_a = value(link_address),
                     "endpoints"_a = value(blanks.endpoints), "command"_a = value(blanks.command),
                     "user"_a = value(blanks.user), "volumes"_a = volumes,
                     "processes"_a = processes,
                     "both_hear"_a = blanks.both_hear ? "both_hear = true" : "# both_hear = false",
                     "timing"_a = timing_of(blanks), "storage"_a = storage, "keeper"_a = keeper);
}

}  // namespace abreast::cli
