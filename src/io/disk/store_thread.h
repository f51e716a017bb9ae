// A store in a real folder, with the thread that waits for its disk.
#pragma once

#include "base/doorbell.h"
#include "io/disk/folder.h"
#include "io/disk/point_taker.h"
#include "protocol/store/store.h"

namespace abreast::disk {

class StoreThread {
 public:
  // `doorbell` is rung when the store's status changes, and must outlive it. Throws Error if
  // another process has the folder. One that can't be made or opened is a disk that is failing.
  StoreThread(const std::filesystem::path& folder, const store::Key& key, const PointRules& rules,
              Duration spin, const Doorbell& doorbell);
  ~StoreThread();

  store::Store& store() { return store_; }
  PointTaker& points() { return points_; }
  // For any thread: see PointTaker::ask().
  void take_point(Occasion occasion);

 private:
  void run(Duration spin, const std::stop_token& stop);

  const Doorbell& doorbell_;
  Doorbell wakeup_;
  Folder folder_;
  PointTaker points_;
  store::Store store_;
  std::jthread thread_;
};

}  // namespace abreast::disk
