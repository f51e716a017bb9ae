// What the server has read of a disk file that is too large to be digested when it is opened.
#pragma once

#include <boost/container/map.hpp>

#include "guest/core/heap.h"
#include "guest/core/machine.h"

namespace abreast::guest {

// The image keeps a tag of each block from when it was first read, and each machine holds its own
// copy of the file to those. So no byte ever has two values, and a file costs only what is read.
//
// A tag is Poly1305 under a key that never leaves the image. Two blocks that were chosen without
// that key have one tag with a chance of at most 2^-91.
class ReadBlocks {
 public:
  // These two return false if `copy` is known to differ. `size` is the file's.

  // Call before reading [from, to).
  bool admit(OpenedFile& copy, int64_t size, int64_t from, int64_t to);
  // Checks a few more of the blocks that only other machines have read.
  bool catch_up(OpenedFile& copy, int64_t size) const;

  bool empty() const { return tags_.empty(); }
  void clear();

  // Call before `copy` is closed, or comes to stand for another file.
  static void forget(OpenedFile& copy);

 private:
  using Tags = boost::container::map<int64_t, BlockTag, std::less<>,
                                     heap::Allocator<std::pair<const int64_t, BlockTag>>>;

  Tags tags_;         // by the block's number
  uint64_t sum_ = 0;  // of a keyed hash of each entry, so it names the whole set
};

}  // namespace abreast::guest
