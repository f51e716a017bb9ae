#include "io/disk/keeper_threads.h"

#include <pthread.h>

#include "base/poll.h"
#include "protocol/store/memory_disk.h"

namespace abreast::disk {
namespace {

// Commits wait while a file in memory is freed.
constexpr store::Tuning kInMemory{.segment_bytes = 4 << 20};

std::unique_ptr<store::Disk> make_disk(const std::optional<std::filesystem::path>& folder,
                                       const char* name) {
  if (folder) return std::make_unique<Folder>(*folder / name, Folder::MayBeFailing{});
  auto memory = std::make_unique<store::MemoryDisk>();
  memory->is_volatile = true;
  return memory;
}

// A segment that reuses a file takes all of that file's room, however little it holds.
store::Tuning tuning_for(const KeeperThreads::Setup& setup) {
  constexpr uint64_t kLeastSegmentsInRoom = 16;
  store::Tuning tuning = setup.folder ? store::Tuning{} : kInMemory;
  tuning.segment_bytes = std::min(tuning.segment_bytes, setup.room_bytes / kLeastSegmentsInRoom);
  return tuning;
}

}  // namespace

KeeperThreads::KeeperThreads(const Setup& setup)
    : promise_disk_(make_disk(setup.folder, "promise")),
      log_disk_(make_disk(setup.folder, "kept")),
      keeping_({.promise_disk = *promise_disk_,
                .log_disk = *log_disk_,
                .key = setup.key,
                .store = setup.store,
                .own_address = setup.own_address,
                .room_bytes = setup.room_bytes,
                .tuning = tuning_for(setup),
                .send = setup.send,
                .wake_keeper = [this] { wake_keeper_.ring(); },
                .wake_sender = [this] { wake_sender_.ring(); },
                .wake_node = [&doorbell = setup.doorbell] { doorbell.ring(); }}),
      keeper_([this](const std::stop_token& stop) {
        run("keeper", &store::Keeping::step_keeper, wake_keeper_, stop);
      }),
      sender_([this](const std::stop_token& stop) {
        run("tail", &store::Keeping::step_sender, wake_sender_, stop);
      }) {}

KeeperThreads::~KeeperThreads() {
  keeper_.request_stop();
  sender_.request_stop();
  wake_keeper_.ring();
  wake_sender_.ring();
}

void KeeperThreads::run(const char* name, Time (store::Keeping::*step)(Time), Doorbell& wakeup,
                        const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), name);
  std::array<pollfd, 1> watched{{{wakeup.fd(), POLLIN}}};
  while (!stop.stop_requested()) {
    const Time now = Clock::now();
    const Time next = (keeping_.*step)(now);
    if (next > now && poll_until(watched, next)) wakeup.clear();
  }
}

}  // namespace abreast::disk
