#pragma once

#include <sys/mman.h>

#include "base/bytes.h"
#include "base/error.h"

namespace abreast::mirror {

// Memory that may hold card data, and so is kept out of core dumps. Untouched pages cost nothing.
class Mapping {
 public:
  // Private zeros.
  explicit Mapping(size_t bytes) : Mapping(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1) {}
  // The file itself.
  Mapping(size_t bytes, int fd) : Mapping(bytes, MAP_SHARED, fd) {}
  ~Mapping() { munmap(bytes_.data(), bytes_.size()); }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;

  MutableBytes bytes() const { return bytes_; }

 private:
  Mapping(size_t bytes, int flags, int fd) {
    void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, fd, 0);
    or_throw(start == MAP_FAILED ? -1 : 0, "map memory");
    bytes_ = {static_cast<uint8_t*>(start), bytes};
    madvise(start, bytes, MADV_DONTDUMP);
  }

  MutableBytes bytes_;
};

}  // namespace abreast::mirror
