// All that the server has made, changed or removed in the file system. It is part of the image, and
// lies over the machine's disk, which is never written.
#pragma once

#include <boost/intrusive/set.hpp>

#include "guest/filesystem/leftovers.h"
#include "guest/filesystem/node.h"
#include "guest/filesystem/path.h"

namespace abreast::guest {

struct Entry : boost::intrusive::set_base_hook<>, heap::Allocated {
  explicit Entry(std::string_view text) : path(text) {}

  KeptPath path;
  Node* node = nullptr;  // null if the server has removed what the disk has here
  std::unique_ptr<leftovers::RemovedFile> removed;  // that
  ListLink watch_link;                              // see later_files.h
  // That is a folder, of which each name has been removed too. So any other is new.
  bool was_emptied = false;
};

namespace tree {

Entry* find(std::string_view path);
// The same, but first erases a removal if another program has made a file of that name since, or
// put one into the folder that had it.
Entry* find_current(const Path& path);
// Whether what the disk has in `folder` shows, apart from the entries here. The folder must exist.
bool shows_disk(std::string_view folder);
// The entries inside `folder`, at any depth, in order. Begin with a null `previous`.
Entry* next_inside(std::string_view folder, const Entry* previous);

// Gives -ENOSPC if there can be no more entries.
long check_room();
// Gives `path` to `node`, or hides the disk's file if that is null. Gives -ENOSPC at the limit.
long put(std::string_view path, Node* node);
// Whatever the disk has at and inside `path` shows again, but for removals inside it.
void erase(std::string_view path);

}  // namespace tree
}  // namespace abreast::guest
