// A folder in which a machine keeps a copy of each set of files that it has started a guest from. A
// service may outlive them on the disk by years, and needs them for each new backup.
//
// A set is a folder, with a list and the files, each named by its digest. So one that is damaged,
// or was only partly copied here by hand, is never used. Several processes may share the store.
#pragma once

#include <filesystem>

#include "io/launch/guest_files.h"

namespace abreast::launch {

class FileStore {
 public:
  explicit FileStore(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Of a set, whether or not it is here.
  std::filesystem::path folder_of(const std::string& name) const { return folder_ / name; }
  // Throws Error if they are not here already, and can't be written or hosted.
  // `name` must end with their contents_name().
  void keep(const std::string& name, const GuestFiles& files) const;
  // Waits until the set would outlast a loss of power.
  void sync(const std::string& name) const;
  // Of the sets that are here, whole or not, and whose names begin so. The newest comes first.
  std::vector<std::string> names(const std::string& prefix) const;
  // Nothing, unless the set is whole, and its runtime is one that this program can be the host of.
  std::optional<GuestFiles> find(const std::string& name) const;

  // No process removes the set while the result is open.
  Descriptor hold(const std::string& name) const;
  // Those of names() that are not among the newest few.
  std::vector<std::string> old_names(const std::string& prefix) const;
  void remove_unless_held(const std::string& name) const;
  // Notes that the set came by a deploy, and removes the others that did, but for the newest few.
  // Their commands may differ, and so their names' beginnings.
  void note_deployed(const std::string& name) const;

 private:
  std::filesystem::path folder_;
};

}  // namespace abreast::launch
