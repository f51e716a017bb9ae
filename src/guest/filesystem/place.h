// Finds what a path names: something in the image, else a log, else something on the disk.
#pragma once

#include "guest/filesystem/folder_path.h"
#include "guest/filesystem/tree.h"

namespace abreast::guest {

struct Place {
  enum Holder { kNothing, kImage, kDisk, kLog, kDevice };
  // How the path was given. kSlash is a name with slashes after it.
  enum class Ending { kName, kSlash, kDot, kTwoDots };

  bool exists() const { return holder != kNothing; }
  bool is_folder() const { return exists() && S_ISDIR(status.st_mode); }

  Path path;  // without dots or symbolic links
  Holder holder = kNothing;
  Ending ending = Ending::kName;       // only from find_name()
  bool was_linked_with_slash = false;  // the last link's target is a name with slashes after it
  bool is_for_log = false;             // a regular file there is a log, or would be
  Node* node = nullptr;                // if the image holds it, or the server has it open or mapped
  struct stat status {};               // if it exists
};

enum class LastLink { kFollow, kKeep };
inline LastLink last_link(bool keep) { return keep ? LastLink::kKeep : LastLink::kFollow; }

// Succeeds if all but the last part of `path` exists. `folder_fd` is as for openat().
long find_place(int folder_fd, const char* path, LastLink last, Place& place);
// Succeeds only if all of it does.
long find_existing(int folder_fd, const char* path, LastLink last, Place& place);
// For calls that make or remove a name. It follows no last link, even if slashes come after that.
long find_name(int folder_fd, const char* path, Place& place);
long read_link(const Place& place, MutableBytes target);
// Another program may have changed the names in a folder of the disk's since `status` was right.
void take_later_time(const char* folder, struct stat& status);

// The node of what exists at `place`. One that has to be made for a regular file can't be read.
HeldNode hold_node(const Place& place);
// Gives the path to `node`, or to nothing if that is null, in the place of whatever has it.
long give_name(Place& place, Node* node);
// Enters a folder that is on the disk in the tree, so that changes to its attributes last.
long adopt_folder(Place& place);
// A name has come or gone at `place`, so its folder has a new time.
void note_change_of_folder(const Place& place);

FolderPath& working_folder();
// Call at the start. A twin may have been started from a copy, which its /proc/self/exe would name.
void note_programs_path();

}  // namespace abreast::guest
