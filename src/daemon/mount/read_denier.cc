#include "daemon/mount/read_denier.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <spawn.h>
#include <sys/fanotify.h>

#include <array>
#include <fstream>
#include <string>
#include <tuple>

#include "base/error.h"

namespace abreast::daemon {
namespace {

constexpr int kEvents = STDERR_FILENO + 1;
// The hook's threads have few descriptors, in a table of their own.
constexpr int kMostDescriptorsOfHook = 1024;
constexpr int kLookForMarkEveryMs = 1000;

// The mark goes with the file system: when that is unmounted everywhere, and no file is open.
bool has_mark() {
  std::ifstream lines(fmt::format("/proc/self/fdinfo/{}", kEvents));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("fanotify sdev:")) return true;
  }
  return false;
}

void deny(int file) {
  const fanotify_response response{.fd = file, .response = FAN_DENY};
  std::ignore = write(kEvents, &response, sizeof response);  // no reader may wait for it
}

}  // namespace

Descriptor start_read_denier(const Descriptor& events) {
  std::array<int, 2> ends{};
  or_throw(pipe2(ends.data(), O_CLOEXEC), "create a pipe");
  const Descriptor theirs(ends[0]);
  Descriptor ours(ends[1]);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, theirs.get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, events.get(), kEvents);
  posix_spawn_file_actions_addclosefrom_np(&files, kEvents + 1);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addchdir_np(&files, "/");
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::array<const char*, 3> words{"abreast", kReadDenierCommand, nullptr};
  errno = posix_spawn(nullptr, "/proc/self/exe", &files, &attributes,
                      const_cast<char**>(words.data()), environ);
  const int result = errno == 0 ? 0 : -1;
  posix_spawn_file_actions_destroy(&files);
  posix_spawnattr_destroy(&attributes);
  or_throw(result, "start the process that outlives the mount");
  return ours;
}

void deny_reads() {
  for (pollfd hook{STDIN_FILENO, POLLIN}; poll(&hook, 1, kLookForMarkEveryMs) <= 0;) {
    if (!has_mark()) return;
  }
  // The hook may have taken events that it never answered. Each is known by its file's descriptor.
  for (int file = 0; file < kMostDescriptorsOfHook; ++file) deny(file);
  for (pollfd events{kEvents, POLLIN}; has_mark(); poll(&events, 1, kLookForMarkEveryMs)) {
    // Linux itself denies a read whose file it can't open for the event.
    fanotify_event_metadata event{};
    if (read(kEvents, &event, sizeof event) == sizeof event) deny(Descriptor(event.fd).get());
  }
}

}  // namespace abreast::daemon
