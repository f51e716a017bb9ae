// A process's store::Keeping, with its folder and its two threads.
#pragma once

#include "base/doorbell.h"
#include "io/disk/folder.h"
#include "protocol/store/keeping.h"

namespace abreast::disk {

class KeeperThreads {
 public:
  // All that it refers to must outlive it. The rest is as in store::Keeping::Setup.
  struct Setup {
    // It has the folders `promise` and `kept`. Without one, both are in memory.
    std::optional<std::filesystem::path> folder;
    store::Key key{};
    store::Store* store = nullptr;
    std::string own_address;
    uint64_t room_bytes = UINT64_MAX;
    store::Send send;
    const Doorbell& doorbell;  // rung when a status changes
  };

  // Throws Error if another process has the folder. One that can't be made is a disk that is
  // failing.
  explicit KeeperThreads(const Setup& setup);
  ~KeeperThreads();

  store::Keeping& keeping() { return keeping_; }

 private:
  void run(const char* name, Time (store::Keeping::*step)(Time), Doorbell& wakeup,
           const std::stop_token& stop);

  Doorbell wake_keeper_;
  Doorbell wake_sender_;
  const std::unique_ptr<store::Disk> promise_disk_;
  const std::unique_ptr<store::Disk> log_disk_;
  store::Keeping keeping_;
  std::jthread keeper_;
  std::jthread sender_;
};

}  // namespace abreast::disk
