// Disks for an archive, which need no lock on a store's folder.
#pragma once

#include <filesystem>
#include <map>

#include "base/descriptor.h"
#include "protocol/store/disk.h"

namespace abreast::disk {

// Files that are already open, each under the name that a store would give it. They stay readable
// if they are removed, and don't seem to grow unless it is by append(). Reads leave no page cached.
class OpenFiles final : public store::Disk {
 public:
  // The segments that a folder has now, which a replica may be writing to. Throws Error.
  static OpenFiles segments_in(const std::filesystem::path& folder);

  // `path` is for errors. Throws Error.
  void add(const std::string& name, Descriptor file, const std::filesystem::path& path);

  std::vector<std::string> list() override;
  // Only of one that has been added, and is empty.
  void create(const std::string& name, Bytes contents) override { append(name, contents); }
  void append(const std::string& name, Bytes bytes) override;
  void sync(const std::string& name) override;
  void remove(const std::string& name) override { files_.erase(name); }
  void drop_cache(const std::string& name) override;
  uint64_t size(const std::string& name) override { return find(name).bytes; }
  bool read(const std::string& name, uint64_t offset, MutableBytes bytes) override;

 private:
  struct File {
    Descriptor descriptor;
    std::string path;
    uint64_t bytes = 0;
  };

  File& find(const std::string& name);

  std::map<std::string, File> files_;
};

}  // namespace abreast::disk
