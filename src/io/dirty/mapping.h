#pragma once

#include <sys/mman.h>

#include "base/bytes.h"
#include "base/shortage.h"
#include "guest/control.h"

namespace abreast::dirty {

// Memory that may hold card data, and so is kept out of core dumps. Untouched pages cost nothing.
class Mapping {
 public:
  // Private zeros.
  explicit Mapping(size_t bytes) : Mapping(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1, kReserving) {}
  // The file itself.
  Mapping(size_t bytes, int fd, const char* action = kReserving)
      : Mapping(bytes, MAP_SHARED, fd, action) {}
  ~Mapping() { munmap(bytes_.data(), bytes_.size()); }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;

  MutableBytes bytes() const { return bytes_; }

 private:
  static constexpr const char* kReserving =
      "reserve addresses, which needs no limit on them, and vm.overcommit_memory at 0 or 1";

  Mapping(size_t bytes, int flags, int fd, const char* action) {
    // At a multiple of the size of a huge page, or it could have none.
    constexpr size_t kAlignment = guest::kHugePageBytes;
    uint8_t* room =
        map(nullptr, bytes + kAlignment, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, kReserving);
    size_t before = -reinterpret_cast<uintptr_t>(room) % kAlignment;
    uint8_t* start = nullptr;
    try {
      start = map(room + before, bytes, PROT_READ | PROT_WRITE, flags | MAP_FIXED, fd, action);
    } catch (const Error&) {  // A few such leaks would use up all addresses.
      munmap(room, bytes + kAlignment);
      throw;
    }
    munmap(room, before);
    munmap(start + bytes, kAlignment - before);
    bytes_ = {start, bytes};
    madvise(start, bytes, MADV_DONTDUMP);
  }

  static uint8_t* map(void* address, size_t bytes, int protection, int flags, int fd,
                      const char* action) {
    void* start = mmap(address, bytes, protection, flags | MAP_NORESERVE, fd, 0);
    acquire(start == MAP_FAILED ? -1 : 0, action);
    return static_cast<uint8_t*>(start);
  }

  MutableBytes bytes_;
};

}  // namespace abreast::dirty
