// Finds what a path names: something in the image, else a log, else one of the machine's files.
#pragma once

#include "guest/filesystem/tree.h"

namespace abreast::guest {

struct Place {
  enum Holder { kNothing, kImage, kDisk, kLog, kDevice };
  // How the path was given. kSlash is a name with slashes after it.
  enum class Ending { kName, kSlash, kDot, kTwoDots };

  bool exists() const { return holder != kNothing; }
  bool is_folder() const { return exists() && S_ISDIR(status.st_mode); }
  bool is_in_machines_folder() const { return folder == nullptr || folder->is_on_disk(); }

  Path path;  // without dots or symbolic links
  Holder holder = kNothing;
  Ending ending = Ending::kName;       // only from find_name()
  bool was_linked_with_slash = false;  // the last link's target is a name with slashes after it
  bool is_for_log = false;             // a regular file there is a log, or would be
  Node* node = nullptr;                // if the image holds it, or the server has it open or mapped
  Node* folder = nullptr;              // that it is in, if the tree has that
  struct stat status {};               // if it exists
};

enum class LastLink { kFollow, kKeep };
inline LastLink last_link(bool keep) { return keep ? LastLink::kKeep : LastLink::kFollow; }

// Succeeds if all but the last part of `path` exists. `folder_fd` is as for openat().
[[nodiscard]] long find_place(int folder_fd, const char* path, LastLink last, Place& place);
// Succeeds only if all of it does.
[[nodiscard]] long find_existing(int folder_fd, const char* path, LastLink last, Place& place);
// For calls that make or remove a name. It follows no last link, even if slashes come after that.
[[nodiscard]] long find_name(int folder_fd, const char* path, Place& place);
[[nodiscard]] long read_link(const Place& place, MutableBytes target);

// The node of what exists at `place`. One that has to be made for a regular file can't be read.
HeldNode hold_node(const Place& place);
// Enters one of the machine's folders in the tree, with those above it. Null at the limit on names.
Node* enter_machines_folder(std::string_view path);

Node& working_folder();
void set_working_folder(HeldNode folder);
// Call at the start. A twin may have been started from a copy, which its /proc/self/exe would name.
void note_programs_path();
// From now on /proc/self/exe names this one.
void note_executed_file(Node& file);

}  // namespace abreast::guest
