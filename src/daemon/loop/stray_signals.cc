#include "daemon/loop/stray_signals.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

namespace abreast::daemon {
namespace {

constexpr Duration kBetweenLines = 250ms;  // about one signal
// libc keeps this one for cancelling threads, and lets nobody block it or name it.
constexpr int kCancellingSignal = 32;

sigset_t stray_set() {
  sigset_t set;
  sigfillset(&set);
  for (int expected : {SIGTERM, SIGCHLD, SIGCONT, SIGWINCH}) sigdelset(&set, expected);
  return set;
}

std::string describe(int signal, pid_t sender) {
  const char* name = sigabbrev_np(signal);
  return fmt::format("Signal {} ({}{}) from {}", signal, name != nullptr ? "SIG" : "",
                     name != nullptr ? name : "real-time",
                     sender != 0 ? fmt::format("process {}", sender) : "outside");
}

void log_stray_signals(const std::stop_token& stop) {
  const sigset_t set = stray_set();
  std::array<Time, NSIG> quiet_until{};
  for (siginfo_t details{}; !stop.stop_requested();) {
    int signal = sigwaitinfo(&set, &details);
    if (signal < 0 || stop.stop_requested()) continue;
    if (signal == SIGINT) {
      kill(getpid(), SIGTERM);
    } else if (Clock::now() >= quiet_until[signal]) {
      quiet_until[signal] = Clock::now() + kBetweenLines;
      spdlog::warn("{} was ignored. SIGTERM stops this replica in good order.",
                   describe(signal, details.si_code <= 0 ? details.si_pid : 0));
    }
  }
}

}  // namespace

void StraySignals::block() {
  const sigset_t set = stray_set();
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  std::array<uintptr_t, 4> ignore = {reinterpret_cast<uintptr_t>(SIG_IGN)};
  syscall(SYS_rt_sigaction, kCancellingSignal, ignore.data(), nullptr, sizeof(uint64_t));
}

StraySignals::StraySignals() : thread_(log_stray_signals) {}

StraySignals::~StraySignals() {
  thread_.request_stop();
  pthread_kill(thread_.native_handle(), SIGHUP);
}

void GuestSignalLog::look(launch::GuestProcess& guest, Time now) {
  if (now < next_look_) return;
  next_look_ = now + kBetweenLines;
  for (auto [signal, sender] : guest.take_stray_signals()) {
    spdlog::warn("{} to the guest was ignored: the server gets no signal from outside.",
                 describe(signal, sender));
  }
}

}  // namespace abreast::daemon
