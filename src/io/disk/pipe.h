#pragma once

#include "io/disk/whole_transfers.h"
#include "protocol/store/disk.h"

namespace abreast::disk {

// One file, whatever its name, that is written or read in order. It has no size, and can't be
// synced.
class Pipe final : public store::Disk {
 public:
  // `fd` must stay open. `name` is for errors.
  Pipe(int fd, std::string name) : fd_(fd), name_(std::move(name)) {}

  std::vector<std::string> list() override { return {}; }
  void create(const std::string& name, Bytes contents) override { append(name, contents); }
  void append(const std::string& /*name*/, Bytes bytes) override { write_all(fd_, bytes, name_); }
  void sync(const std::string& /*name*/) override {}
  void remove(const std::string& /*name*/) override {}
  uint64_t size(const std::string& /*name*/) override { return 0; }
  bool read(const std::string& /*name*/, uint64_t offset, MutableBytes bytes) override {
    return offset == read_bytes_ && take(bytes);
  }

  // Says whether that many more came.
  bool take(MutableBytes bytes) {
    while (!bytes.empty()) {
      const ssize_t count =
          or_throw(TEMP_FAILURE_RETRY(::read(fd_, bytes.data(), bytes.size())), "read " + name_);
      if (count == 0) return false;
      bytes = bytes.subspan(count);
      read_bytes_ += count;
    }
    return true;
  }

 private:
  const int fd_;
  const std::string name_;
  uint64_t read_bytes_ = 0;
};

}  // namespace abreast::disk
