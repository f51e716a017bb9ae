#include "daemon/mount/read_hook.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/fanotify.h>

#include <condition_variable>
#include <mutex>

#include "base/error.h"
#include "daemon/mount/cached_file.h"
#include "daemon/mount/caller.h"
#include "daemon/mount/mount_point.h"
#include "daemon/mount/read_denier.h"

namespace abreast::daemon {
namespace {

// Each is a thread, which may wait a round trip.
constexpr size_t kReadsAtOnce = 8;

Descriptor ask_for_events(const std::filesystem::path& volume, io::MountId mount) {
  Descriptor events(or_throw(fanotify_init(FAN_CLASS_CONTENT | FAN_REPORT_TID |
                                               FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
                                           O_RDONLY | O_CLOEXEC),
                             "start fanotify"));
  const Descriptor root = open_root(volume, mount, O_PATH);
  if (!root) throw Error("Another mount has hidden the volume.");
  or_throw(fanotify_mark(events.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_ACCESS_PERM,
                         root.get(), "."),
           "have fanotify report its reads");
  return events;
}

Descriptor try_to_start_denier(const Descriptor& events, const std::filesystem::path& volume) {
  try {
    return start_read_denier(events);
  } catch (const Error& error) {
    spdlog::error("In {}, sendfile and splice will give stale bytes once this mount has ended. {}",
                  volume.string(), error.what());
    return {};
  }
}

// Linux passes a status on but doesn't keep it, if it has kept another since it asked. That other
// one may be older. A size that is too large does no harm, since the read then comes to the mount.
void learn_size(const Descriptor& file) {
  for (int64_t least = INT64_MAX, kept = 0; kept < least;) {
    const std::optional<int64_t> told = ask_for_size(file);
    if (!told) return;
    least = std::min(least, *told);
    kept = last_known_size(file).value_or(least);
  }
}

void permit_reads(const Descriptor& events, const Descriptor& stopped) {
  std::array<pollfd, 2> waits{{{events.get(), POLLIN}, {stopped.get(), POLLIN}}};
  while (poll(waits.data(), waits.size(), -1), waits.back().revents == 0) {
    fanotify_event_metadata event{};
    if (read(events.get(), &event, sizeof event) != sizeof event) continue;
    const Descriptor file(event.fd);
    if (!Caller::await(event.pid).reads_directly()) learn_size(file);
    const fanotify_response response{.fd = file.get(), .response = FAN_ALLOW};
    std::ignore =
        write(events.get(), &response, sizeof response);  // the reader may have been killed
  }
}

}  // namespace

void ReadHook::run(const std::stop_token& stop, const std::filesystem::path& volume,
                   io::MountId mount) {
  thread_id_ = gettid();
  let_thread_use_volumes();
  try {
    const Descriptor events = ask_for_events(volume, mount);
    const Descriptor stopped(or_throw(eventfd(0, EFD_CLOEXEC), "create an eventfd"));
    const Descriptor denier = try_to_start_denier(events, volume);
    std::array<std::jthread, kReadsAtOnce> threads;
    for (std::jthread& thread : threads)
      thread = std::jthread(permit_reads, std::cref(events), std::cref(stopped));
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait(lock, stop, [] { return false; });
    eventfd_write(stopped.get(), 1);
  } catch (const Error& error) {
    spdlog::error("In {}, sendfile and splice will see other machines' writes late. {}",
                  volume.string(), error.what());
  }
}

ReadHook::ReadHook(const std::filesystem::path& volume, io::MountId mount)
    : thread_([=, this](const std::stop_token& stop) { run(stop, volume, mount); }) {}

}  // namespace abreast::daemon
