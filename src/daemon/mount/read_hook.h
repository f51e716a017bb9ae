// Has Linux drop what it has cached of a volume's file, and learn its size, before each read.
//
// sendfile and splice ask a FUSE file system nothing if the page cache will do. But every kind of
// read first waits for fanotify's permission. Linux opens the file for each such event, which drops
// its pages, and a thread here then asks for its status, unless the read will come anyway.
// journal/bugs/671-sendfile-read-a-stale-volume.md
#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "io/mount/mount_table.h"

namespace abreast::daemon {

class ReadHook {
 public:
  // The volume's requests must be answered until it is unmounted, or this is destroyed. Its threads
  // ask for the root's mode, open and close files, and ask for their status.
  ReadHook(const std::filesystem::path& volume, io::MountId mount);

  // Of the one that asks for the root's mode.
  pid_t thread_id() const { return thread_id_; }

 private:
  void run(const std::stop_token& stop, const std::filesystem::path& volume, io::MountId mount);

  std::atomic<pid_t> thread_id_ = -1;
  std::jthread thread_;
};

}  // namespace abreast::daemon
