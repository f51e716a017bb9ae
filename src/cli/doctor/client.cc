#include "cli/doctor/client.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/in.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/wait.h>

#include <bit>
#include <future>

#include "base/error.h"

namespace abreast::doctor {
namespace {

constexpr const char* kMakeNetwork =
    "make a network for the client, which takes root and /dev/net/tun";

// Moves the calling thread to a new network, which has a loopback and a tunnel to `service`.
Descriptor enter_new_network(wire::Ipv4Address service) {
  or_throw(unshare(CLONE_NEWNET), kMakeNetwork);
  Descriptor tunnel(or_throw(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), kMakeNetwork));
  const Descriptor control(or_throw(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), kMakeNetwork));
  ifreq form{.ifr_ifrn = {"doctor"}, .ifr_ifru = {.ifru_flags = IFF_TUN | IFF_NO_PI}};
  or_throw(ioctl(tunnel.get(), TUNSETIFF, &form), kMakeNetwork);
  for (auto [request, address] :
       {std::pair(SIOCSIFADDR, kClientAddress), {SIOCSIFDSTADDR, service}}) {
    form.ifr_addr = std::bit_cast<sockaddr>(sockaddr_in{AF_INET, 0, {htonl(address.value)}});
    or_throw(ioctl(control.get(), request, &form), kMakeNetwork);
  }
  for (ifreq each : {form, ifreq{.ifr_ifrn = {"lo"}}}) {
    each.ifr_flags = IFF_UP;
    or_throw(ioctl(control.get(), SIOCSIFFLAGS, &each), kMakeNetwork);
  }
  return tunnel;
}

pid_t spawn_shell(const std::string& script) {
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  const std::array<const char*, 4> words{"/bin/sh", "-c", script.c_str(), nullptr};
  pid_t pid = 0;
  const int failure =
      posix_spawn(&pid, words[0], &actions, &attributes, const_cast<char**>(words.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  posix_spawnattr_destroy(&attributes);
  errno = failure;
  return or_throw(failure == 0 ? pid : -1, "start the client");
}

}  // namespace

Client::Client(const std::string& command, wire::Ipv4Address service, uint16_t port) {
  std::async(std::launch::async, [&] {
    tunnel_ = enter_new_network(service);
    pid_ = spawn_shell(fmt::format("export HOST={} PORT={}; {}", service.text(), port, command));
  }).get();
}

Client::~Client() {
  kill(-pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

// It is left unreaped, so that its group's number stays its own.
std::optional<int> Client::exit_status() const {
  siginfo_t end{};
  if (waitid(P_PID, pid_, &end, WEXITED | WNOHANG | WNOWAIT) != 0 || end.si_pid == 0)
    return std::nullopt;
  return end.si_status + (end.si_code == CLD_EXITED ? 0 : 128);
}

Bytes Client::read() {
  return Bytes(packet_).first(std::max<ssize_t>(::read(fd(), packet_.data(), packet_.size()), 0));
}

void Client::write(Bytes packet) const {
  [[maybe_unused]] const ssize_t may_be_lost = ::write(fd(), packet.data(), packet.size());
}

}  // namespace abreast::doctor
