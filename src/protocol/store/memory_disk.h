// A disk for tests and the simulator, which loses all that a real one may. A copy is a snapshot.
// A keeper without storage has one too.
#pragma once

#include <functional>
#include <map>

#include "protocol/store/disk.h"

namespace abreast::store {

class MemoryDisk final : public Disk {
 public:
  struct File {
    Buffer bytes;
    size_t synced_bytes = 0;
    Buffer blank{};  // what it was made from, which shows beyond `bytes`
  };

  // `below(n)` gives a random number that is less than n.
  void lose_power(const std::function<uint64_t(uint64_t)>& below);
  uint64_t used_bytes() const;

  std::vector<std::string> list() override;
  void create(const std::string& name, Bytes contents) override;
  void append(const std::string& name, Bytes bytes) override;
  void sync(const std::string& name) override;
  void remove(const std::string& name) override;
  void keep_blanks(uint64_t /*new_blank_bytes*/, uint64_t most_bytes) override {
    most_blank_bytes_ = most_bytes;
  }
  uint64_t blank_bytes() override;
  uint64_t size(const std::string& name) override;
  bool read(const std::string& name, uint64_t offset, MutableBytes bytes) override;

  std::map<std::string, File> files;
  uint64_t capacity_bytes = UINT64_MAX;
  bool is_volatile = false;  // it is a process's memory, so a file that is removed is gone at once
  uint64_t syncs = 0;        // so far, with those of create()
  bool fails = false;        // every write and sync
  std::function<void()> before_change = [] {};  // and before each sync

 private:
  File& find(const std::string& name);
  void require_room(size_t bytes) const;

  std::map<std::string, File> removed_;  // since the last create()
  std::vector<Buffer> blanks_;           // only of removed files, and they use no capacity
  uint64_t most_blank_bytes_ = 0;
};

}  // namespace abreast::store
