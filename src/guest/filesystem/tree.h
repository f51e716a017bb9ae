// All that the server has made, changed or removed in the file system. It is part of the image, and
// lies over the machine's disk, which is never written.
#pragma once

#include <sys/stat.h>

#include <boost/intrusive/set.hpp>

#include "guest/filesystem/contents.h"
#include "guest/filesystem/path.h"

namespace abreast::guest {

// A file, folder, symbolic link or socket. It lasts while it has a name or a user. A folder here
// hides whatever the disk has at its path.
struct Node : heap::Allocated {
  // It starts with one user, the caller.
  explicit Node(mode_t type_and_permissions);

  Node& hold();
  void release();
  void describe(struct stat& status) const;

  mode_t mode;
  uint32_t names = 0;
  uint32_t users = 1;
  uint64_t number;
  int64_t changed_ns;
  Contents contents;
};

struct Entry : boost::intrusive::set_base_hook<>, heap::Allocated {
  explicit Entry(std::string_view text) : path(text) {}

  KeptPath path;
  Node* node = nullptr;  // null if the server has removed what the disk has here
};

namespace tree {

inline constexpr size_t kMaxEntries = 65536;

Entry* find(std::string_view path);
// The entries inside `folder`, at any depth, in order. Begin with a null `previous`.
Entry* next_inside(std::string_view folder, const Entry* previous);

// Gives `path` to `node`, or hides the disk's file if that is null. Gives -ENOSPC at the limit.
long put(std::string_view path, Node* node);
// Whatever the disk has at and inside `path` shows again.
void erase(std::string_view path);

}  // namespace tree
}  // namespace abreast::guest
