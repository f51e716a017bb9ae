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
  // Linked if that is a folder, of which each name has been removed too. So any other is new.
  boost::intrusive::set_member_hook<> emptied_link;
  // What the disk had, if the node is a copy of that which the server has yet to change.
  std::unique_ptr<leftovers::RemovedFile> original;

  // These are for a folder. One of the disk's was last seen by that guest. One of the server's own
  // was given this path at that time of the day, when that guest's disk, if any, had nothing here.
  int64_t seen_by = 0;
  int64_t made_at_ns = 0;
  bool covers_emptied = false;  // it has taken the place of a removed one of the disk's
  bool is_on_disk_too = false;  // another program has made it since, and put something there
};

namespace tree {

Entry* find(std::string_view path);
// The same, but first follows what other programs have done there. It erases a removal if one has
// made a file of that name since, or put one into the folder that had it. It erases what stands for
// the disk's file or folder, and holds nothing of the server's, once the disk has another there.
Entry* find_current(const Path& path);
// For an entry that has a RemovedFile. It changes nothing that the server could see.
bool has_given_way(Entry& entry, int64_t& bytes_read);
// Erases the removal at `path`, which has given way, and those of the folders that it lies in.
void show(const Path& path);
// The entry's node has just been copied from the disk.
void note_original(const Path& path);
// The removal is of a folder that was empty.
void mark_emptied(Entry& entry);
// Whether what the disk has in `folder` shows, apart from the entries here. The folder must exist.
bool shows_disk(std::string_view folder);
// The entries inside `folder`, at any depth, in order. Begin with a null `previous`.
Entry* next_inside(std::string_view folder, const Entry* previous);
// The same, by the previous one's path, which need have no entry any more.
Entry* next_after(std::string_view folder, std::string_view path);

// Gives -ENOSPC if there can be no more entries.
long check_room();
// Gives `path` to `node`, or hides the disk's file if that is null. Gives -ENOSPC at the limit.
long put(std::string_view path, Node* node);
// Whatever the disk has at and inside `path` shows again, but for removals inside it.
void erase(std::string_view path);

}  // namespace tree
}  // namespace abreast::guest
