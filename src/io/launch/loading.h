// Follows a guest's loader, from the exec until all libraries are mapped, so that what the guest is
// made of depends on no machine's disk:
//
// - Each library is given its address from here. Left to Linux, that would depend on the size of
//   /etc/ld.so.cache, and on the kind of file system.
// - The files that the loader opens are copied. Or it is given such copies in their place, under
//   their old names, and so does just what it did then.
#pragma once

#include <map>

#include "io/launch/guest_files.h"
#include "io/launch/tracee.h"

namespace abreast::launch {

// A sealed file that a guest can execute or load, named after `path`. Throws Error.
Descriptor in_memory(const std::string& path, Bytes bytes);

class Loading {
 public:
  // Of the disk's files. Throws Error if the program or its loader can't be read.
  explicit Loading(const Descriptor& program);
  // Of copies. Throws Error if there is no room for them.
  explicit Loading(GuestFiles copies);

  // What the child is to execute, and the descriptors that it must leave open for that.
  int program_fd() const { return program_.get(); }
  std::vector<int> inherited_fds() const;

  // The child must not have begun its exec. This returns once it has been let go, and gives all
  // its files, or none if it could not be loaded. Throws Error if they could not be read.
  GuestFiles follow(const Tracee& child, pid_t pid);

 private:
  using Registers = Tracee::Registers;

  bool ends_loading(const Registers& call) const;
  void restore_loaders_name(const Tracee& child, uint64_t stack) const;
  void note_opened(const Tracee& child, pid_t pid, const Registers& call);
  void give_copy(const Tracee& child, Registers call);
  void tell_programs_path(const Tracee& child, Registers call) const;
  void tell_whether_file_exists(const Tracee& child, Registers call) const;
  void look_at_folder(const Tracee& child, Registers call) const;
  void place_mapping(const Tracee& child, Registers call);

  const bool is_of_copies_;
  GuestFiles files_;
  bool has_opened_runtime_ = false;
  std::map<std::pair<dev_t, ino_t>, size_t> first_met_;  // places in `files_`
  Descriptor program_;
  Descriptor loader_;
  std::map<size_t, Descriptor> copies_;  // by their place in `files_`, until they are given
  long cache_fd_ = -1;                   // in the child, while that is what it opened last
  uint64_t mapped_from_;
};

}  // namespace abreast::launch
