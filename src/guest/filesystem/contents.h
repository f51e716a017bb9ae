// The bytes of a file that the image holds.
#pragma once

#include <array>

#include "base/bytes.h"

namespace abreast::guest {

// They lie in pieces of the window, each as large as all those before it, so a file grows without
// being copied, and its holes cost nothing. All files together are limited to files_mib.
class Contents {
 public:
  Contents() = default;
  Contents(const Contents&) = delete;
  Contents& operator=(const Contents&) = delete;
  ~Contents() { resize(0); }

  static size_t free_bytes();

  size_t size() const { return size_; }
  // These two give -ENOSPC, and change nothing, if the limit would be passed.
  long resize(size_t bytes);
  long write(Bytes source, size_t offset);
  size_t read(MutableBytes destination, size_t offset) const;
  // The contiguous bytes from `offset`, which must be below size().
  MutableBytes stretch_at(size_t offset) const;

  // For MAP_SHARED. `mapping` holds a copy of what starts at `offset`, and is where those bytes
  // live until unshare().
  void share(MutableBytes mapping, size_t offset);
  void unshare();
  MutableBytes mapping() const { return mapping_; }

 private:
  static constexpr size_t kMaxPieces = 28;

  void shrink(size_t bytes);

  size_t size_ = 0;
  std::array<uint8_t*, kMaxPieces> pieces_{};
  MutableBytes mapping_;
  size_t mapping_offset_ = 0;
};

}  // namespace abreast::guest
