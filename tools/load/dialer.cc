#include "load/dialer.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <random>

#include "base/error.h"

namespace abreast::load {
namespace {

// Some of the kernel's own range is left for other clients.
constexpr uint32_t kFirstPort = 10'000;
constexpr uint32_t kPortCount = 50'000;

}  // namespace

Dialer::Dialer(const Options& options, uint32_t worker)
    : options_(options),
      port_count_(kPortCount / options.workers),
      first_port_(kFirstPort + worker * port_count_),
      // Not from the seed: a repeated run should not meet the last one's ports in TIME_WAIT.
      turn_(std::random_device()()) {}

Call Dialer::dial(const sockaddr_in* preferred) {
  if (preferred != nullptr) {
    if (auto call = dial_from(*preferred)) return std::move(*call);
  }
  size_t addresses = options_.sources.size();
  for (size_t tries = 0; tries < addresses * port_count_; ++tries) {
    ++turn_;
    uint16_t port = htons(first_port_ + turn_ / addresses % port_count_);
    if (port == options_.server.sin_port) continue;  // On loopback it could connect to itself.
    if (auto call = dial_from({AF_INET, port, options_.sources[turn_ % addresses]})) {
      return std::move(*call);
    }
  }
  throw Error("Every source port is taken or in TIME_WAIT: give more --source addresses.");
}

std::optional<Call> Dialer::dial_from(const sockaddr_in& source) const {
  Descriptor socket(
      or_throw(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "create a client socket"));
  int on = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);

  int bound = bind(socket.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source);
  if (bound < 0 && errno == EADDRINUSE) return std::nullopt;
  or_throw(bound, "use a source address");

  const auto* server = reinterpret_cast<const sockaddr*>(&options_.server);
  bool started = connect(socket.get(), server, sizeof options_.server) == 0 || errno == EINPROGRESS;
  int error = started ? 0 : errno;
  if (error == EADDRNOTAVAIL) return std::nullopt;
  return Call{std::move(socket), source, error};
}

}  // namespace abreast::load
