// Makes a server's files beneath a new folder, with their owners and modes.
//
// Their names are the server's word, and this runs as root. So no path leaves the folder, and no
// symbolic link is followed.
#pragma once

#include <sys/stat.h>

#include <filesystem>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace abreast::cli {

// All of it throws Error.
class Extraction {
 public:
  explicit Extraction(const std::filesystem::path& folder);

  // Sockets and pipes have no contents, and are left out.
  void add(const std::string& path, const struct stat& status);
  void add_hard_link(const std::string& path, const std::string& earlier_path);
  // To the last that was added.
  void write(int64_t offset, Bytes bytes);
  void finish();

 private:
  // The folder that has it, made if need be, and its name there.
  std::pair<Descriptor, std::string> place_of(const std::string& path) const;
  void end_last();

  Descriptor root_;
  std::string path_;  // of the last that was added, until that is whole
  struct stat status_ {};
  Descriptor file_;
  std::string target_;  // of a symbolic link
};

}  // namespace abreast::cli
