#include "io/disk/store_thread.h"

#include <pthread.h>

#include "base/poll.h"
#include "base/vigil.h"

namespace abreast::disk {

StoreThread::StoreThread(const std::filesystem::path& folder, const store::Key& key,
                         const PointRules& rules, Duration spin, const Doorbell& doorbell)
    : doorbell_(doorbell),
      folder_(folder, Folder::MayBeFailing{}),
      points_(folder, rules),
      store_(folder_, key, {}, [this] { wakeup_.ring(); }),
      thread_([this, spin](const std::stop_token& stop) { run(spin, stop); }) {}

StoreThread::~StoreThread() {
  thread_.request_stop();
  wakeup_.ring();
}

void StoreThread::take_point(Occasion occasion) {
  points_.ask(occasion);
  wakeup_.ring();
}

void StoreThread::run(Duration spin, const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "store");
  folder_.before_removal = [this] { points_.await_links(); };
  store_.on_saved = [this](const store::SavedState& state) { points_.note(state); };
  std::array<pollfd, 1> watched{{{wakeup_.fd(), POLLIN}}};
  Vigil vigil(spin);
  for (uint64_t changes = 0; !stop.stop_requested();) {
    points_.heed_asking();
    const Time now = Clock::now();
    const Time next = store_.step(now);
    if (std::exchange(changes, store_.changes()) != changes) doorbell_.ring();
    if (next <= now) continue;
    vigil.wait([&] { return poll_until(watched, Time{}); }, [&] { poll_until(watched, next); });
    wakeup_.clear();
  }
}

}  // namespace abreast::disk
