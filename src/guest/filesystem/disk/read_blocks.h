// The contents of a disk file that is too large to be digested at one go.
#pragma once

#include <boost/container/map.hpp>

#include "guest/core/heap.h"
#include "guest/core/machine.h"

namespace abreast::guest {

// The image keeps a tag of each block, from when the file was opened or else the block first read,
// and each machine holds its own copy to those as it reads. So no byte ever has two values, and a
// machine that takes over need not read the whole file first.
//
// A block is given its tag only from a copy that has been held to all the others. So all that the
// server has read is one copy's, even if it changed machines before the file was wholly tagged.
//
// A tag rests on Poly1305 under a key that never leaves the image. Two blocks that were chosen
// without that key have one tag with a chance of at most 2^-91.
class ReadBlocks {
 public:
  // Call once, before the server has run.
  static void start();

  // These two return false if `copy` is known to differ. `size` is the file's.

  // Call before reading [from, to). It may take long, unless compare_more() has given 0.
  bool admit(OpenedFile& copy, int64_t size, int64_t from, int64_t to);
  // Checks a few more of the blocks that only other machines have read.
  bool catch_up(OpenedFile& copy, int64_t size) const;

  // A step of the checking that must come before [from, to) is admitted. Says for how many bytes it
  // has worked, which is 0 once that is done or `copy` is known to differ.
  int64_t compare_more(OpenedFile& copy, int64_t size, int64_t from, int64_t to) const;

  // A step towards the image having every block's tag, and `copy` having been held to them. Says
  // for how many bytes it has worked, which is 0 once that is done or `copy` is known to differ.
  int64_t tag_more(OpenedFile& copy, int64_t size);
  bool is_whole(int64_t size) const { return tagged_to_ >= size; }
  // Whether `copy` has been found to differ.
  bool rule_out(const OpenedFile& copy) const {
    return !empty() && copy.blocks.unequal_sum == sum_;
  }

  bool empty() const { return tags_.empty(); }
  void clear();

  // Call before `copy` is closed, or comes to stand for another file.
  static void forget(OpenedFile& copy);

 private:
  using Tags = boost::container::map<int64_t, BlockTag, std::less<>,
                                     heap::Allocator<std::pair<const int64_t, BlockTag>>>;

  Tags tags_;              // by the block's number
  uint64_t sum_ = 0;       // of a keyed hash of each entry, so it names the whole set
  int64_t tagged_to_ = 0;  // no block below this offset is missing
  int64_t last_read_ = 0;  // a block's number
};

}  // namespace abreast::guest
