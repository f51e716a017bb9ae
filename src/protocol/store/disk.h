// The folder in which a store lives. src/io/disk has the real one, and MemoryDisk pretends.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"

namespace abreast::store {

// Any call may block, and throws Error if it fails. A loss of power may keep any of the sectors
// that have been appended to a file since its last sync(), and may bring back a file that was
// removed. read() and size() may be called from several threads, and the rest from one.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual std::vector<std::string> list() = 0;
  // The file either doesn't exist or has `contents`, whenever the power fails. On return it has.
  // If it was a blank, any bytes may follow those, and appends overwrite them.
  virtual void create(const std::string& name, Bytes contents) = 0;
  // Only to the file that was created last, and in whole blocks if that had whole blocks. A reader
  // may see them only after sync() or drop_cache(), and until then create() may drop them.
  virtual void append(const std::string& name, Bytes bytes) = 0;
  // It fails too if the next process would not find the file.
  virtual void sync(const std::string& name) = 0;
  // The room may come free only a little later.
  virtual void remove(const std::string& name) = 0;
  // Blanks are files that wait for create(), and are quicker to sync. Removed files become blanks,
  // up to `most_bytes` in all. A new one is made whenever there is less than its size.
  virtual void keep_blanks(uint64_t /*new_blank_bytes*/, uint64_t /*most_bytes*/) {}
  virtual uint64_t blank_bytes() { return 0; }

  // Linux keeps the pages of a write that has failed, and no later sync writes them. After this,
  // read() gives only what the disk has, or what the next sync() would write or report as failed.
  virtual void drop_cache(const std::string& /*name*/) {}
  virtual uint64_t size(const std::string& name) = 0;
  // Says whether the file has that many bytes there.
  virtual bool read(const std::string& name, uint64_t offset, MutableBytes bytes) = 0;
};

}  // namespace abreast::store
