// The bytes of a file that the image holds.
#pragma once

#include <array>

#include "base/bytes.h"
#include "guest/core/stretches.h"
#include "guest/state_records.h"

namespace abreast::guest {

// They lie in pieces of the window, each as large as all those before it, so a file grows without
// being copied. As on Linux, a hole costs nothing, even when it is read: files_mib counts only the
// pages that were written or allocated.
class Contents {
 public:
  Contents() = default;
  Contents(const Contents&) = delete;
  Contents& operator=(const Contents&) = delete;
  ~Contents() { clear(); }

  static size_t free_bytes();
  // What all spare copies have allocated.
  static uint64_t spare_bytes();

  // For a copy of a file in /proc, which Linux gives however full its disks are.
  void exempt_from_limit() { limited_ = false; }
  // A spare copy (see rescue.h) takes none of the room that the server has for its files. One that
  // ceases to be spare does, even if that leaves the server over its limit.
  void set_spare(bool is_spare);
  bool is_spare() const { return is_spare_; }

  size_t size() const { return size_; }
  // Of the pages that [from, to) touches.
  size_t allocated_bytes(size_t from, size_t to) const;
  // Gives -ENOSPC if the limit has no room for the holes in [from, to).
  [[nodiscard]] long check_room(size_t from, size_t to) const;
  // What is added is a hole. It fails only for lack of addresses, and then changes nothing.
  [[nodiscard]] long resize(size_t bytes);
  void clear() {
    shrink(0);
    size_ = 0;
  }

  // These two stay within size(), and don't look at the limit.
  void allocate(size_t from, size_t to);
  void write(Bytes source, size_t offset);

  size_t read(MutableBytes destination, size_t offset) const;
  // Whether it has those bytes there, which must lie within one page.
  bool holds(Bytes bytes, size_t offset) const;
  // The first stretch from there on that is no hole. It is empty, at size(), if there is none.
  std::pair<size_t, size_t> next_allocated(size_t offset) const;
  // The first offset from there on whose page was ever written, or else size().
  size_t next_written(size_t offset) const;

  // At a deploy the bytes can stay where they are, if the host keeps those `addresses`. Empty
  // contents in the next guest then take each record, and say whether it made sense.
  bool lie_within(Stretch addresses) const;
  void bequeath(state::Writer& writer) const;
  bool inherit(const state::Record& record);

 private:
  static constexpr size_t kMaxPieces = 31;  // 4 TiB

  // The contiguous bytes from `offset`, which must be below size().
  MutableBytes stretch_at(size_t offset) const;
  void for_each_part(Stretch pages, void (*visit)(uintptr_t address, size_t bytes)) const;
  void shrink(size_t bytes);
  uint64_t& total() const;

  size_t size_ = 0;
  bool limited_ = true;
  bool is_spare_ = false;
  // Offsets, in whole pages. Those that were written take memory, and are among the allocated.
  Stretches allocated_;
  Stretches written_;
  std::array<uint8_t*, kMaxPieces> pieces_{};
};

}  // namespace abreast::guest
