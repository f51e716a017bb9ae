// A RingDisk for tests and the simulator, which loses all that a real one may. A copy is a
// snapshot.
#pragma once

#include <map>

#include "protocol/store/input_ring.h"

namespace abreast::store {

class MemoryRingDisk final : public RingDisk {
 public:
  // `below(n)` gives a random number that is less than n.
  void lose_power(const std::function<uint64_t(uint64_t)>& below) {
    constexpr size_t kSectorBytes = 512;
    for (; !overwritten_.empty(); overwritten_.pop_back()) {
      const auto& [offset, old] = overwritten_.back();
      const uint64_t fate = below(3);
      for (size_t at = 0; at < old.size(); at += kSectorBytes) {
        if (fate == 0 || (fate == 1 && below(2) == 0))
          copy_bytes(Bytes(old).subspan(at, kSectorBytes), &files.at(open_)[offset + at]);
      }
    }
  }

  Buffer read(const std::string& name) override {
    return files.contains(name) ? files.at(name) : Buffer{};
  }
  void remove(const std::string& name) override {
    if (name == open_) overwritten_.clear();
    files.erase(name);
  }
  void open(const std::string& name, uint64_t bytes) override {
    sync();
    files[open_ = name].resize(bytes);
  }
  void write(uint64_t offset, Bytes bytes) override {
    uint8_t* place = &files.at(open_)[offset];
    overwritten_.emplace_back(offset, Buffer(place, place + bytes.size()));
    copy_bytes(bytes, place);
  }
  void sync() override {
    if (fails) throw Error("Cannot sync: Input/output error.");
    overwritten_.clear();
  }

  std::map<std::string, Buffer> files;
  bool fails = false;

 private:
  std::string open_;
  std::vector<std::pair<uint64_t, Buffer>> overwritten_;  // since the last sync
};

}  // namespace abreast::store
