#include "daemon/mount/read_hook.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/fanotify.h>
#include <sys/stat.h>

#include <condition_variable>
#include <mutex>

#include "base/error.h"
#include "daemon/mount/caller.h"
#include "daemon/mount/mount_point.h"

namespace abreast::daemon {
namespace {

// Each is a thread, which may wait a round trip.
constexpr size_t kReadsAtOnce = 8;

Descriptor ask_for_events(const std::filesystem::path& volume, io::MountId mount) {
  Descriptor events(or_throw(fanotify_init(FAN_CLASS_CONTENT | FAN_REPORT_TID |
                                               FAN_UNLIMITED_QUEUE | FAN_NONBLOCK | FAN_CLOEXEC,
                                           O_RDONLY | O_CLOEXEC),
                             "start fanotify"));
  const Descriptor root(or_throw(open(volume.c_str(), O_PATH | O_CLOEXEC), "find the volume"));
  struct statx status {};
  statx(root.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
  if (status.stx_mnt_id != mount) throw Error("Another mount has hidden the volume.");
  or_throw(fanotify_mark(events.get(), FAN_MARK_ADD | FAN_MARK_FILESYSTEM, FAN_ACCESS_PERM,
                         root.get(), "."),
           "have fanotify report its reads");
  return events;
}

// Linux passes a status on but doesn't keep it, if it has kept another since it asked. That other
// one may be older. A size that is too large does no harm, since the read then comes to the mount.
void learn_size(const Descriptor& file) {
  struct statx told {};
  struct statx kept {};
  for (uint64_t least = UINT64_MAX; kept.stx_size < least;) {
    if (statx(file.get(), "", AT_EMPTY_PATH, STATX_SIZE, &told) != 0 ||
        statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &kept) != 0) {
      return;
    }
    least = std::min<uint64_t>(least, told.stx_size);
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

void run(const std::stop_token& stop, const std::filesystem::path& volume, io::MountId mount) {
  let_thread_use_volumes();
  try {
    const Descriptor events = ask_for_events(volume, mount);
    const Descriptor stopped(or_throw(eventfd(0, EFD_CLOEXEC), "create an eventfd"));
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

}  // namespace

ReadHook::ReadHook(const std::filesystem::path& volume, io::MountId mount)
    : thread_(run, volume, mount) {}

}  // namespace abreast::daemon
