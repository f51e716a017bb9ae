// The end of the one file in a folder that is being written.
//
// It gathers what is appended, so that a sync takes one write, and that passes the page cache by.
// The log is read only after a restart anyway. journal/one-direct-write-for-each-sync.md
#pragma once

#include <array>
#include <exception>
#include <memory>
#include <string>

#include "base/descriptor.h"
#include "protocol/store/segment.h"

namespace abreast::disk {

// Its methods throw Error, after which nothing more may be appended.
class Appender {
 public:
  // Goes on from `file`'s offset. If that is at the end of a block, so must be each append.
  Appender(Descriptor file, std::string path);

  const std::string& path() const { return path_; }
  const Descriptor& file() const { return file_; }
  void append(Bytes bytes);
  void write_gathered();
  // The same, but a failure is thrown only by the next of those, as with the page cache.
  void write_behind();

 private:
  struct alignas(store::kBlockBytes) Room : std::array<uint8_t, 1 << 20> {};

  const Descriptor file_;
  const std::string path_;
  const std::unique_ptr<Room> room_ = std::make_unique_for_overwrite<Room>();
  size_t gathered_bytes_ = 0;
  std::exception_ptr failure_;
};

}  // namespace abreast::disk
