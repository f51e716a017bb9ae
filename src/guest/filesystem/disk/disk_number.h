// Keeps two files from showing the same device and number.
#pragma once

#include <sys/stat.h>

#include <boost/intrusive/set_hook.hpp>
#include <utility>

#include "base/digest.h"

namespace abreast::guest {

// Of the first page of the disk's file, where a program or a library has its build's own id.
Digest first_page_of(const char* path);

// The number that a node took from a disk, and keeps for as long as it lasts. After a failover the
// new machine's disk may give that number to another file. A server would then take the two for
// one: SQLite would share their locks and their index, and the loader would skip a library.
class DiskNumber : public boost::intrusive::set_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Call at the start. The loader knows the libraries that it has mapped by their numbers, so their
  // copies on other machines must show those too.
  static void keep_libraries_numbers();

  // For the status of a file that has no node: gives it its library's number, and returns false. Or
  // else changes its number if that is taken.
  static bool choose(const char* path, struct stat& status);
  // The same, and the number is then this one's, unless it is a library's.
  void take(const char* path, struct stat& status);

  bool operator<(const DiskNumber& other) const { return number_ < other.number_; }

 private:
  std::pair<dev_t, ino_t> number_;
};

}  // namespace abreast::guest
