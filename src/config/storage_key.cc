#include "config/storage_key.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sodium.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/descriptor.h"
#include "base/error.h"
#include "config/text_file.h"

namespace abreast::config {
namespace {

constexpr size_t kMaxOutputBytes = 4096;

StorageKey parse_key(std::string text, const std::string& source) {
  StorageKey key;
  size_t length = 0;
  const bool is_hex = sodium_hex2bin(key.bytes.data(), key.bytes.size(), text.data(), text.size(),
                                     " \t\r\n", &length, nullptr) == 0;
  sodium_memzero(text.data(), text.size());
  if (!is_hex || length != key.bytes.size()) {
    throw Error(fmt::format(
        "The storage key from {} must be 64 hexadecimal digits, as `abreast init` writes it.",
        source));
  }
  return key;
}

// A command in a shell is passed no credentials, but root can read those of the running unit.
Path credential_file(const std::string& name) {
  if (const char* folder = std::getenv("CREDENTIALS_DIRECTORY")) return Path(folder) / name;
  Path units = Path("/run/credentials/abreast.service") / name;
  if (access(units.c_str(), R_OK) == 0) return units;
  throw Error(fmt::format(
      "storage.key_credential names {0}, but systemd has passed no credentials, and no running "
      "abreast.service has it: give the unit {1}, or run this command by `systemd-run --pty "
      "--same-dir -p {1}`, or set CREDENTIALS_DIRECTORY.",
      name, fmt::format("LoadCredentialEncrypted={0}:/etc/abreast/{0}.cred", name)));
}

// The child leads a process group, and has the signals of a fresh process, and none of our input.
pid_t spawn(const std::vector<std::string>& command, const std::string& purpose, int output) {
  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  pid_t child = 0;
  const int error = posix_spawnp(&child, words[0], &files, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  errno = error;
  return or_throw(error == 0 ? child : -1, "run " + purpose + ", " + command[0]);
}

bool ends_within(pid_t child, Duration timeout) {
  const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, child, 0)));
  const Time deadline = Clock::now() + timeout;
  pollfd ended{process.get(), POLLIN, 0};
  while (Clock::now() < deadline) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    if (poll(&ended, 1, static_cast<int>(std::max<int64_t>(left.count(), 0))) > 0) return true;
  }
  return false;
}

}  // namespace

// A key fits in the pipe, so the output is read only once the command has ended.
std::string output_of(const std::vector<std::string>& command, const std::string& purpose,
                      Duration timeout) {
  std::array<int, 2> ends{};
  or_throw(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "make a pipe for " + purpose);
  const Descriptor source(ends[0]);
  const Descriptor sink(ends[1]);
  const pid_t child = spawn(command, purpose, sink.get());
  const bool has_ended = ends_within(child, timeout);
  if (!has_ended) kill(-child, SIGKILL);
  int status = 0;
  or_throw(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), "wait for " + purpose);
  if (!has_ended) {
    throw Error(fmt::format("{}, {}, did not end within {:g} s.", purpose, command[0],
                            std::chrono::duration<double>(timeout).count()));
  }
  if (status != 0) {
    throw Error(fmt::format("{}, {}, failed with {} {}.", purpose, command[0],
                            WIFEXITED(status) ? "exit status" : "signal",
                            WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status)));
  }
  std::string text(kMaxOutputBytes, '\0');
  text.resize(std::max<ssize_t>(read(source.get(), text.data(), text.size()), 0));
  drop_byte_order_mark(text);
  return text;
}

StorageKey::~StorageKey() { sodium_memzero(bytes.data(), bytes.size()); }

std::string make_storage_key_text() {
  StorageKey key;
  randombytes_buf(key.bytes.data(), key.bytes.size());
  return fmt::format("{:02x}\n", fmt::join(key.bytes, ""));
}

StorageKey load_storage_key(const Storage& storage, Duration timeout) {
  if (!storage.key_command.empty()) {
    const std::string purpose = "storage.key_command";
    return parse_key(output_of(storage.key_command, purpose, timeout), purpose);
  }
  const Path file =
      storage.key_credential.empty() ? storage.key_file : credential_file(storage.key_credential);
  if (file.empty()) {
    throw Error(
        "There is no storage key: set storage.key_file, key_credential or key_command. A replica "
        "needs one without storage too, to seal what a keeper holds.");
  }
  return parse_key(read_text_file(file, "the storage key"), file.string());
}

}  // namespace abreast::config
