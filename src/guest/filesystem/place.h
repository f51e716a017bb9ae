// Finds what a path names: something in the image, else a log, else something on the disk.
#pragma once

#include "guest/filesystem/tree.h"

namespace abreast::guest {

struct Place {
  enum Holder { kNothing, kImage, kDisk, kLog, kDevice };

  bool exists() const { return holder != kNothing; }
  bool is_folder() const { return exists() && S_ISDIR(status.st_mode); }

  Path path;  // without dots or symbolic links
  Holder holder = kNothing;
  Node* node = nullptr;   // if the image holds it
  struct stat status {};  // if it exists
};

enum class LastLink { kFollow, kKeep };
inline LastLink last_link(bool keep) { return keep ? LastLink::kKeep : LastLink::kFollow; }

// Succeeds if all but the last part of `path` exists. `folder_fd` is as for openat().
long find_place(int folder_fd, const char* path, LastLink last, Place& place);
// Succeeds only if all of it does.
long find_existing(int folder_fd, const char* path, LastLink last, Place& place);
long read_link(const Place& place, MutableBytes target);

std::string_view working_folder();
void set_working_folder(std::string_view path);

}  // namespace abreast::guest
