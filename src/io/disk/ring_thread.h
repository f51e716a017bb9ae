// The input log's ring in a store's folder, with the thread that waits for its disk.
#pragma once

#include <filesystem>
#include <thread>

#include "base/descriptor.h"
#include "base/doorbell.h"
#include "protocol/store/input_ring.h"

namespace abreast::disk {

// Whoever writes to it must hold the Folder's lock.
class RingFile final : public store::RingDisk {
 public:
  explicit RingFile(const std::filesystem::path& folder) : folder_(absolute(folder)) {}

  Buffer read(const std::string& name) override;
  void remove(const std::string& name) override;
  void open(const std::string& name, uint64_t bytes) override;
  void write(uint64_t offset, Bytes bytes) override;
  void sync() override;

 private:
  const std::filesystem::path folder_;
  std::string path_;
  Descriptor file_;
};

class RingThread {
 public:
  // `doorbell` is rung after each of the ring's steps, and must outlive it.
  RingThread(const std::filesystem::path& folder, const store::Key& key, const Doorbell& doorbell);
  ~RingThread();

  store::InputRing& ring() { return ring_; }

 private:
  void run(const std::stop_token& stop);

  const Doorbell& doorbell_;
  Doorbell wakeup_;
  RingFile file_;
  store::InputRing ring_;
  std::jthread thread_;
};

}  // namespace abreast::disk
