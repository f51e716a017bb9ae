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
# The clients' router. Without it, a primary can't tell that it is cut off from its clients.
{witness}
# A replica without a backup has used up its one failure. "pause" releases nothing until it has one.
# when_alone = "serve"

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
# The only files that it writes to disk. Under systemd they must be in /var/log/abreast.
# logs = []
# The most that it may map. Untouched pages cost nothing.
# memory_mib = 8192

[outbound]
# Where the server may connect to. By default, nowhere.
# allow = ["198.19.0.1:8583"]

[http]
# The status page, /metrics and the health checks. They change nothing, and ask for no password.
# address = "127.0.0.1:7480"

[timing]
# Settings that could stall clients for over 2 s are refused.
# Silence after which the other replica is given up:
# peer_timeout_ms = 100
# A primary whose server is stuck for this long yields:
# guest_timeout_ms = 300
)";

}  // namespace

std::string first_config(const Blanks& blanks, const std::string& machine,
                         const std::string& link_address) {
  using namespace fmt::literals;
  // JSON's strings and arrays are also TOML's.
  auto value = [](const nlohmann::json& given) { return given.dump(); };
  std::string witness =
      blanks.witness.empty() ? "# witness = \"198.18.0.1\"" : "witness = " + value(blanks.witness);
  std::string overlay = blanks.routers.empty() ? "# [overlay]\n# routers = [\"198.18.3.254\"]"
                                               : "[overlay]\nrouters = " + value(blanks.routers);
  return fmt::format(kText, "machine"_a = value(machine), "service"_a = value(blanks.service),
                     "address"_a = value(blanks.address), "interface"_a = value(blanks.interface),
                     "witness"_a = witness, "overlay"_a = overlay, "link"_a = value(link_address),
                     "endpoints"_a = value(blanks.endpoints), "command"_a = value(blanks.command),
                     "user"_a = value(blanks.user));
}

}  // namespace abreast::cli
