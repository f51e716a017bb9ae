// Fills a shadow of zeros with the store's checkpoint, on a thread of its own, ahead of a join.
#pragma once

#include <thread>

#include "protocol/store/journal.h"
#include "protocol/store/store.h"

namespace abreast::daemon {

// Nothing else may touch the shadow until stop() has returned, or this is destroyed.
class Preloader {
 public:
  // Both must outlive it. If it fails, the join only takes longer.
  Preloader(store::Store& store, MutableBytes shadow, Duration spin);

  // Waits for one read at most.
  void stop() { thread_ = {}; }
  // After stop(). If the shadow has all of the checkpoint, the new `journal` goes on from that, and
  // writes no base.
  void hand_over(store::Journal& journal);

 private:
  struct Loaded {
    checkpoint::Extents extents;
    uint64_t log_bytes = 0;
    store::Connections connections;
  };

  void run(MutableBytes shadow, Duration spin, const std::stop_token& stop);

  store::Store& store_;
  const uint64_t log_ = store_.open_log();
  std::optional<Loaded> loaded_;
  std::jthread thread_;
};

}  // namespace abreast::daemon
