// The numbers by which a mount's kernel knows folders.
//
// Linux lets a folder have one place. If it meets a known one under another parent, because the
// server or another machine has moved it, it must move its own entry, and during a rename it can't:
// that fails with ESTALE. So under each parent a folder gets a number of its own.
#pragma once

#include <cstdint>
#include <map>

namespace abreast::mount {

// A `node` is the file server's number, and any other is the kernel's. Files have the same in both.
class FolderNumbers {
 public:
  // Counts one more time that the kernel has been told of it.
  uint64_t tell(uint64_t parent, uint64_t node);
  void forget(uint64_t number, uint64_t times);
  uint64_t node_of(uint64_t number) const;
  // By this kernel, which has moved its own entry.
  void note_move(uint64_t node, uint64_t old_parent, uint64_t new_parent);

 private:
  using Place = std::pair<uint64_t, uint64_t>;  // a parent, and a node
  struct Folder {
    Place place;
    uint64_t times_told = 0;
  };

  std::map<uint64_t, Folder> folders_;
  std::map<Place, uint64_t> numbers_;
  uint64_t last_number_ = uint64_t{1} << 63;  // above all of the file server's
};

}  // namespace abreast::mount
