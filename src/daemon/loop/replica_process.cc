#include "daemon/loop/replica_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <sstream>

#include "base/error.h"
#include "daemon/admin/admin_socket.h"
#include "io/log/process_log.h"

namespace abreast::daemon {

constexpr size_t kMaxLastWordsBytes = 1024;
constexpr size_t kServiceWord = 4;  // of a replica's command

config::Path replica_socket(const config::Config& config) {
  if (!config.fleet.copy_socket.empty()) return config.fleet.copy_socket;
  return config::Path(config.machine.admin_socket).concat(config.in_fleet() ? ".replica" : "");
}

std::string encode_order(const ReplicaOrder& order) {
  return fmt::format("order {} {:d}", order.join_epoch, order.leave);
}

std::optional<ReplicaOrder> decode_order(const std::string& command) {
  std::string word;
  ReplicaOrder order;
  std::istringstream words(command);
  if (!(words >> word >> order.join_epoch >> order.leave) || word != "order") return std::nullopt;
  return order;
}

ReplicaProcess::ReplicaProcess(const config::Path& program, const config::Path& file,
                               std::string service, const Credentials& credentials,
                               const config::Path& copy_socket)
    : file_(file),
      service_(std::move(service)),
      last_usable_(credentials.settings),
      last_words_(or_throw(memfd_create("last-words", MFD_CLOEXEC), "create a memfd")) {
  std::string agent = std::to_string(getpid());
  std::array<const char*, 8> words{program.c_str(),
                                   "replica",
                                   "--",
                                   file.c_str(),
                                   service_.c_str(),
                                   agent.c_str(),
                                   copy_socket.empty() ? nullptr : copy_socket.c_str()};
  const Descriptor handed = memory_file_with(encode_credentials(credentials));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, handed.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, last_words_.get(), STDOUT_FILENO);
  int error = posix_spawn(&pid_, program.c_str(), &actions, nullptr,
                          const_cast<char* const*>(words.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  or_throw(-error, "run " + program.string());
}

bool ReplicaProcess::has_old_settings() const {
  return config::digest_of_settings(file_, service_, last_usable_) != settings_;
}

ReplicaProcess::ReplicaProcess(std::string service, Descriptor pidfd)
    : service_(std::move(service)), adopted_(std::move(pidfd)) {}

// It may be stalled, so it is asked nothing.
std::unique_ptr<ReplicaProcess> ReplicaProcess::adopt(const config::Path& socket) {
  const std::optional<pid_t> pid = admin::server_at(socket);
  if (!pid) return nullptr;
  Descriptor pidfd(static_cast<int>(or_throw(syscall(SYS_pidfd_open, *pid, 0), "adopt a replica")));
  std::ifstream command(fmt::format("/proc/{}/cmdline", *pid));
  std::array<std::string, kServiceWord + 1> words;
  for (std::string& word : words) std::getline(command, word, '\0');
  if (words[1] != "replica") return nullptr;
  return std::unique_ptr<ReplicaProcess>(new ReplicaProcess(words[kServiceWord], std::move(pidfd)));
}

void ReplicaProcess::ask_to_stop() const {
  if (!adopted_) kill(pid_, SIGTERM);  // the other had one as its agent ended
}

void ReplicaProcess::kill_copy() const { kill(pid_, SIGKILL); }

std::optional<std::string> ReplicaProcess::ending() {
  if (adopted_) {
    pollfd exit{adopted_.get(), POLLIN};
    return poll(&exit, 1, 0) == 1 ? std::optional<std::string>("") : std::nullopt;
  }
  int status = 0;
  if (waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  if (status == 0) return "";
  if (WIFSIGNALED(status)) {
    return fmt::format("The replica was killed by signal {}.", WTERMSIG(status));
  }
  std::string words(kMaxLastWordsBytes, '\0');
  words.resize(std::max<ssize_t>(pread(last_words_.get(), words.data(), words.size(), 0), 0));
  if (!words.empty()) return words;
  return fmt::format("The replica exited with status {}.", WEXITSTATUS(status));
}

std::optional<Credentials> take_agents_credentials() {
  std::string text(std::max<off_t>(lseek(STDIN_FILENO, 0, SEEK_END), 0), '\0');
  text.resize(std::max<ssize_t>(pread(STDIN_FILENO, text.data(), text.size(), 0), 0));
  const Descriptor nothing(or_throw(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
  or_throw(dup2(nothing.get(), STDIN_FILENO), "close the standard input");
  return decode_credentials(text);
}

void be_replica_process(pid_t agent, const std::function<void()>& body) {
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (getppid() != agent) _exit(1);
  int status = 0;
  try {
    body();
  } catch (const std::exception& error) {
    dprintf(STDOUT_FILENO, "%s", error.what());
    status = 1;
  }
  io::drain_process_log();
  _exit(status);
}

}  // namespace abreast::daemon
