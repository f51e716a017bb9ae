// A disk for tests and the simulator, which loses all that a real one may. A copy is a snapshot.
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
  };

  // `below(n)` gives a random number that is less than n.
  void lose_power(const std::function<uint64_t(uint64_t)>& below);
  uint64_t used_bytes() const;

  std::vector<std::string> list() override;
  void create(const std::string& name, Bytes contents) override;
  void append(const std::string& name, Bytes bytes) override;
  void sync(const std::string& name) override;
  void remove(const std::string& name) override;
  uint64_t size(const std::string& name) override { return find(name).bytes.size(); }
  bool read(const std::string& name, uint64_t offset, MutableBytes bytes) override;

  std::map<std::string, File> files;
  uint64_t capacity_bytes = UINT64_MAX;
  bool fails = false;  // every write and sync

 private:
  File& find(const std::string& name);
  void require_room(size_t bytes) const;

  std::map<std::string, File> removed_;  // since the last create()
};

}  // namespace abreast::store
